package jobs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/cut"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/integrity"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/schema"
)

// What the operator is told of a step that lasts.
const (
	awaitingReplay       = "it waits for replay to catch up; see the other blockers"
	awaitingWipe         = "it waits for the target to empty its collections; it goes on by itself if the target is up, with all its members"
	awaitingTransactions = "it waits for the transactions that were open on the live side when it began; commit or end them, and it goes on by itself"
	awaitingRanges       = "it waits for the databases to measure the tables; see that both are up, and it goes on by itself"
	awaitingCatalog      = "every row is copied, and it waits for the source to describe the tables; see that it is up, and it goes on by itself"
	awaitingClose        = "every row is copied, and it waits for the target to shut out late loads and remove the markers of deleted rows; it goes on by itself if the target is up, with all its members"
	awaitingIndexes      = "every row is copied, and it waits for the target to build the indexes; it goes on by itself if the target is up, with all its members"
	awaitingVerdicts     = "it waits for the keys that may differ to be checked; see the other blockers"
)

// gateTime is how long a wipe or an index build may take. It shows no progress,
// and one that is cut off may have to start over.
func (r *Runner) gateTime() time.Duration {
	const least, leastBytesPerSecond = 10 * time.Minute, 1 << 20
	return least + time.Duration(r.term.Board.Size().Bytes/leastBytesPerSecond)*time.Second
}

// copy wipes and loads a job's tables.
func (r *Runner) copy(ctx context.Context, now schedule.Situation, job plan.Job, steps *duty.Steps) error {
	first, later := r.wipingOrder(now, job)
	err := r.planTasks(ctx, now, job, func(ctx context.Context) error {
		if job.ID > firstCopy {
			if err := r.auditKeys(ctx, now, job, steps); err != nil {
				return err
			}
		}
		// The wipe must follow the last write that a lane made under older orders.
		steps.Begin(awaitingReplay)
		if err := awaitLanes(ctx, now, job); err != nil {
			return err
		}
		if err := r.spare(ctx, now, job, steps); err != nil {
			return err
		}
		steps.BeginLong(awaitingWipe, r.gateTime())
		if err := moveGatesOf(ctx, now, job, first, side.GateWiped); err != nil {
			return err
		}
		// At their turns this would take seconds, behind the small tables' collections.
		if staged := stagedAmong(now, first); len(staged) > 0 {
			if err := now.Direction.Standby.As.Arranger.Stage(ctx, staged, job.ID); err != nil {
				return plan.Blame(err, false, 0)
			}
		}
		steps.Begin(awaitingRanges)
		return r.term.Decide(ctx, now, migration.CopyWiped{ID: job.ID})
	})
	if err == nil {
		err = r.term.NoteWipes(ctx)
	}
	if err == nil {
		err = r.inRounds(ctx, now, job, func(ctx context.Context) error { return r.load(ctx, now, job, later, steps) })
	}
	if err == nil && len(job.LateEdits) > 0 { // The indexes are on the new fields, so they come after.
		err = r.edit(ctx, now, job, steps)
	}
	if err != nil {
		return err
	}
	steps.BeginLong(awaitingIndexes, r.gateTime())
	return r.moveGates(ctx, now, job, side.GateClean)
}

// load ends with the gates of a copy closed.
func (r *Runner) load(ctx context.Context, now schedule.Situation, job plan.Job, unwiped []*record.Table, steps *duty.Steps) error {
	err := r.whileLanding(ctx, now, job, func(ctx context.Context) error { return r.loadInTurn(ctx, now, job, unwiped, steps) })
	if err != nil {
		return err
	}
	steps.Begin(awaitingCatalog)
	if err := schema.RequireCopyHolds(ctx, now, job); err != nil {
		return err
	}
	steps.BeginLong(awaitingLanding, r.gateTime())
	if err := awaitRereads(ctx, now, r.term.TablesOf(now, job), steps.Delegate); err != nil {
		return err
	}
	steps.BeginLong(awaitingClose, r.gateTime())
	return r.moveGates(ctx, now, job, closing...)
}

// sweep compares a job's tables, and ends once its suspects have their verdicts.
func (r *Runner) sweep(ctx context.Context, now schedule.Situation, job plan.Job, steps *duty.Steps) error {
	if job.Repair && job.Damage == nil && now.State.Live == side.Source {
		if err := r.awaitSettled(ctx, now, job, steps); err != nil {
			return err
		}
	} else if job.AfterCopy {
		if err := r.awaitMends(ctx, job, steps); err != nil {
			return err
		}
	}
	err := r.planTasks(ctx, now, job, func(ctx context.Context) error {
		if job.Damage != nil {
			if err := integrity.Mend(ctx, now, job.Damage); err != nil {
				return err
			}
		}
		if job.Repair {
			if err := r.auditKeys(ctx, now, job, steps); err != nil {
				return err
			}
		}
		// From then on the lanes read back every change to these tables.
		steps.Begin(awaitingReplay)
		if err := awaitLanes(ctx, now, job); err != nil {
			return err
		}
		if err := r.spare(ctx, now, job, steps); err != nil {
			return err
		}
		return settle(ctx, now, steps)
	})
	if err != nil {
		return err
	}
	steps.Delegate()
	if err := r.awaitTasks(ctx, job); err != nil {
		return err
	}
	steps.Begin(awaitingVerdicts)
	if err := r.drift.AwaitVerdicts(ctx); err != nil {
		return err
	}
	r.term.Board.Prove(job.ID)
	return nil
}

// awaitSettled waits for the copies and edits of a job's tables. They would drop its tasks, and the sweep after a copy mends nothing.
func (r *Runner) awaitSettled(ctx context.Context, now schedule.Situation, job plan.Job, steps *duty.Steps) error {
	steps.Delegate()
	return retry.Until(ctx, func() (bool, error) {
		return !slices.ContainsFunc(record.Names(r.term.TablesOf(now, job)), r.term.Latest().Unsettled()), nil
	})
}

// awaitMends waits for the earlier sweeps that mend, whose rows a job would otherwise report as drift.
func (r *Runner) awaitMends(ctx context.Context, job plan.Job, steps *duty.Steps) error {
	steps.Delegate()
	return retry.Until(ctx, func() (bool, error) {
		return !slices.ContainsFunc(r.term.Latest().Jobs, func(j plan.Job) bool { return j.ID < job.ID && j.Repair && j.Damage == nil }), nil
	})
}

// settle waits until all that the live side has logged is visible. It is the last step before the tasks.
func settle(ctx context.Context, now schedule.Situation, steps *duty.Steps) error {
	steps.Begin(awaitingTransactions)
	if err := now.Direction.Live.Settle(ctx); err != nil {
		return fmt.Errorf("wait for the %s's open transactions: %w", now.State.Live, err)
	}
	steps.Begin(awaitingRanges)
	return nil
}

// awaitLanes waits until every lane runs under the job's generation and has passed job.After.
func awaitLanes(ctx context.Context, now schedule.Situation, job plan.Job) error {
	after := side.Positions{}
	for stream := range now.Direction.Live.Layout().Shards {
		after[stream] = job.After[stream]
	}
	tracker := replay.NewTracker(now.Direction)
	return duty.EachShard(ctx, now.Direction.Standby, func(ctx context.Context, shard int) error {
		return tracker.Await(ctx, shard, job.Generation, after)
	})
}

func (r *Runner) awaitTasks(ctx context.Context, job plan.Job) error {
	if err := retry.Fixed(duty.Tick/10).Until(ctx, func() (bool, error) { return r.term.Board.Done(job.ID), nil }); err != nil {
		return err
	}
	slog.Info("a job's tasks are done", "job", job.ID, "kind", job.Kind)
	return nil
}

func (r *Runner) moveGates(ctx context.Context, now schedule.Situation, job plan.Job, steps ...side.GateStep) error {
	return moveGatesOf(ctx, now, job, r.term.TablesOf(now, job), steps...)
}

func moveGatesOf(ctx context.Context, now schedule.Situation, job plan.Job, tables []*record.Table, steps ...side.GateStep) error {
	loader := now.Direction.Standby.As.Loader
	if loader == nil {
		return errors.New("the closed side takes no copy")
	} else if len(tables) == 0 {
		return nil
	}
	return duty.EachShard(ctx, now.Direction.Standby, func(ctx context.Context, shard int) error {
		if !job.HasShard(shard) {
			return nil
		}
		for _, step := range steps {
			if err := loader.MoveGates(ctx, shard, tables, side.Gate{Generation: job.ID, Step: step}); err != nil {
				return plan.Blame(err, false, shard)
			}
		}
		return nil
	})
}

// planTasks queues a job's tasks once prepare has made way for them. They are
// cut meanwhile, since every worker is waiting. A copy's are held until their table's turn.
func (r *Runner) planTasks(ctx context.Context, now schedule.Situation, job plan.Job, prepare func(context.Context) error) error {
	if r.term.Board.Planned(job.ID) {
		return nil
	}
	var sizes map[string]side.Size
	var tasks []plan.Task
	var cutErr error
	var cutting sync.WaitGroup
	defer cutting.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cutting.Go(func() { sizes, tasks, cutErr = r.term.Cut(ctx, now, job) })
	if err := prepare(ctx); err != nil {
		return err
	}
	if cutting.Wait(); job.Kind == plan.Copy {
		for i := range tasks {
			tasks[i].Held = true
		}
	} else if cutErr == nil {
		cutErr = cut.SetLow(ctx, now.Sides.Source, tasks)
	}
	if cutErr == nil {
		r.term.Board.Plan(job, sizes, tasks)
		slog.Info("a job's tasks are queued", "job", job.ID, "kind", job.Kind, "tasks", len(tasks))
	}
	return cutErr
}
