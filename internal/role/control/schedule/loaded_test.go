package schedule_test

import (
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestTablesLeaveACopyInLargeBatches(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		job, now := plan.Job{ID: 2, Kind: plan.Copy}, b.Situation
		now.State, now.Revision = new(*now.State), now.Revision+1
		now.State.Jobs = []plan.Job{job}
		b.Follow(now)
		pending := []*record.Table{{Name: "small"}, {Name: "large"}, b.Sides.Tables[0]}
		want := func(tables []*record.Table, names ...string) []*record.Table {
			t.Helper()
			batch, rest := b.Loaded(job.ID, tables)
			if fmt.Sprint(record.Names(batch)) != fmt.Sprint(names) || len(batch)+len(rest) != len(tables) {
				t.Fatalf("the batch is %v, not %v, and %v are left", record.Names(batch), names, record.Names(rest))
			}
			return rest
		}
		want(pending)
		b.Plan(job, map[string]side.Size{"small": {Bytes: 1 << 20}, "large": {Bytes: 1 << 30}}, []plan.Task{{Kind: plan.CopyRows, Table: pending[2].Name}})
		want([]*record.Table{pending[0], pending[2]})
		pending = want(pending, "small", "large")
		b.Heartbeat(api.Report{Worker: "a", Slots: 1, Migration: "m", Tasks: []api.TaskReport{progressOf(b.task("a"), 1, 1, "")}})
		want(pending, pending[0].Name)
	})
}
