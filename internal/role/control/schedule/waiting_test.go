package schedule_test

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestATaskThatOnlyWaitsLeavesItsSlotAndIsNotSplit(t *testing.T) {
	story(t, func(t *testing.T, first board) {
		b, task := board{schedule.NewBoard(1, schedule.Progress{}), t}, plan.Task{Kind: plan.CopyRows, Table: first.Sides.Tables[0].Name}
		b.Follow(first.Situation)
		b.Plan(copyJob, nil, []plan.Task{task, task})
		time.Sleep(time.Minute)
		order := b.task("a")
		report := api.Report{Worker: "a", Slots: 1, Migration: "m", Tasks: []api.TaskReport{{ID: order.Task.ID, Claim: order.Claim, Run: 1}}}
		if orders, _ := b.Heartbeat(report); len(orders.Tasks) != 1 {
			t.Fatalf("one slot has the tasks %v", orders.Tasks)
		}
		report.Tasks[0].Waiting = true
		if orders, _ := b.Heartbeat(report); len(orders.Tasks) != 2 {
			t.Fatalf("beside a task that waits, the slot has %v", orders.Tasks)
		}
		report.Slots = 8
		for range 10 {
			time.Sleep(200 * time.Millisecond)
			b.Heartbeat(report)
			b.Tick()
		}
		if orders, _ := b.Heartbeat(report); len(orders.Tasks) != 2 || orders.Tasks[0].Shed > 0 || orders.Tasks[1].Shed == 0 || b.Done(copyJob.ID) {
			t.Errorf("with slots to spare, the orders are %+v", orders.Tasks)
		}
	})
}
