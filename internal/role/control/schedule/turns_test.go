package schedule_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestATableIsDueOnlyWhenItsTurnIsNear(t *testing.T) {
	story(t, func(t *testing.T, first board) {
		b, p := board{schedule.NewBoard(1, schedule.Progress{}), t}, memtest.NewPair(t, memside.Options{}, memside.Options{})
		var tables []*record.Table
		var tasks []plan.Task
		for i := range 5 {
			name := fmt.Sprint("t", i)
			tables = append(tables, &record.Table{Name: name, Collection: name, Columns: p.Table.Columns, Key: p.Table.Key})
			tasks = append(tasks, plan.Task{Kind: plan.CopyRows, Table: name, Held: true, Bytes: 1 << 40})
		}
		sides, err := (&plan.Plan{Tables: tables}).Open(t.Context(), p.Source.Open)
		p.Must(err)
		b.Follow(schedule.Situation{State: first.State, Revision: 1, Sides: sides, Direction: p.Direction})
		b.Plan(copyJob, nil, tasks)
		b.Heartbeat(api.Report{Worker: "a", Slots: 1, Migration: "m"})
		admit := func(want ...string) {
			t.Helper()
			due := b.Due(copyJob.ID, map[string]bool{"t2": true})
			if got := slices.Sorted(maps.Keys(due)); !slices.Equal(got, want) {
				t.Fatalf("the tables %q are due, want %q", got, want)
			}
			b.Admit(copyJob.ID, due, nil)
		}
		admit("t0", "t1")
		admit()
		order := b.task("a")
		admit()
		b.task("a", progressOf(order, 1, 1, ""))
		admit("t3")
		loads, planned := b.Loads(copyJob.ID)
		if _, left := loads["t0"]; left || !planned || loads["t3"].Held || !loads["t4"].Held {
			t.Errorf("the loads are %v", loads)
		}
	})
}

func TestARoundReachesARunningTaskAndWhatItSheds(t *testing.T) {
	story(t, func(t *testing.T, b board) {
		order, low := b.task("a"), side.Positions{0: side.EndOf(7)}
		b.BeginRounds(copyJob.ID, map[string]uint64{order.Task.Table: 3}, low)
		report := progressOf(order, 1, 10, "k")
		report.Shed = []side.Range{{From: []byte("s")}}
		running, shed := b.task("a", report), b.task("b")
		for _, task := range []plan.Task{running.Task, shed.Task} {
			if task.Round != 3 || task.Low[0] != low[0] || running.Claim != order.Claim {
				t.Errorf("a task is in round %d, from %v", task.Round, task.Low)
			}
		}
	})
}
