package verify_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
)

// freezeBehind makes the target's nth lookup hang while the story writes. It then
// writes key 1, which must wait, and freezes, which must end that wait.
func (r *rig) freezeBehind(nth int64, story func()) {
	var lookups atomic.Int64
	r.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		if call.Method == "Lookup" && lookups.Add(1) == nth {
			return retry.Sleep(ctx, time.Hour)
		}
		return deliver(ctx)
	})
	story()
	time.Sleep(100 * time.Millisecond)
	r.Put(1, 101)
	if time.Sleep(100 * time.Millisecond); r.Value(r.Target, 1) == 101 {
		r.t.Fatal("the lane did not wait for the read")
	}
	_, err := r.Live.MoveFence(r.t.Context(), 0, side.Fence{Attempt: 1, Step: side.Frozen})
	r.Must(err)
	if time.Sleep(50 * time.Millisecond); r.Value(r.Target, 1) != 101 {
		r.t.Error("the lane still waits after the freeze")
	}
}

func TestASwitchDoesNotWaitForTheReadOfAHotKey(t *testing.T) {
	run(t, 10, func(r *rig) {
		r.freezeBehind(2, func() {
			// The audit of this write is the first lookup, and the next is not due for a while.
			r.Put(2, 100)
			time.Sleep(50 * time.Millisecond)
			r.Put(1, 100)
		})
		r.expect(&r.reported, drift{})
	})
}

func TestAReadThatASwitchCutShortIsMadeAgain(t *testing.T) {
	run(t, 10, func(r *rig) {
		r.freezeBehind(2, func() {
			r.sabotage.Store(new(func([]side.Change) []side.Change { return nil }))
			r.Put(2, 100)
			time.Sleep(50 * time.Millisecond)
			r.sabotage.Store(nil)
		})
		r.expect(&r.drift, drift{2: plan.Different})
	})
}

func TestTheBatchThatReachesAFenceIsCheckedForWhatItReplaces(t *testing.T) {
	run(t, 10, func(r *rig) {
		r.Put(2, 100) // Its audit puts the next one off.
		time.Sleep(50 * time.Millisecond)
		r.sabotage.Store(new(func([]side.Change) []side.Change { return nil }))
		// The next write and the fence queue up behind this one.
		r.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			if call.Method == "Apply" {
				time.Sleep(80 * time.Millisecond)
			}
			return deliver(ctx)
		})
		r.Put(1, 100)
		time.Sleep(50 * time.Millisecond)
		r.sabotage.Store(nil)
		r.Put(1, 101)
		_, err := r.Live.MoveFence(r.t.Context(), 0, side.Fence{Attempt: 1, Step: side.Frozen})
		r.Must(err)
		time.Sleep(promise)
		r.expect(&r.wrong, drift{1: plan.Different})
	})
}
