package verify

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/knob"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// maxUnreadKeys bounds the keys that a watch has passed over, and has yet to read.
const maxUnreadKeys = 1 << 20

// Watch checks every key that something other than Tidemark changes in one of
// the standby's streams. Just after a switch that includes the application's
// last writes, which the lanes of the old direction had yet to read back.
// It reads those on the side, so that the search for foreign writes does not wait for them.
type Watch struct {
	// Edge is where the side stopped being live.
	Edge side.Position

	checker Checker
	state   *plan.State
	stream  int
	room    *semaphore.Weighted
	queued  chansync.Signal

	mu       sync.Mutex
	searched side.Position
	unread   []unreadKeys
}

// unreadKeys are those of the application's writes in one batch, which came after a position.
type unreadKeys struct {
	after side.Position
	keys  []belief
}

func (u unreadKeys) weight() int64 { return int64(min(len(u.keys), maxUnreadKeys)) }

// NewWatch returns a watch that starts after proven.
func NewWatch(checker Checker, state *plan.State, stream int, proven side.Position) *Watch {
	return &Watch{checker: checker, state: state, stream: stream, searched: proven, room: semaphore.NewWeighted(maxUnreadKeys), queued: chansync.NewSignal()}
}

// Progress returns the positions up to which every foreign write has been checked, and every change.
func (w *Watch) Progress() (searched, proven side.Position) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.unread) > 0 {
		return w.searched, w.unread[0].after
	}
	return w.searched, w.searched
}

// Run reads a log that was opened where the watch starts, until ctx ends or something fails.
func (w *Watch) Run(ctx context.Context, log side.Log) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return w.search(ctx, log) })
	group.Go(func() error { return w.readBack(ctx) })
	return group.Wait()
}

func (w *Watch) search(ctx context.Context, log side.Log) error {
	unsettled, sieve := w.state.Unsettled(), sieve{w.checker, siftKeys}
	for {
		batch, err := log.Next(ctx)
		if err != nil {
			return plan.Blame(err, false, w.stream)
		}
		foreign, unread, err := w.keysOf(batch.Changes, unsettled)
		if err == nil {
			err = sieve.siftAll(ctx, foreign)
		}
		if err = cmp.Or(err, w.room.Acquire(ctx, unread.weight())); err != nil {
			return err
		}
		w.mu.Lock()
		if unread.after = w.searched; len(unread.keys) > 0 {
			w.unread = append(w.unread, unread)
			w.queued.Raise()
		}
		w.searched = side.Later(w.searched, batch.Through)
		w.mu.Unlock()
	}
}

// keysOf returns the changed keys on each side of the edge.
func (w *Watch) keysOf(changes []side.Change, unsettled func(table string) bool) (foreign []belief, unread unreadKeys, _ error) {
	wasForeign := map[side.RowID]bool{}
	for i := range changes {
		change := &changes[i]
		if w.state.Skips(w.state.Live.Other(), w.stream, change) {
			continue
		}
		if fault := plan.TableFault(change, false, w.stream); fault != nil {
			return nil, unreadKeys{}, fault
		}
		b, isForeign := belief{table: change.Table, Entry: side.Entry{Key: slices.Clone(change.Key)}}, w.Edge.Before(change.Position)
		if was, seen := wasForeign[b.id()]; seen && was == isForeign || unsettled(change.Table.Name) {
			continue
		}
		if wasForeign[b.id()] = isForeign; isForeign {
			foreign = append(foreign, b)
		} else {
			unread.keys = append(unread.keys, b)
		}
	}
	return foreign, unread, nil
}

func (w *Watch) readBack(ctx context.Context) error {
	sieve := sieve{w.checker, siftKeys}
	sieve.checker.Accuse = func(ctx context.Context, suspects []plan.Suspect) error {
		for i := range suspects {
			suspects[i].Unread = true
		}
		return w.checker.Accuse(ctx, suspects)
	}
	for {
		select {
		case <-w.queued:
		case <-ctx.Done():
			return ctx.Err()
		}
		w.mu.Lock()
		due := slices.Clone(w.unread)
		w.mu.Unlock()
		for len(due) > 0 {
			keys, n := joinByTable(due)
			if err := sieve.siftAll(ctx, keys); err != nil {
				return err
			}
			for _, unread := range due[:n] {
				w.room.Release(unread.weight())
			}
			w.mu.Lock()
			w.unread, due = slices.Delete(w.unread, 0, n), due[n:]
			w.mu.Unlock()
		}
	}
}

// joinByTable returns the keys of the first n batches, each once and table by table. A sifting makes
// a lookup for each of its tables, so batches are joined until there are enough keys to fill those.
func joinByTable(due []unreadKeys) (keys []belief, n int) {
	tables := map[string]bool{}
	for ; n == 0 || !knob.On("nojoin") && n < len(due) && len(keys) < lookupKeys*len(tables); n++ {
		for _, b := range due[n].keys {
			keys, tables[b.table.Name] = append(keys, b), true
		}
	}
	if knob.On("nojoin") {
		return keys, n
	}
	slices.SortFunc(keys, func(a, b belief) int {
		return cmp.Or(cmp.Compare(a.table.Name, b.table.Name), bytes.Compare(a.Key, b.Key))
	})
	return slices.CompactFunc(keys, func(a, b belief) bool { return a.id() == b.id() }), n
}

// sieve sifts keys for one goroutine.
type sieve struct {
	checker Checker
	// nextKeys is the size of the next sifting.
	nextKeys int
}

// siftAll takes more keys at a time while their live rows prove small. Each sifting calls
// most nodes of both sides, and a switch leaves a second of the application's writes to check.
func (s *sieve) siftAll(ctx context.Context, changed []belief) error {
	for len(changed) > 0 {
		some := changed[:min(len(changed), s.nextKeys)]
		bytes, err := s.checker.sift(ctx, some, false)
		if err != nil {
			return err
		}
		if changed = changed[len(some):]; bytes > smallRowBytes*len(some) {
			s.nextKeys = siftKeys
		} else if len(some) >= siftKeys {
			s.nextKeys = siftSmallKeys
		}
	}
	return nil
}
