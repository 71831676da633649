package governor

import (
	"context"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// running is a database with so many statements under way, whose probes take a millisecond.
type running int

func (running) Probe(context.Context) error {
	time.Sleep(time.Millisecond)
	return nil
}

func (r running) Activity(context.Context) (side.Activity, error) {
	return side.Activity{Statements: int(r)}, nil
}

func TestProbesAreComparedWithThoseFromBeforeReplay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if p99 := ProbeIfBusy(t.Context(), running(0)); p99 != 0 || time.Since(began) > 0 {
			t.Errorf("an idle database held the start up for %v, and gave %v", time.Since(began), p99)
		}
		g := New(nil)
		g.Begin(Outset{ProbedP99Seconds: ProbeIfBusy(t.Context(), running(2)), ForetoldSeconds: 90})
		g.load.bypassed = true
		production, throttle := g.Describe(&plan.State{Stage: plan.Running}, 0)
		if math.Abs(production.Reads.BeforeP99Seconds-0.001) > 0.0001 || throttle.ForetoldSeconds != 90 {
			t.Errorf("%+v, %+v", production, throttle)
		}
	})
}
