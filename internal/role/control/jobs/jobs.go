// Package jobs sees the state's jobs through, step by step: resets, copies and
// sweeps. Each can be repeated from its beginning, as a new leader or a new plan
// needs. The rows themselves are the workers' tasks.
package jobs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/foreign"
	"github.com/tidemark/tidemark/internal/role/control/governor"
	"github.com/tidemark/tidemark/internal/role/control/integrity"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// Runner runs jobs during one term.
type Runner struct {
	term     *duty.Term
	drift    *drift.Keeper
	foreign  *foreign.Record
	guard    *integrity.Guard
	warden   *warden.Warden
	governor *governor.Governor
	// compared has a *drift.Bookmark for each comparisonID.
	compared sync.Map
}

// New returns a term's runner.
func New(term *duty.Term, keeper *drift.Keeper, writes *foreign.Record, guard *integrity.Guard, sides *warden.Warden, budget *governor.Governor) *Runner {
	return &Runner{term: term, drift: keeper, foreign: writes, guard: guard, warden: sides, governor: budget}
}

// Run takes a migration's job from its beginning to its end, unless the state no longer has it.
func (r *Runner) Run(ctx context.Context, migrationID string, job plan.Job, steps *duty.Steps) error {
	now, err := r.term.Situation(ctx)
	if _, wanted := now.State.Job(job.ID); err != nil || !wanted || now.State.Migration != migrationID || now.State.Stage != plan.Running {
		return err
	}
	if now.State.Switch != nil {
		return errors.New("a switch is being finished")
	}
	slog.Info("a job begins", "job", job.ID, "kind", job.Kind)
	switch job.Kind {
	case plan.Reset, plan.Rewatch:
		err = r.reset(ctx, now, job, steps)
	case plan.Copy:
		err = r.copy(ctx, now, job, steps)
	case plan.Edit:
		err = r.edit(ctx, now, job, steps)
	case plan.Sweep:
		if err = plan.Blame(now.Direction.Standby.MarkWrites(ctx), false, 0); err != nil {
			break
		}
		if err = r.sweep(ctx, now, job, steps); err == nil {
			err = errors.Join(r.writeAnew(ctx, now, job), r.recount(ctx, now, job, steps), r.dateMoves(ctx, now, job, steps))
		}
	default:
		err = fmt.Errorf("a later release queued a job of kind %q", job.Kind)
	}
	if err == nil {
		err = r.complete(ctx, now, job)
	}
	if fault, ok := errors.AsType[*plan.Fault](err); ok {
		r.term.Note(ctx, "handle a fault", r.term.Blame(ctx, now, schedule.Fault{Fault: *fault, Generation: r.term.Latest().Generation, Job: job.ID}))
	}
	return err
}

// complete removes a job, once what it did to the board is saved.
func (r *Runner) complete(ctx context.Context, now schedule.Situation, job plan.Job) error {
	r.guard.AskAsJobEnds(ctx, now, job)
	if err := r.term.Save(ctx); err != nil {
		return err
	}
	return r.term.Decide(ctx, now, migration.JobDone{ID: job.ID, Generation: job.Generation})
}
