package jobs

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

// reset starts some standby shards' watches, and for a Reset their lanes, from
// the present. No worker runs them meanwhile.
func (r *Runner) reset(ctx context.Context, now schedule.Situation, job plan.Job, steps *duty.Steps) error {
	d := now.Direction
	if job.Kind == plan.Reset { // it is about to overwrite the evidence
		if err := r.warden.RequireBookmark(ctx, now); err != nil {
			return err
		}
	}
	if job.Shards == nil {
		err := r.warden.Reopen(ctx, now, func() error { return r.editAgain(ctx, now, standing.Recorded(now.State, now.State.Live), steps) })
		if err == nil {
			err = r.drift.Forget(ctx)
		}
		if err != nil {
			return err
		}
	}
	if now.State.Live == side.Source {
		// The target is about to be copied again, so what it held while live no longer matters.
		if err := r.warden.ForgetTargets(ctx, now); err != nil {
			return err
		}
	}
	start, err := duty.Heads(ctx, d.Live)
	if err != nil {
		return err
	}
	err = duty.EachShard(ctx, d.Standby, func(ctx context.Context, shard int) error {
		if !job.HasShard(shard) {
			return nil
		}
		return r.resetShard(ctx, now, job, shard, start, steps)
	})
	if err != nil || job.Kind != plan.Reset || now.State.Live != side.Source {
		return err
	}
	return requirePlannedColumns(ctx, now)
}

// requirePlannedColumns fails until the plan has followed the source's new columns. What was written
// to them before the lanes' start is in no change that replay will see, so the copy has to bring it.
func requirePlannedColumns(ctx context.Context, now schedule.Situation) error {
	if len(now.Sides.Tables) == 0 { // Describe would take that for all
		return nil
	}
	tables, _, err := now.Sides.Source.As.Catalog.Describe(ctx, record.Names(now.Sides.Tables))
	for _, t := range tables {
		planned := now.Sides.Table(t.Name)
		if planned == nil || now.State.Tables[t.Name].Halt != nil {
			continue
		}
		for _, column := range t.Columns {
			if !slices.ContainsFunc(planned.Columns, func(c record.Column) bool { return c.Name == column.Name }) {
				return fmt.Errorf("the plan has yet to follow column %q of table %q", column.Name, t.Name)
			}
		}
	}
	return err
}

func (r *Runner) resetShard(ctx context.Context, now schedule.Situation, job plan.Job, shard int, start side.Positions, steps *duty.Steps) error {
	standby := now.Direction.Standby
	if err := r.warden.Readmit(ctx, now, shard); err != nil {
		return err
	}
	watchFrom, err := standby.Head(ctx, shard)
	if err == nil {
		err = r.foreign.CatchUp(ctx, now, shard, watchFrom)
	}
	if err != nil {
		return err
	}
	var cursors side.Cursors
	if job.Kind == plan.Reset {
		if err := noteUnreadDeletions(ctx, now, job, shard, start, steps); err != nil {
			return err
		}
		wanted := now.Direction.StartCursors(shard, job.Generation, start)
		if err := standby.SetCursors(ctx, shard, wanted); err != nil {
			return err
		}
		// An earlier try may have set them already.
		if cursors, err = standby.Cursors(ctx, shard); err != nil {
			return err
		}
		for lane := range wanted {
			if cursors[lane].Generation < job.Generation {
				return errors.New("the closed side did not keep replay's positions")
			}
			if err := r.haltIfBehind(ctx, cursors[lane].Generation); err != nil {
				return err
			}
		}
	}
	r.term.Board.Restart(job.ID, shard, watchFrom, cursors)
	return nil
}

// haltIfBehind halts the migration, and fails, if a cursor has a generation that the record has yet to reach.
// The record has then been put back to a backup, and no lane would take its orders, nor any gate its jobs.
func (r *Runner) haltIfBehind(ctx context.Context, met uint64) error {
	if met <= r.term.Latest().Generation {
		return nil
	}
	state, err := r.term.Refresh(ctx)
	if err != nil || met <= state.Generation {
		return err
	}
	halt := plan.Halt{Cause: plan.RecordBehind, Side: state.Live}
	_, err = r.term.Apply(ctx, migration.Halted{Halt: halt, Generation: state.Generation})
	return errors.Join(errors.New(halt.String()), err)
}
