package leader

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/latency"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/throttle"
)

func TestAGatewayReportsOnceAsEachTickEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &Leader{}
		l.governor.epoch, l.governor.traffic = time.Now(), noTraffic()
		for tick, late := range []time.Duration{0, throttle.Tick / 3, -throttle.Tick / 3, 1, -1} {
			time.Sleep(late - l.governor.since(tick))
			reply, err := l.Traffic(t.Context(), api.Traffic{})
			if err != nil || reply.Next != throttle.Tick-late {
				t.Errorf("a report that is %v late has the next due in %v (%v)", late, reply.Next, err)
			}
		}
	})
}

// The state before a migration allows any slowdown, and the first tasks go out before the next tick.
func TestAMigrationFindsABudgetInPlace(t *testing.T) {
	g := &governor{epoch: time.Now()}
	for tick := 1; tick < 10; tick++ {
		g.traffic = api.Traffic{Reads: latency.Counts{200: 1000}}
		g.step(&plan.State{}, schedule.Demand{Workers: 2}, schedule.Replication{}, tick, nil)
	}
	state := &plan.State{Stage: plan.Running, MaxSlowdownPercent: 10, Jobs: []plan.Job{{}}}
	if rate := g.workerRate(state); rate.BytesPerSecond == 0 || !rate.Yield {
		t.Errorf("%+v", rate)
	}
	state.MaxBytesPerSecond = 1000
	if rate := g.workerRate(state); rate.BytesPerSecond != 500 {
		t.Errorf("one of two workers under a cap of 1000: %+v", rate)
	}
}
