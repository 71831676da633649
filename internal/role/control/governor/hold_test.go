package governor

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
)

func TestAHoldStopsAllBulkWorkAndEndsByItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(plan.State{MaxSlowdownPercent: 10, FinishWithin: time.Minute}, 1e9)
		r.run(5*time.Second, quick)
		r.state.HeldUntil = time.Now().Add(10 * time.Second)
		r.run(time.Second, quick)

		done := make(chan string, 2)
		for name, pace := range map[string]func() error{
			"the scrub": func() error { return r.PaceScrub(t.Context(), 1e6, func(int) int64 { return 1e6 }) },
			"the leader's work": func() error {
				return r.paceAt(t.Context(), &plan.State{HeldUntil: r.state.HeldUntil}, r.wholeRate, func() int64 { return 1e6 })
			},
		} {
			go func() {
				if pace() == nil && pace() == nil {
					done <- name
				}
			}()
		}
		r.run(8*time.Second, quick)
		_, status := r.Describe(&r.state, 0)
		if len(done) > 0 || r.workerRate(&r.state).BytesPerSecond > 1 || !strings.Contains(status.Reason, "hold") || status.GivesWay != "finish_within" {
			t.Errorf("under the hold %d went on, a worker has %+v, and the status is %+v", len(done), r.workerRate(&r.state), status)
		}

		r.run(2*time.Second, quick)
		r.repace(&r.state)
		r.run(8*time.Second, quick)
		if len(done) < 2 || r.workerRate(&r.state).BytesPerSecond < r.appetite {
			t.Errorf("after the hold %d went on, and a worker has %+v", len(done), r.workerRate(&r.state))
		}
	})
}
