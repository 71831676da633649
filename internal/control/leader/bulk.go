package leader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/replay"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	// A job starts with about tasksPerSlot tasks for each slot of the workers,
	// beside one for each small table. Stragglers are split later.
	tasksPerSlot    = 2
	leastTaskBytes  = 16 << 20
	smallTableBytes = 4 << 20
	splitsInFlight  = 8
)

// copy wipes and loads a job's tables, and then queues their sweep.
func (l *Leader) copy(ctx context.Context, now schedule.Situation, job plan.Job) error {
	if !l.board.Planned(job.ID) {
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
		if err := l.planTasks(ctx, now, job); err != nil {
			return err
		}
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
	if !l.board.Planned(job.ID) {
		if job.Damage != nil {
			if err := mend(ctx, now.Sides, job.Damage); err != nil {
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
		if err := l.planTasks(ctx, now, job); err != nil {
			return err
		}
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
	return side.EachShard(ctx, now.Direction.Standby, func(ctx context.Context, shard int) error {
		return tracker.Await(ctx, shard, job.Generation, after)
	})
}

func (l *Leader) awaitTasks(ctx context.Context, job plan.Job) error {
	for !l.board.Done(job.ID) {
		if err := retry.Sleep(ctx, tickInterval/10); err != nil {
			return err
		}
	}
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
	return side.EachShard(ctx, now.Direction.Standby, func(ctx context.Context, shard int) error {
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

func (l *Leader) planTasks(ctx context.Context, now schedule.Situation, job plan.Job) error {
	sizes, tasks, err := l.cutTasks(ctx, now, job)
	if err == nil {
		l.board.Plan(job, sizes, tasks)
	}
	return err
}

// cutTasks cuts a job's tables into ranges, the largest tables first.
func (l *Leader) cutTasks(ctx context.Context, now schedule.Situation, job plan.Job) (map[string]side.Size, []plan.Task, error) {
	estimates, err := now.Sides.Source.Sizes(ctx)
	if err != nil {
		return nil, nil, err
	}
	tables := l.tablesOf(now, job)
	sizes, total := map[string]side.Size{}, int64(0)
	for _, t := range tables {
		sizes[t.Name] = estimates[slices.Index(now.Sides.Tables, t)]
		total += sizes[t.Name].Bytes
	}
	slices.SortStableFunc(tables, func(s, t *record.Table) int { return cmp.Compare(sizes[t.Name].Bytes, sizes[s.Name].Bytes) })
	_, slots := l.board.Workers()
	taskBytes := max(total/int64(max(slots, 1)*tasksPerSlot), leastTaskBytes)

	tasks := make([][]plan.Task, len(tables))
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(splitsInFlight)
	for i, t := range tables {
		group.Go(func() (err error) {
			tasks[i], err = tasksOf(groupCtx, now, job, t, int(sizes[t.Name].Bytes/taskBytes)+1)
			for j := range tasks[i] {
				tasks[i][j].Small = sizes[t.Name].Bytes <= smallTableBytes
			}
			return err
		})
	}
	err = group.Wait()
	return sizes, slices.Concat(tasks...), err
}

// tasksOf cuts one table into about n ranges for each pass that a job makes.
func tasksOf(ctx context.Context, now schedule.Situation, job plan.Job, t *record.Table, n int) (tasks []plan.Task, err error) {
	cut := func(role side.Role, kind plan.TaskKind, n int) error {
		ranges := []side.Range{{}}
		if n > 1 {
			if ranges, err = now.Sides.Side(role).Split(ctx, t, side.Range{}, n); err != nil {
				return fmt.Errorf("split table %q: %w", t.Name, err)
			}
		}
		for _, r := range ranges {
			tasks = append(tasks, plan.Task{Kind: kind, Table: t.Name, Side: role, Range: r})
		}
		return nil
	}
	switch live := now.State.Live; {
	case job.Kind == plan.Copy:
		err = cut(live, plan.CopyRows, n)
	case job.Damage != nil:
		// Only the other side knows a key that the damage removed, and it cannot read the ranges.
		for _, part := range job.Damage.Parts {
			if part.Table == t.Name {
				tasks = append(tasks, plan.Task{Kind: plan.SweepRows, Table: t.Name, Side: job.Damage.Side, Range: part.Range})
			}
		}
		err = cut(job.Damage.Side.Other(), plan.SweepKeys, (n+1)/2)
	case now.Direction.ComparesRanges():
		err = cut(live, plan.SweepRange, n)
	default:
		if err = cut(live, plan.SweepRows, n); err == nil {
			err = cut(live.Other(), plan.SweepKeys, (n+1)/2)
		}
	}
	return tasks, err
}
