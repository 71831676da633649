package governor

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// The database is so busy that the brake is at its floor. Each pass reads the rows, and then audits their pages.
func TestBrakeLetsAFewGigabytesBeSweptInTenMinutes(t *testing.T) {
	const floor = throttle.FloorBytesPerSecond
	g, state := New(nil), &plan.State{Stage: plan.Running, MaxSlowdownPercent: 10}
	g.budget.decision = throttle.Decision{Share: throttle.LeastShare, Braking: true}
	rateFor := func(size int64) float64 {
		g.demand = schedule.Demand{Busy: true, Workers: 1, Present: 2, Size: side.Size{Rows: size / 300, Bytes: size}}
		return g.workerRate(state).BytesPerSecond
	}
	for _, size := range []int64{3e9, 30e9} {
		if read := rateFor(size) * 600; read < float64(2*2*size) {
			t.Errorf("%.0f bytes are read in 10 minutes, which is not two passes over %d", read, size)
		}
	}
	if _, shown := g.Describe(state, 0); shown.BytesPerSecond <= floor {
		t.Errorf("the status gives the brake's budget: %+v", shown)
	}
	if rate := rateFor(3e12); rate != floor {
		t.Errorf("terabytes, which two workers cannot sweep in time, are read at %.0f B/s past the brake", rate)
	}
	if state.MaxBytesPerSecond = 2 << 20; rateFor(3e9) != 2<<20 {
		t.Error("the operator's cap does not hold")
	}
}
