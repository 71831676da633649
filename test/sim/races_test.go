package sim

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
)

// calm plays a script in a small cluster that has no faults but the script's, and
// then demands that the migration gets ready and ends with both sides right.
func calm(t *testing.T, script func(*operator)) {
	calmToItsEnd(t, func(o *operator) {
		script(o)
		o.settle()
		o.end()
	})
}

// calmToItsEnd is calm for a script that ends the migration itself.
func calmToItsEnd(t *testing.T, script func(*operator)) {
	t.Parallel()
	s := settings{workers: 2, options: map[side.Role]memside.Options{
		side.Source: {Role: side.Source, Sliced: true, Reject: rejects(side.Source)}, side.Target: {Role: side.Target, Shards: 2, Reject: rejects(side.Target)},
	}}
	w := playScript(t, 1, s, func(o *operator) {
		o.sleep(time.Second)
		script(o)
	})
	if w.violation != "" {
		t.Errorf("%s\n%s", strings.Join(w.story, "\n"), w.violation)
	}
}

func (o *operator) startAndGetReady() {
	o.start()
	o.insist("get ready", o.tend)
}

func buildsIndexes(m message) bool {
	return m.method == "MoveGates" && strings.HasSuffix(m.detail, " 4}")
}

// The oracle objects if a shard is copied again.
func TestATableMadeWhileTheIndexesAreBuiltCostsNoSecondCopy(t *testing.T) {
	calm(t, func(o *operator) {
		var building atomic.Bool
		o.refuse.Store(new(func(ctx context.Context, m message) error {
			if buildsIndexes(m) && !building.Swap(true) {
				return retry.Sleep(ctx, 10*time.Second)
			}
			return nil
		}))
		o.start()
		o.insist("build the indexes", building.Load)
		source, _ := o.stores[side.Source].Open(o.ctx, side.Config{})
		if err := source.As.TableCreator.CreateTable(o.ctx, shapeOf("new")); err != nil {
			t.Error(err)
		}
		o.insist("take the table in", func() bool {
			status, _ := o.status()
			return status.Ready && len(status.Tables) == len(o.tables())+1
		})
	})
}

func TestAnAbortJustAsANewTableIsFoundHarmsNoControlNode(t *testing.T) {
	calm(t, func(o *operator) {
		o.startAndGetReady()
		(&storm{world: o.world, dice: o.dice}).createTable()
		var looking atomic.Bool
		o.refuse.Store(new(func(ctx context.Context, m message) error {
			if m.method == "Describe" && !looking.Swap(true) {
				return retry.Sleep(ctx, time.Second)
			}
			return nil
		}))
		o.insist("look at the tables", looking.Load)
		_, _ = command(o, api.Abort, api.AbortRequest{})
		o.sleep(2 * time.Second)
		o.oracle.allow(gaps)
		o.start()
	})
}

func TestVerifyCoversATableThatWasRewrittenAMomentAgo(t *testing.T) {
	calm(t, func(o *operator) {
		o.startAndGetReady()
		(&storm{world: o.world, dice: o.dice}).rewriteTable()
		if report, err := command(o, api.Verify, api.VerifyRequest{}); err != nil || report.Drift == 0 && len(o.coldWrong(side.Target)) > 0 {
			t.Errorf("verify finds no drift, and the target has %v wrong (%v)", o.coldWrong(side.Target), err)
		}
	})
}

func TestThePauseOfASwitchThatLosesItsLeaderIsTheWholePause(t *testing.T) {
	for _, step := range []string{"closed", "live"} {
		t.Run("before the fence is "+step, func(t *testing.T) {
			calm(t, func(o *operator) {
				o.startAndGetReady()
				var killed atomic.Pointer[time.Time]
				o.refuse.Store(new(func(_ context.Context, m message) error {
					if m.method == "MoveFence" && strings.HasSuffix(m.detail, " "+step+"}") && killed.CompareAndSwap(nil, new(time.Now())) {
						m.from.kill()
					}
					return m.from.ctx.Err()
				}))
				var shut time.Duration
				opened := o.nextMilestone()
				o.running.Go(func() {
					<-opened
					shut = time.Since(*killed.Load())
				})
				report, err := command(o, api.Switch, api.SwitchRequest{To: side.Target})
				if pause := report.PauseSeconds; err != nil || shut < 300*time.Millisecond || pause < shut.Seconds() || pause > shut.Seconds()+0.2 {
					t.Errorf("both sides were shut for %v, and the report is %+v (%v)", shut, report, err)
				}
			})
		})
	}
}
