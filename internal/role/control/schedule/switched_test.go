package schedule_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestARepeatedSweepOfRangesBeginsAgainAfterASwitch(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		follow := func(live side.Role, epoch uint64) {
			state := &plan.State{Migration: "m", Stage: plan.Running, Live: live, Epoch: epoch}
			b.Follow(schedule.Situation{State: state, Revision: b.Revision + 1, Sides: b.Sides, Direction: b.Direction})
		}
		follow(side.Source, 0)
		table := b.Sides.Tables[0].Name
		b.Repeat(b.Revision, side.Source, map[string]side.Size{table: {}}, []plan.Task{{Kind: plan.SweepRange, Table: table, Side: side.Source}})
		order := b.task("a")
		follow(side.Target, 1)
		b.Heartbeat(api.Report{Worker: "a", Migration: "m", Tasks: []api.TaskReport{progressOf(order, 1, 10, "")}})
		if due := b.RepeatDue(time.Hour); !due {
			t.Error("no new pass is due")
		}
		for _, proof := range b.Tables("m").Proofs {
			if !proof.Finished.IsZero() {
				t.Errorf("the pass that crossed the switch stands as the proof: %+v", proof)
			}
		}
	})
}
