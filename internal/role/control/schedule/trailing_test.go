package schedule_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestASweepThatTrailsACopyGetsItsShareOfTheSlotsAndThenAll(t *testing.T) {
	story(t, func(t *testing.T, first board) {
		b, p := board{schedule.NewBoard(1, schedule.Progress{}), t}, memtest.NewPair(t, memside.Options{}, memside.Options{})
		early, late := p.Table.Name, &record.Table{Name: "late", Collection: "late", Columns: p.Table.Columns, Key: p.Table.Key}
		sides, err := (&plan.Plan{Tables: []*record.Table{p.Table, late}}).Open(t.Context(), p.Source.Open)
		p.Must(err)
		b.Follow(schedule.Situation{State: first.State, Revision: 1, Sides: sides, Direction: p.Direction})
		b.Plan(copyJob, map[string]side.Size{early: {Bytes: 7}, late.Name: {Bytes: 9}}, slices.Repeat([]plan.Task{{Kind: plan.CopyRows, Table: late.Name}}, 7))
		if loaded := b.Loaded(copyJob.ID); !maps.Equal(loaded, map[string]int64{early: 7}) {
			t.Fatalf("the loaded tables are %v", loaded)
		}

		state, sweep := *first.State, plan.Job{ID: 2, Kind: plan.Sweep, Tables: []string{early}, AfterCopy: true}
		state.Jobs = []plan.Job{{ID: copyJob.ID, Kind: plan.Copy, Without: sweep.Tables}, sweep}
		b.Follow(schedule.Situation{State: &state, Revision: 2, Sides: sides, Direction: p.Direction})
		b.Plan(sweep, nil, slices.Repeat([]plan.Task{{Kind: plan.SweepRange, Table: early}}, 20))
		time.Sleep(time.Minute)
		report := api.Report{Worker: "a", Slots: 8, Migration: "m"}
		for _, want := range [][2]int{{5, 3}, {2, 6}, {0, 8}} {
			orders, _ := b.Heartbeat(report)
			var got [2]int
			report.Tasks = nil
			for _, order := range orders.Tasks {
				got[order.Task.Job-1]++
				report.Tasks = append(report.Tasks, progressOf(order, 1, 1, ""))
			}
			if got != want {
				t.Fatalf("the copy and the sweep have %v slots, and not %v", got, want)
			}
		}
	})
}
