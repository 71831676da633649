package leader

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/control/cut"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/replay"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

// copy wipes and loads a job's tables, and then queues their sweep.
func (l *Leader) copy(ctx context.Context, now schedule.Situation, job plan.Job) error {
	err := l.planTasks(ctx, now, job, func(ctx context.Context) error {
		// The wipe must follow the last write that a lane made under older orders.
		if err := awaitLanes(ctx, now, job); err != nil {
			return err
		}
		if err := l.moveGates(ctx, now, job, side.GateWiped, side.GateOpen); err != nil {
			return err
		}
		// Whatever replay applied without leaving markers is then in every chunk.
		if err := now.Direction.Live.Settle(ctx); err != nil {
			return fmt.Errorf("wait for the source's open transactions: %w", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := l.awaitTasks(ctx, job); err != nil {
		return err
	}
	if err := l.moveGates(ctx, now, job, side.GateClosed, side.GateClean); err != nil {
		return err
	}
	return l.complete(ctx, now, job, &plan.Job{Kind: plan.Sweep, Tables: job.Tables})
}

// sweep compares a job's tables, and ends once its suspects have their verdicts.
func (l *Leader) sweep(ctx context.Context, now schedule.Situation, job plan.Job) error {
	err := l.planTasks(ctx, now, job, func(ctx context.Context) error {
		if job.Damage != nil {
			if err := mend(ctx, now, job.Damage); err != nil {
				return err
			}
		}
		// From then on the lanes read back every change to these tables.
		if err := awaitLanes(ctx, now, job); err != nil {
			return err
		}
		if err := now.Direction.Live.Settle(ctx); err != nil {
			return fmt.Errorf("wait for the live side's open transactions: %w", err)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := l.awaitTasks(ctx, job); err != nil {
		return err
	}
	if err := l.awaitVerdicts(ctx); err != nil {
		return err
	}
	l.board.Prove(job.ID)
	return l.complete(ctx, now, job, nil)
}

// awaitLanes waits until every lane runs under the job's generation and has passed job.After.
func awaitLanes(ctx context.Context, now schedule.Situation, job plan.Job) error {
	after := side.Positions{}
	for stream := range now.Direction.Live.Layout().Shards {
		after[stream] = job.After[stream]
	}
	tracker := replay.NewTracker(now.Direction)
	return eachShardPatiently(ctx, now.Direction.Standby, func(ctx context.Context, shard int) error {
		return tracker.Await(ctx, shard, job.Generation, after)
	})
}

func (l *Leader) awaitTasks(ctx context.Context, job plan.Job) error {
	for !l.board.Done(job.ID) {
		if err := retry.Sleep(ctx, tickInterval/10); err != nil {
			return err
		}
	}
	slog.Info("a job's tasks are done", "job", job.ID, "kind", job.Kind)
	return nil
}

// tablesOf returns the tables of a job that are not halted.
func (l *Leader) tablesOf(now schedule.Situation, job plan.Job) []*record.Table {
	state := l.term.Latest()
	return slices.DeleteFunc(slices.Clone(now.Sides.Tables), func(t *record.Table) bool {
		return job.Tables != nil && !slices.Contains(job.Tables, t.Name) || state.Tables[t.Name].Halt != ""
	})
}

func (l *Leader) moveGates(ctx context.Context, now schedule.Situation, job plan.Job, steps ...side.GateStep) error {
	loader, ok := now.Direction.Standby.(side.Loader)
	if !ok {
		return errors.New("the standby takes no copy")
	}
	tables := l.tablesOf(now, job)
	return eachShardPatiently(ctx, now.Direction.Standby, func(ctx context.Context, shard int) error {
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

func (l *Leader) cutTasks(ctx context.Context, now schedule.Situation, job plan.Job) (map[string]side.Size, []plan.Task, error) {
	_, slots := l.board.Workers()
	return cut.Tasks(ctx, now, job, l.tablesOf(now, job), slots)
}

// planTasks queues a job's tasks once prepare has made way for them. They are
// cut meanwhile, since every worker is waiting.
func (l *Leader) planTasks(ctx context.Context, now schedule.Situation, job plan.Job, prepare func(context.Context) error) error {
	if l.board.Planned(job.ID) {
		return nil
	}
	var sizes map[string]side.Size
	var tasks []plan.Task
	var cutErr error
	var cutting sync.WaitGroup
	defer cutting.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cutting.Go(func() { sizes, tasks, cutErr = l.cutTasks(ctx, now, job) })
	if err := prepare(ctx); err != nil {
		return err
	}
	if cutting.Wait(); cutErr == nil {
		l.board.Plan(job, sizes, tasks)
		slog.Info("a job's tasks are queued", "job", job.ID, "kind", job.Kind, "tasks", len(tasks))
	}
	return cutErr
}
