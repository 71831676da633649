package schedule_test

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestADebtOutlivesItsWorkerAndItsLeader(t *testing.T) {
	story(t, func(t *testing.T, first board) {
		report := progressOf(first.task("a"), 1, 10, "k")
		report.Owed = []plan.Debt{{Range: side.Range{From: []byte("c"), To: []byte("k")}, Parts: []int{1}}}
		first.task("a", report)
		var saved schedule.Progress
		if err := first.Save(func(_ int64, progress json.RawMessage) error { return json.Unmarshal(progress, &saved) }); err != nil {
			t.Fatal(err)
		}
		b := board{schedule.NewBoard(2, saved), t}
		b.Follow(first.Situation)
		time.Sleep(2 * time.Second)
		rest := b.task("b")
		if string(rest.Task.Range.From) != "k" || rest.Task.Parts != nil {
			t.Fatalf("the next worker begins with %+v", rest.Task)
		}
		debt := b.task("b", progressOf(rest, 1, 5, ""))
		if r := debt.Task.Range; string(r.From)+string(r.To) != "ck" || !slices.Equal(debt.Task.Parts, []int{1}) || b.Done(copyJob.ID) {
			t.Fatalf("then it is given %+v", debt.Task)
		}
		if b.Heartbeat(api.Report{Worker: "b", Migration: "m", Tasks: []api.TaskReport{progressOf(debt, 1, 8, "")}}); !b.Done(copyJob.ID) {
			t.Error("the copy does not end with its debt")
		}
	})
}

func TestDebtsToDifferentPartsArePaidAtOnce(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		report := progressOf(b.task("a"), 1, 10, "")
		report.Owed = []plan.Debt{{Parts: []int{0}}, {Parts: []int{0}}, {Parts: []int{5}}}
		if first, second := b.task("a", report).Task.Parts, b.task("b").Task.Parts; slices.Equal(first, second) {
			t.Errorf("both workers load the parts %v", first)
		}
	})
}
