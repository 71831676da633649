package jobs

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// trail ends a copy table by table. Those that are loaded are swept while their indexes are built, and while the rest are copied.
func (r *Runner) trail(ctx context.Context, now schedule.Situation, job plan.Job, steps *duty.Steps) error {
	group, ctx := errgroup.WithContext(ctx)
	closed, clean := gate(job, side.GateClosed), gate(job, side.GateClean)
	unmarked := clean
	unmarked.Indexless = true
	group.Go(func() error {
		for pending := r.term.TablesOf(now, job); len(pending) > 0; {
			steps.Delegate()
			var tables []*record.Table
			err := retry.Fixed(duty.Tick/10).Until(ctx, func() (bool, error) {
				tables, pending = r.term.Board.Loaded(job.ID, pending)
				return len(tables) > 0 || len(pending) == 0, nil
			})
			if err != nil {
				return err
			}
			steps.BeginLong(awaitingIndexes, r.gateTime())
			if err := moveGates(ctx, now, job, tables, closed, unmarked); err != nil {
				return err
			}
			if err := r.term.Decide(ctx, now, migration.TablesLoaded{ID: job.ID, Tables: record.Names(tables), Last: len(pending) == 0}); err != nil {
				return err
			}
			group.Go(func() error {
				if err := r.awaitMends(ctx, tables); err != nil {
					return err
				}
				return moveGates(ctx, now, job, tables, clean)
			})
		}
		return nil
	})
	return group.Wait()
}

// awaitMends waits for the sweeps that convert some tables' values. The old ones may break a new unique index.
func (r *Runner) awaitMends(ctx context.Context, tables []*record.Table) error {
	return retry.Until(ctx, func() (bool, error) {
		state := r.term.Latest()
		return !slices.ContainsFunc(state.Jobs, func(j plan.Job) bool {
			return j.Repair && slices.ContainsFunc(tables, func(t *record.Table) bool { return state.Covers(j, t.Name) })
		}), nil
	})
}

// awaitTrailed waits for the copy that a sweep trails. The suspects of its other tables get no verdict until then.
// One that mends goes on, since the copy may be waiting for it.
func (r *Runner) awaitTrailed(ctx context.Context, job plan.Job) error {
	return retry.Until(ctx, func() (bool, error) {
		return job.Repair || !slices.ContainsFunc(r.term.Latest().Jobs, func(j plan.Job) bool { return j.ID < job.ID && len(j.Loaded) > 0 }), nil
	})
}
