package schedule_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
)

func TestEveryWorkerHearsWhoWaitsForReplay(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		want := func(haste plan.Haste, when string) {
			t.Helper()
			if orders, _ := b.Heartbeat(api.Report{Worker: "a", Migration: "m"}); orders.Haste != haste {
				t.Errorf("%s, the haste is %d, not %d", when, orders.Haste, haste)
			}
		}
		follow := func(change func(*plan.State)) {
			later := b.Situation
			later.State, later.Revision = new(*later.State), later.Revision+1
			change(later.State)
			b.Follow(later)
		}
		waited := api.Report{Worker: "b", Migration: "m", AwaitedReplay: true}
		want(plan.NobodyWaits, "at first")
		b.Heartbeat(waited)
		want(plan.TaskWaits, "after another worker's load has waited")
		time.Sleep(3 * time.Second)
		want(plan.NobodyWaits, "a while later")

		follow(func(s *plan.State) { s.Jobs = nil })
		b.Heartbeat(waited)
		want(plan.NobodyWaits, "after the repeated sweep has waited")

		resume := b.Hush()
		want(plan.TaskWaits, "during a switch's checks")
		resume()
		want(plan.NobodyWaits, "after them")
		follow(func(s *plan.State) { s.Switch = &plan.Switch{} })
		want(plan.SwitchWaits, "during an earlier leader's switch")
	})
}
