package drift

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/duty"
)

// eachKept visits the key of each kept row, and returns the last batch's name.
func (d *rig) eachKept(visit func(key string)) (last string) {
	for {
		page, err := d.KeptRows(d.t.Context(), api.KeptRequest{After: last})
		if d.Must(err); page.Last == "" {
			return last
		}
		for _, row := range page.Rows {
			visit(string(row.Key))
		}
		last = page.Last
	}
}

// mendKept plays a lane that mends each key it is asked to repair, and fails the test if that key's row is not kept.
func (d *rig) mendKept(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(duty.Tick) {
		d.term.Board.Tick()
		orders, _ := d.term.Board.Heartbeat(api.Report{Worker: "mender", Slots: 1, Migration: "story"})
		for _, question := range orders.Questions {
			answer, kept := api.Answer{ID: question.ID}, map[string]bool{}
			d.eachKept(func(key string) { kept[key] = true })
			for _, suspect := range question.Suspects {
				verdict := plan.Verdict{Suspect: suspect, Kind: plan.Extra}
				if suspect.Repair {
					verdict.Kind = plan.Equal
					if key := string(d.Table.AppendKeyJSON(nil, suspect.Key)); !kept[key] {
						d.t.Errorf("the row %s is replaced, and was not kept", key)
					}
				}
				answer.Verdicts = append(answer.Verdicts, verdict)
			}
			d.Hear([]api.Answer{answer})
		}
	}
}

func TestRepairMakesHeadwayThoughOnePageFillsTheStore(t *testing.T) {
	// A batch ends with the first lookup, or in the middle of the second.
	for _, rowsPerBatch := range []int{fewestLookedUp, fewestLookedUp + 4} {
		synctest.Test(t, func(t *testing.T) {
			const rows = 50
			d := newRig(t)
			d.keptLimit = 1 // one batch fills the store
			var verdicts []plan.Verdict
			for id := range int64(rows) {
				row := record.NewRow(record.IntValue(id), record.IntValue(id), record.TextValue(strings.Repeat("x", keptBatchBytes/rowsPerBatch)))
				d.Target.Corrupt(d.Table, d.Key(id), row)
				verdicts = append(verdicts, plan.Verdict{Suspect: plan.Suspect{Table: d.Table.Name, Key: d.Key(id)}, Kind: plan.Extra})
			}
			d.Must(d.term.Record(t.Context(), verdicts))
			ctx, stop := context.WithTimeout(t.Context(), time.Minute)
			var lane sync.WaitGroup
			defer func() { stop(); lane.Wait(); d.term.Wait() }()
			now, err := d.term.Situation(ctx)
			d.Must(err)
			lane.Go(func() { d.mendKept(ctx) })
			d.Keeper.Start(ctx)
			for left := int64(rows); left > 0; {
				_, refusal := d.Repair(ctx, now, false)
				before := left
				left, err = d.term.CountDrift(ctx)
				d.Must(err)
				if left == before || before == rows && left == 0 || strings.Contains(fmt.Sprint(refusal), "kept --discard") != (left > 0) {
					t.Fatalf("with %d rows to a batch, %d of %d keys still differ after: %v", rowsPerBatch, left, before, refusal)
				}
				_, err = d.DiscardKept(ctx, d.eachKept(func(string) {}))
				d.Must(err)
			}
		})
	}
}
