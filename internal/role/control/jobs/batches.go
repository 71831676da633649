package jobs

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
)

// A sharded target makes a small table's collection more slowly than it takes its rows. So the first copy
// opens those tables in batches, and loads some while the next are made: see journal/the-way-to-a-cutover-over-900-tables.md.
const (
	// Each batch costs replay two barriers, so their number does not grow with the tables.
	mostBatches, leastBatchTables = 16, 32
	// batchesInFlight has one wait for its turn to be made, while another is opened.
	batchesInFlight = 3

	awaitingBatches = "it has made %d of %d batches of the small tables' collections, and after each waits for the source's open transactions; it goes on by itself"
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

func named(tables []*record.Table) map[string]bool {
	names := map[string]bool{}
	for _, t := range tables {
		names[t.Name] = true
	}
	return names
}

func hold(tasks []plan.Task, tables []*record.Table) {
	held := named(tables)
	for i := range tasks {
		tasks[i].Held = held[tasks[i].Table]
	}
}

// aheadShares are how far through the batches each early sweep reaches.
var aheadShares = []float64{0.45, 0.8}

// copyInBatches returns once every one of the tables may be loaded.
func (r *Runner) copyInBatches(ctx context.Context, now schedule.Situation, job plan.Job, tables []*record.Table, steps *duty.Steps) error {
	if len(tables) == 0 {
		return nil
	}
	batches := slices.Collect(slices.Chunk(tables, max(leastBatchTables, (len(tables)+mostBatches-1)/mostBatches)))
	var opened atomic.Bool
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer opened.Store(true)
		return r.open(ctx, now, job, batches, steps)
	})
	group.Go(func() (err error) {
		for i, from := 0, 0; i < len(aheadShares) && err == nil; i++ {
			to := int(aheadShares[i] * float64(len(batches)))
			err, from = r.finishAhead(ctx, now, job, slices.Concat(batches[from:to]...), &opened), to
		}
		return err
	})
	return group.Wait()
}

// finishAhead ends the copy of some tables, so that they are swept while the workers wait for others to be made.
// Once all are opened it does nothing: the workers then have enough to do, and replay would read back for the rest of a long copy.
func (r *Runner) finishAhead(ctx context.Context, now schedule.Situation, job plan.Job, tables []*record.Table, opened *atomic.Bool) error {
	tables = slices.DeleteFunc(tables, func(t *record.Table) bool { return len(job.LateEdits[t.Name]) > 0 })
	names := named(tables)
	err := retry.Fixed(duty.Tick).Until(ctx, func() (bool, error) { return opened.Load() || r.term.Board.DoneWith(job.ID, names), nil })
	if err != nil || opened.Load() || len(tables) == 0 {
		return err
	}
	if err := schema.RequireCopyHolds(ctx, now, job); err != nil {
		return err
	}
	if err := moveGatesOf(ctx, now, job, tables, side.GateClosed, side.GateClean); err != nil {
		return err
	}
	if err := r.term.Save(ctx); err != nil {
		return err
	}
	return r.term.Decide(ctx, now, migration.TablesCopied{ID: job.ID, Tables: record.Names(tables)})
}

// open lets a table's tasks run once it has had the steps that the first tables had. A gate that has moved already stays.
func (r *Runner) open(ctx context.Context, now schedule.Situation, job plan.Job, batches [][]*record.Table, steps *duty.Steps) error {
	var mu sync.Mutex
	opened := 0
	count := func(more int) { // Each new step counts as progress.
		mu.Lock()
		defer mu.Unlock()
		opened += more
		steps.BeginLong(fmt.Sprintf(awaitingBatches, opened, len(batches)), r.gateTime())
	}
	count(0)
	return fanout.Each(ctx, batches, batchesInFlight, func(ctx context.Context, batch []*record.Table) error {
		if err := moveGatesOf(ctx, now, job, batch, side.GateWiped, side.GateOpen); err != nil {
			return err
		}
		if err := now.Direction.Live.Settle(ctx); err != nil {
			return fmt.Errorf("wait for the %s's open transactions: %w", now.State.Live, err)
		}
		low, err := side.Heads(ctx, now.Direction.Live)
		if err == nil {
			r.term.Board.Admit(job.ID, named(batch), low)
			count(1)
		}
		return err
	})
}
