package jobs

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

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

// An open gate makes replay leave markers, so a table's gate is open only around its own tasks: see journal/markers-that-do-not-pile-up.md.
//
// A sharded target makes a small table's collection more slowly than it takes its rows. So the first copy
// makes those in batches, and loads some while the next are made: see journal/the-way-to-a-cutover-over-900-tables.md.
const (
	// Each batch costs replay a barrier, so their number does not grow with the tables.
	mostBatches, leastBatchTables = 16, 32
	// batchesInFlight has one wait for its turn to be made, while another ends.
	batchesInFlight = 3
	// closingGap is the least time between two closings, since each costs replay two barriers.
	closingGap = 10 * time.Second
	// Small tables are swept ahead of the rest once this share of them is loaded.
	aheadShare = 0.4

	awaitingBatches = "it has made the collections of all but %d small tables, and waits for the target to make those; it goes on by itself"
	awaitingOpening = "it waits for the target to get ready for the rows of table %q; it goes on by itself if the target is up, with all its members"
	awaitingWriters = "it waits for the transactions that were open on the live side when the turn of table %q came; commit or end them, and it goes on by itself"
)

// closing also opens a gate, for a table that had no tasks, or lost them before its turn.
var closing = []side.GateStep{side.GateOpen, side.GateClosed}

// wipingOrder returns the tables that a copy wipes before its first task, and those that it wipes later.
func (r *Runner) wipingOrder(now schedule.Situation, job plan.Job) (first, later []*record.Table) {
	for _, t := range r.term.TablesOf(now, job) {
		if _, small := now.Sides.Placement.Small[t.Name]; small && job.ID == firstCopy {
			later = append(later, t)
		} else {
			first = append(first, t)
		}
	}
	return first, later
}

// turns is one try at the loads of a copy. A gate that has moved already stays.
type turns struct {
	*Runner
	now    schedule.Situation
	job    plan.Job
	tables []*record.Table

	mu    sync.Mutex
	steps *duty.Steps
	// unmade has the small tables whose wipe has yet to end, and opening says that the step on show is not theirs.
	unmade  map[string]bool
	opening bool
}

// loadInTurn returns once all tables are wiped, and no task is left.
func (r *Runner) loadInTurn(ctx context.Context, now schedule.Situation, job plan.Job, small []*record.Table, steps *duty.Steps) error {
	t := &turns{Runner: r, now: now, job: job, tables: r.term.TablesOf(now, job), steps: steps, unmade: map[string]bool{}}
	for _, table := range small {
		t.unmade[table.Name] = true
	}
	t.made(nil)
	group, ctx := errgroup.WithContext(ctx)
	loading, stop := context.WithCancel(ctx)
	group.Go(func() error {
		batches := slices.Collect(slices.Chunk(small, max(leastBatchTables, (len(small)+mostBatches-1)/mostBatches)))
		return fanout.Each(ctx, batches, batchesInFlight, func(ctx context.Context, batch []*record.Table) error {
			err := moveGatesOf(ctx, now, job, batch, side.GateWiped)
			if err == nil {
				t.made(batch)
			}
			return err
		})
	})
	group.Go(func() error {
		defer stop()
		return retry.Fixed(duty.Tick/5).Until(ctx, func() (bool, error) {
			err := t.openDue(ctx)
			return err != nil || r.term.Board.Done(job.ID), err
		})
	})
	group.Go(func() error { return t.sweepAhead(ctx, small) })
	// A staged table's closing waits for its notes, which the others' need not.
	for _, staged := range []bool{false, true} {
		open := slices.DeleteFunc(slices.Clone(t.tables), func(table *record.Table) bool { return now.Sides.Placement.Staged[table.Name] > 0 != staged })
		group.Go(func() error {
			return r.every(loading, closingGap, "close the gates of the tables that are loaded", func() error {
				loaded, rest := t.partLoaded(open)
				err := awaitRereads(loading, now, loaded, func() {})
				if err == nil {
					err = moveGatesOf(loading, now, job, loaded, closing...)
				}
				if err == nil {
					open = rest
				}
				return err
			})
		})
	}
	return group.Wait()
}

// every does a chore beside a copy's loads until ctx ends. They do not depend on it, so it fails only with an error that lasts.
func (r *Runner) every(ctx context.Context, gap time.Duration, what string, chore func() error) (lasting error) {
	began := time.Now()
	_ = retry.Fixed(gap).Until(ctx, func() (bool, error) {
		if time.Since(began) < gap { // A job that keeps beginning again must not do it each time.
			return false, nil
		}
		err := chore()
		if _, fault := errors.AsType[*plan.Fault](err); fault || side.Classify(err) != side.Passing {
			lasting = err
		} else {
			r.term.Note(ctx, what, err)
		}
		return lasting != nil, nil
	})
	return lasting
}

func (t *turns) made(tables []*record.Table) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, table := range tables {
		delete(t.unmade, table.Name)
	}
	switch {
	case t.opening:
	case len(t.unmade) > 0:
		t.steps.BeginLong(fmt.Sprintf(awaitingBatches, len(t.unmade)), t.gateTime())
	default:
		t.steps.Delegate()
	}
}

// show puts a step of an opening on show, or ends the opening if it has none.
func (t *turns) show(waiting string, limit time.Duration) {
	t.mu.Lock()
	if t.opening = waiting != ""; t.opening {
		t.steps.BeginLong(waiting, limit)
	}
	t.mu.Unlock()
	t.made(nil)
}

func (t *turns) stillUnmade() map[string]bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return maps.Clone(t.unmade)
}

// openDue lets the tasks of the next tables run, if the workers will soon need them.
func (t *turns) openDue(ctx context.Context) error {
	due := t.term.Board.Due(t.job.ID, t.stillUnmade())
	tables := slices.DeleteFunc(slices.Clone(t.tables), func(table *record.Table) bool { return !due[table.Name] })
	if len(tables) == 0 {
		return nil
	}
	t.show(fmt.Sprintf(awaitingOpening, tables[0].Name), t.gateTime())
	if err := moveGatesOf(ctx, t.now, t.job, tables, side.GateOpen); err != nil {
		return err
	}
	t.show(fmt.Sprintf(awaitingWriters, tables[0].Name), retry.Patience)
	// Whatever replay has passed over, or applied without leaving markers, is then in every chunk.
	low, err := settledHeads(ctx, t.now)
	if err == nil {
		t.term.Board.Admit(t.job.ID, due, low)
		t.show("", 0)
	}
	return err
}

// settledHeads returns a low watermark that is past all that the live side had logged at the call.
func settledHeads(ctx context.Context, now schedule.Situation) (side.Positions, error) {
	if err := now.Direction.Live.Settle(ctx); err != nil {
		return nil, fmt.Errorf("wait for the %s's open transactions: %w", now.State.Live, err)
	}
	return side.Heads(ctx, now.Direction.Live)
}

// partLoaded tells the tables that are wiped and have no task left from the rest.
func (t *turns) partLoaded(tables []*record.Table) (loaded, rest []*record.Table) {
	unmade := t.stillUnmade()
	loads, planned := t.term.Board.Loads(t.job.ID)
	for _, table := range tables {
		if _, loading := loads[table.Name]; planned && !loading && !unmade[table.Name] {
			loaded = append(loaded, table)
		} else {
			rest = append(rest, table)
		}
	}
	return loaded, rest
}

// sweepAhead ends the copy of small tables, so that they are swept while the workers wait for others to be made.
// Once all are made it does nothing: the workers then have enough to do, and replay would read back for the rest of a long copy.
func (t *turns) sweepAhead(ctx context.Context, small []*record.Table) error {
	left := slices.DeleteFunc(slices.Clone(small), func(table *record.Table) bool { return len(t.job.LateEdits[table.Name]) > 0 })
	return retry.Fixed(duty.Tick).Until(ctx, func() (bool, error) {
		if len(t.stillUnmade()) == 0 {
			return true, nil
		}
		loaded, rest := t.partLoaded(left)
		if float64(len(loaded)) < aheadShare*float64(len(small)) {
			return false, nil
		}
		left = rest
		err := t.finish(ctx, loaded)
		return err != nil, err
	})
}

func (t *turns) finish(ctx context.Context, tables []*record.Table) error {
	if err := schema.RequireCopyHolds(ctx, t.now, t.job); err != nil {
		return err
	}
	if err := moveGatesOf(ctx, t.now, t.job, tables, side.GateOpen, side.GateClosed, side.GateClean); err != nil {
		return err
	}
	if err := t.term.Save(ctx); err != nil {
		return err
	}
	return t.term.Decide(ctx, t.now, migration.TablesCopied{ID: t.job.ID, Tables: record.Names(tables)})
}
