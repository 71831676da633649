package integrity

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// restarting is one node, which fails its first calls.
type restarting struct {
	side.Scrubber
	failures atomic.Int64
}

func (*restarting) ScrubNodes() int { return 1 }

func (r *restarting) Lost(context.Context, int) ([]side.Damage, error) {
	if r.failures.Add(-1) >= 0 {
		return nil, errors.New("connection refused")
	}
	return nil, nil
}

func TestASilentNodeIsPassedOverOnlyOnTheSideThatASwitchLeavesAndIfItAnsweredAfterTheLastJob(t *testing.T) {
	const ever = 1 << 40
	for name, c := range map[string]struct {
		live     side.Role
		failures int64
		// heardAfter is the job after which the node last answered. The latest is 2.
		heardAfter uint64
		passes     bool
	}{
		"silent on the live side":         {side.Target, ever, 2, true},
		"silent there since the last job": {side.Target, ever, 1, false},
		"silent on the standby":           {side.Source, ever, 2, false},
		"late on the standby":             {side.Source, 3, 2, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			node := new(restarting)
			now := schedule.Situation{State: &plan.State{Live: c.live, LastJob: c.heardAfter}, Sides: &plan.Sides{Target: side.Side{As: &side.Capabilities{Scrubber: node}}}}
			g := new(Guard)
			if err := g.AskForLostRows(t.Context(), now, side.Target); err != nil {
				t.Fatal(err)
			}
			now.State.LastJob = 2
			node.failures.Store(c.failures)
			if err := g.AskForLostRows(t.Context(), now, side.Target); (err == nil) != c.passes {
				t.Errorf("a node that is %s gives %v", name, err)
			}
		})
	}
}
