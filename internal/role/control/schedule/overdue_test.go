package schedule_test

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestJobThatLastsKeepsOnlyItsOwnTablesFromTheRepeatedSweep(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		table, now := b.Sides.Tables[0].Name, b.Situation
		for jobs, swept := range map[string]bool{table: false, "another": true} {
			var saved schedule.Progress
			if err := json.Unmarshal(fmt.Appendf(nil, `{"migration": "m", "tasks": {}, "tables": {%q: {"proof": {"started": %q}}}}`, table, time.Now().Format(time.RFC3339)), &saved); err != nil {
				t.Fatal(err)
			}
			b.Board = schedule.NewBoard(1, saved)
			now.State = &plan.State{Migration: "m", Stage: plan.Running, Live: side.Source, Jobs: []plan.Job{{ID: 9, Kind: plan.Copy, Tables: []string{jobs}}}}
			b.Follow(now)
			if time.Sleep(time.Minute); b.RepeatDue(plan.RepeatInterval) {
				t.Error("the repeated sweep does not give way to a short job")
			}
			if time.Sleep(plan.ScrubPeriod); b.RepeatDue(plan.RepeatInterval) != swept {
				t.Fatalf("beside a long copy of %s, a pass is due: %t", jobs, !swept)
			}
			if swept {
				b.Repeat(b.Revision, side.Source, map[string]side.Size{table: {}}, []plan.Task{{Kind: plan.SweepRows, Table: table}})
				b.task("a")
			}
		}
	})
}
