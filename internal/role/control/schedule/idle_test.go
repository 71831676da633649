package schedule_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestFeedsAreAllowedALullOnlyWhileNothingNeedsThem(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		wantIdle := func(want bool, after string) {
			t.Helper()
			if orders, _ := b.Heartbeat(api.Report{Worker: "a", Migration: "m"}); orders.Idle != want {
				t.Errorf("after %s, idle is %v", after, orders.Idle)
			}
			time.Sleep(side.LullAfter)
		}
		wantIdle(false, "the start of a job")
		wantIdle(false, "a while with that job")

		later := b.Situation
		later.State, later.Revision = new(*later.State), 2
		later.State.Jobs = nil
		b.Follow(later)
		wantIdle(false, "a new state")
		for what, happen := range map[string]func(){
			"another worker's change": func() { b.Heartbeat(api.Report{Worker: "b", Migration: "m", Replay: api.Replay{Changes: 1}}) },
			"a task's chunk":          func() { b.Heartbeat(api.Report{Worker: "b", Migration: "m", PacedBytes: 1}) },
			"a command's wait":        b.Stir,
		} {
			wantIdle(true, "nothing")
			happen()
			wantIdle(false, what)
		}

		resume := b.Hush()
		wantIdle(false, "the start of a switch's checks")
		wantIdle(false, "a while with those")
		resume()
		wantIdle(true, "their end")
	})
}

func TestWatchIsAllowedALullDuringACopyUntilSomeoneWaits(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		run := func(kind plan.JobKind) {
			later := b.Situation
			later.State, later.Revision = new(*later.State), later.Revision+1
			later.State.Jobs = []plan.Job{{ID: uint64(later.Revision), Kind: kind}}
			b.Follow(later)
		}
		wantIdle := func(want bool, when string) {
			t.Helper()
			if orders, _ := b.Heartbeat(api.Report{Worker: "a", Migration: "m", PacedBytes: 1}); orders.WatchIdle != want || orders.Idle {
				t.Errorf("%s, the watch may rest: %v, and replay: %v", when, orders.WatchIdle, orders.Idle)
			}
			time.Sleep(side.LullAfter)
		}
		run(plan.Copy)
		b.Stir()
		wantIdle(false, "while a command waits")
		wantIdle(true, "during a copy")
		run(plan.Sweep)
		wantIdle(false, "during a sweep")
	})
}

func TestWatchIsAllowedALullUnderHeavyReplayUntilSomeoneWaits(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		later := b.Situation
		later.State, later.Revision = new(*later.State), later.Revision+1
		later.State.Jobs = nil
		b.Follow(later)
		wantIdle := func(want bool, changes int64, when string) {
			t.Helper()
			time.Sleep(time.Second)
			if orders, _ := b.Heartbeat(api.Report{Worker: "a", Migration: "m", Replay: api.Replay{Changes: changes}}); orders.WatchIdle != want || orders.Idle {
				t.Errorf("%s, the watch may rest: %v, and replay: %v", when, orders.WatchIdle, orders.Idle)
			}
		}
		wantIdle(false, 100, "at first")
		wantIdle(true, 5000, "under heavy replay")
		resume := b.Hush()
		wantIdle(false, 5000, "during a switch's checks")
		resume()
		wantIdle(true, 5000, "after them")
		wantIdle(false, 100, "under light replay")
		b.Stir()
		wantIdle(false, 5000, "while a command waits")
	})
}
