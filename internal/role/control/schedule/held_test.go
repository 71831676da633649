package schedule_test

import (
	"encoding/json"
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

func TestAHeldTaskWaitsForItsTableUnderAnyLeader(t *testing.T) {
	story(t, func(t *testing.T, first board) {
		now, table := first.Situation, first.Sides.Tables[0].Name
		b := board{schedule.NewBoard(1, schedule.Progress{}), t}
		b.Follow(now)
		b.Plan(copyJob, nil, []plan.Task{{Kind: plan.CopyRows, Table: table, Held: true}})
		wantHeld := func(when string) {
			time.Sleep(time.Minute)
			if orders, _ := b.Heartbeat(api.Report{Worker: "a", Slots: 1, Migration: "m"}); len(orders.Tasks) > 0 || b.Done(copyJob.ID) {
				t.Fatalf("%s the task is not held: %v", when, orders.Tasks)
			}
		}
		wantHeld("at first")
		var saved schedule.Progress
		if err := b.Save(func(_ int64, progress json.RawMessage) error { return json.Unmarshal(progress, &saved) }); err != nil {
			t.Fatal(err)
		}
		b.Board = schedule.NewBoard(2, saved)
		b.Follow(now)
		wantHeld("under a new leader")

		low := side.Positions{0: side.EndOf(7)}
		b.Admit(copyJob.ID+1, map[string]bool{table: true}, low)
		b.Admit(copyJob.ID, map[string]bool{"another": true}, low)
		wantHeld("when others are admitted")
		b.Admit(copyJob.ID, map[string]bool{table: true}, low)
		if got := b.task("a").Task.Low; got[0] != low[0] {
			t.Errorf("the task may read from %v, which is before its gate opened", got)
		}
	})
}

func TestASuspendedCopyLeavesItsSlotToAnotherTable(t *testing.T) {
	story(t, func(t *testing.T, first board) {
		b := board{schedule.NewBoard(1, schedule.Progress{}), t}
		p := memtest.NewPair(t, memside.Options{}, memside.Options{})
		table, other := p.Table.Name, &record.Table{Name: "other", Collection: "other", Columns: p.Table.Columns, Key: p.Table.Key}
		sides, err := (&plan.Plan{Tables: []*record.Table{p.Table, other}}).Open(t.Context(), p.Source.Open)
		p.Must(err)
		b.Follow(schedule.Situation{State: first.State, Revision: 1, Sides: sides, Direction: p.Direction})
		b.Plan(copyJob, nil, []plan.Task{{Kind: plan.CopyRows, Table: table}, {Kind: plan.CopyRows, Table: other.Name}})
		wantCopied := func(worker, want, when string) {
			if got := b.task(worker).Task.Table; got != want {
				t.Errorf("%s worker %s copies %q", when, worker, got)
			}
		}
		wantCopied("a", table, "at first")
		resume, resumeAgain := b.SuspendCopy([]string{table}), b.SuspendCopy([]string{table})
		wantCopied("a", other.Name, "meanwhile")
		resume()
		if orders, _ := b.Heartbeat(api.Report{Worker: "b", Slots: 1, Migration: "m"}); len(orders.Tasks) > 0 {
			t.Errorf("one suspension has ended another: %v", orders.Tasks)
		}
		resumeAgain()
		wantCopied("b", table, "afterwards")
	})
}
