package governor

import (
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// rig has a governor hear 10,000 reads a second, and one worker that uses all of its budget, up to appetite.
type rig struct {
	*Governor
	state    plan.State
	tick     int
	appetite float64
}

// The latencies of these buckets are about 1 ms and 16 ms.
const quick, slow = 190, 318

// newRig starts a migration of so many bytes, after production has run alone.
func newRig(state plan.State, bytes int64) *rig {
	r := &rig{Governor: New(nil), appetite: 1e9}
	r.demand = schedule.Demand{Workers: 1, Size: side.Size{Bytes: bytes}}
	r.run(5*time.Second, quick)
	state.Stage, state.Live, state.Started, state.Jobs = plan.Running, side.Source, time.Now(), []plan.Job{{}}
	r.state, r.demand.Busy = state, true
	return r
}

// run has reads give 100 MB a second. It returns the lowest budget.
func (r *rig) run(d time.Duration, bucket int) (lowest float64) {
	lowest = math.Inf(1)
	for range d / throttle.Tick {
		time.Sleep(throttle.Tick)
		if r.demand.Busy {
			rate := r.workerRate(&r.state).AtMost(r.appetite).BytesPerSecond
			lowest = min(lowest, rate)
			r.taskBytes.Add(int64(rate * throttle.Tick.Seconds()))
			r.taskTime.Add(int64(rate / 100e6 * float64(throttle.Tick)))
		}
		r.traffic.Reads, r.tick = latency.Counts{bucket: 2000}, r.tick+1
		r.step(&r.state, r.demand, schedule.Replication{}, r.tick, nil)
	}
	return lowest
}

func TestAnOverloadedSideLeavesTheWorkItsLeastShareOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(plan.State{MaxSlowdownPercent: 10}, 1e9)
		if r.run(5*time.Second, quick); r.workerRate(&r.state).BytesPerSecond < r.appetite || r.Scarce() {
			t.Errorf("with no harm: %+v", r.workerRate(&r.state))
		}
		r.run(2*time.Second, slow)
		if lowest := r.run(20*time.Second, slow); math.Abs(lowest-20e6) > 1e5 || r.workerRate(&r.state).BytesPerSecond > 21e6 || !r.Scarce() {
			t.Errorf("the budget fell to %.0f, and is %+v", lowest, r.workerRate(&r.state))
		}
	})
}

func TestStatusGivesTheLatestEndAndWhatGivesWay(t *testing.T) {
	for name, c := range map[string]struct {
		within           time.Duration
		limit            int64
		bucket           int
		appetite         float64
		givesWay, advice string
		least, latest    float64
	}{
		"no harm":        {0, 0, quick, 1e9, "", "", 4e6, 35_800},
		"overload":       {0, 0, slow, 1e9, "max_slowdown", "a standby", 4e6, 35_800},
		"time enough":    {time.Hour, 0, quick, 1e9, "", "", 46e6, 3230},
		"too little":     {time.Hour, 0, slow, 1e9, "max_slowdown", "finish_within needs 46", 46e6, 3230},
		"a cap":          {time.Hour, 1e6, quick, 1e9, "finish_within", "--max-rate", 1e6, 150_000},
		"a slow machine": {time.Hour, 0, quick, 1e7, "finish_within", "add workers", 1e7, 15_000},
		"too late":       {time.Second, 0, quick, 1e9, "finish_within", "has passed", 1e9, 150},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := newRig(plan.State{MaxSlowdownPercent: 10, FinishWithin: c.within, MaxBytesPerSecond: c.limit}, 100e9)
			r.appetite = c.appetite
			r.HearProgress(0.5, 0)
			r.run(time.Second, quick)
			lowest := r.run(10*time.Second, c.bucket)
			production, got := r.Describe(&r.state, 150e9/c.appetite)
			if got.GivesWay != c.givesWay || !strings.Contains(got.Advice, c.advice) || lowest < c.least || math.Abs(got.LatestSeconds/c.latest-1) > 0.01 {
				t.Errorf("%s: the budget fell to %.0f, and the status is %+v", name, lowest, got)
			}
			if growth := production.Reads.P99Seconds / production.Reads.BeforeP99Seconds; growth > 10 != (c.bucket == slow) {
				t.Errorf("%s: %+v", name, production)
			}
		})
	}
}
