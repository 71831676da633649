package sim

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// versionsOn counts the versions that a side has had of the entries which belong on the second of the target's two shards.
func (o *operator) versionsOn(role side.Role) (versions int) {
	table := shapeOf(entries)
	for id := range warmIDs {
		if record.PartOf(table.Slot(keyOf(id)), 2) == 1 {
			versions += len(o.stores[role].History(table, keyOf(id)))
		}
	}
	return versions
}

// The source's log has one reader, as PostgreSQL's has, and forgets whatever is released.
func TestOneReaderGoesOnForTheShardsThatAnswer(t *testing.T) {
	toFirstShard := func(m message) bool {
		return m.to == string(side.Target) && (m.detail == "0" || strings.HasPrefix(m.detail, "lane 0.0 ") || strings.HasPrefix(m.detail, "lane 0.1 "))
	}
	for name, stop := range map[string]func(*operator){
		"dead": func(o *operator) { o.failing(toFirstShard, errReset) }, "frozen": func(o *operator) { o.hanging(toFirstShard) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := settings{workers: 2, options: map[side.Role]memside.Options{side.Source: {Role: side.Source}, side.Target: {Role: side.Target, Shards: 2, Lanes: 4}}}
			w := playScript(t, 1, s, func(o *operator) {
				o.sleep(time.Second)
				o.startAndGetReady()
				var reopened atomic.Bool
				o.ambush.Store(new(func(m message) { reopened.CompareAndSwap(false, m.method == "OpenLog" && m.to == string(side.Source)) }))
				stop(o)
				o.awhile(retry.Patience*5/4, func() bool {
					written, applied := o.versionsOn(side.Source), o.versionsOn(side.Target)
					o.sleep(3 * time.Second)
					written = o.versionsOn(side.Source) - written
					o.sleep(time.Second)
					if applied = o.versionsOn(side.Target) - applied; written == 0 || applied < written || reopened.Load() {
						o.violate("no progress", "the healthy shard got %d versions of %d, and the log was opened again: %t", applied, written, reopened.Load())
					}
					return false
				})
				o.everyStatus(time.Second, api.Replicating, "replay of stream 0 of the source has made no progress")
				o.refuse.Store(nil)
				o.insist("get ready unaided", o.ready)
				o.settle()
				o.end()
			})
			if w.violation != "" {
				t.Errorf("%s\n%s", strings.Join(w.story, "\n"), w.violation)
			}
		})
	}
}

func die(o *operator, calls func(message) bool) { o.failing(calls, errReset) }

// copyBeside stops shard 0 for a minute from the first load on. It returns an error if the other had a load left by then.
func copyBeside(t *testing.T, stop func(*operator, func(message) bool), tableBytes int64) error {
	s := settings{workers: 1, tableBytes: tableBytes, options: map[side.Role]memside.Options{side.Source: {Role: side.Source, ChunkRows: 1}, side.Target: {Role: side.Target, Shards: 2}}}
	var lateLoad atomic.Pointer[string]
	w := playScript(t, 1, s, func(o *operator) {
		o.sleep(10 * time.Second)
		var loading atomic.Bool
		stop(o, func(m message) bool {
			loading.CompareAndSwap(false, m.method == "Load")
			return loading.Load() && m.to == string(side.Target) && (m.detail == "0" || strings.HasPrefix(m.detail, "0 ") || strings.HasPrefix(m.detail, "lane 0.0 "))
		})
		o.start()
		o.insist("begin to load", loading.Load)
		o.sleep(time.Minute)
		o.ambush.Store(new(func(m message) {
			if m.method == "Load" && strings.HasPrefix(m.detail, "1 ") {
				lateLoad.Store(&m.detail)
			}
		}))
		o.refuse.Store(nil)
		o.insist("get ready", o.tend)
		o.ambush.Store(nil)
		o.settle()
		o.end()
	})
	if w.violation != "" {
		t.Fatalf("%s\n%s", strings.Join(w.story, "\n"), w.violation)
	}
	if late := lateLoad.Load(); late != nil {
		return fmt.Errorf("the healthy shard had to wait for the load %q", *late)
	}
	return nil
}

func TestTheCopyGoesOnBesideAShardThatIsDeadOrFrozen(t *testing.T) {
	for name, stop := range map[string]func(*operator, func(message) bool){"dead": die, "frozen": (*operator).hanging} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if err := copyBeside(t, stop, 0); err != nil {
				t.Error(err)
			}
		})
	}
}

// sized is a side whose tables all seem to be of one size.
type sized struct {
	side.Store
	bytes int64
}

func (s sized) Sizes(ctx context.Context) ([]side.Size, error) {
	sizes, err := s.Store.Sizes(ctx)
	for i := range sizes {
		sizes[i].Bytes = s.bytes
	}
	return sizes, err
}

// The tables seem so large that they take turns.
func TestTheCopyBeginsAnotherTableBesideADeadShard(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "a table's turn needs its gate open on every shard", "had to wait for the load", copyBeside(t, die, 1<<30))
}
