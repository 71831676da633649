package governor

import (
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// The database is so busy that the brake is at its floor. Each pass reads the rows, and then audits their pages.
func TestBrakeLetsAFewGigabytesBeSweptInTenMinutes(t *testing.T) {
	const size, share = 3e9, 0.5
	g, state := New(nil), &plan.State{Stage: plan.Running, MaxSlowdownPercent: 10}
	g.decision = throttle.Decision{Rate: throttle.Rate{BytesPerSecond: throttle.FloorBytesPerSecond}, WorkShare: share, Braking: true}
	g.demand = schedule.Demand{Workers: 1, Size: side.Size{Rows: size / 300, Bytes: size}}
	if read := g.workerRate(state).BytesPerSecond * share * 600; read < 2*2*size {
		t.Errorf("only %.1f GB are read in 10 minutes, which is not two passes", read/1e9)
	}
	g.demand.Size.Bytes *= 1000
	if rate := g.workerRate(state).BytesPerSecond * share; rate > 32<<20 || g.ToScrubSooner(state) != plan.ToEaseTheBrake {
		t.Errorf("terabytes are read at %.0f B/s past the brake, with the advice to %s", rate, g.ToScrubSooner(state))
	}
	state.MaxBytesPerSecond = 2 << 20
	if rate := g.workerRate(state); rate.BytesPerSecond != 2<<20 || !strings.Contains(g.ToScrubSooner(state), "--max-rate") {
		t.Errorf("under a cap the rate is %+v, with the advice to %s", rate, g.ToScrubSooner(state))
	}
}
