package schedule_test

import (
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
)

func TestLanesArePressedOnlyWhileSomethingWaitsForTheProof(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		unreached := 0
		expect := func(when string, want bool, lag, age time.Duration) {
			report := api.FeedReport{Lanes: make([]plan.Checkpoint, 1), Lag: &lag, ProofAge: &age}
			orders, _ := b.Heartbeat(api.Report{Worker: "a", Migration: "m", Unreached: unreached, Feeds: []api.FeedReport{report}})
			if got := orders.Feeds[slices.IndexFunc(orders.Feeds, func(o api.FeedOrder) bool { return !o.Feed.Watch })].Pressed; got != want {
				t.Errorf("%s, pressed is %v", when, got)
			}
		}
		expect("at first", false, 0, 5*time.Second)
		for name, hold := range map[string]func() func(){"a press": b.Press, "a hush": b.Hush} {
			release := hold()
			expect("during "+name, true, 0, 0)
			release()
			expect("after "+name, false, 0, 0)
		}
		expect("with an aging proof", true, 0, 8*time.Second)
		expect("in a backlog", false, 20*time.Second, 25*time.Second)
		unreached = 1
		expect("while a worker is in doubt", true, 0, 0)
	})
}
