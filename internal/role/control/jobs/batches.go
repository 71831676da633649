package jobs

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// A sharded target makes a small table's collection more slowly than it takes its rows. So the first copy
// opens those tables in batches, and loads some while the next are made: see journal/the-way-to-a-cutover-over-900-tables.md.
const (
	// Each batch costs replay two barriers, so their number does not grow with the tables.
	mostBatches, leastBatchTables = 16, 32
	// batchesInFlight has one wait for its turn to be made, while another is opened.
	batchesInFlight = 3

	awaitingBatches = "it makes the small tables' collections while it copies, and after each batch waits for the source's open transactions; it goes on by itself"
)

// openingOrder returns the tables that a copy opens before its first task, and those that it opens later.
func (r *Runner) openingOrder(now schedule.Situation, job plan.Job) (first, later []*record.Table) {
	for _, t := range r.term.TablesOf(now, job) {
		if _, small := now.Sides.Placement.Small[t.Name]; small && job.ID == firstCopy {
			later = append(later, t)
		} else {
			first = append(first, t)
		}
	}
	return first, later
}

func hold(tasks []plan.Task, tables []*record.Table) {
	held := map[string]bool{}
	for _, t := range tables {
		held[t.Name] = true
	}
	for i := range tasks {
		tasks[i].Held = held[tasks[i].Table]
	}
}

// openInBatches lets a table's tasks run once it has had the steps that the first tables had. A gate that has moved already stays.
func (r *Runner) openInBatches(ctx context.Context, now schedule.Situation, job plan.Job, tables []*record.Table, steps *duty.Steps) error {
	if len(tables) == 0 {
		return nil
	}
	steps.BeginLong(awaitingBatches, r.gateTime())
	batches := slices.Collect(slices.Chunk(tables, max(leastBatchTables, (len(tables)+mostBatches-1)/mostBatches)))
	return fanout.Each(ctx, batches, batchesInFlight, func(ctx context.Context, batch []*record.Table) error {
		if err := moveGatesOf(ctx, now, job, batch, side.GateWiped, side.GateOpen); err != nil {
			return err
		}
		if err := now.Direction.Live.Settle(ctx); err != nil {
			return fmt.Errorf("wait for the %s's open transactions: %w", now.State.Live, err)
		}
		low, err := side.Heads(ctx, now.Direction.Live)
		if err == nil {
			r.term.Board.Admit(job.ID, record.Names(batch), low)
		}
		return err
	})
}
