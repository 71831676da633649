package jobs

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// A marker lasts for up to two rounds, and each round costs replay a barrier.
	roundGap = 10 * time.Second
	// A round lasts until its table has loaded a chunk, so that a slow copy is never refused all its work, or else for longestRound.
	longestRound = 10 * time.Minute
)

// inRounds runs a copy's loads, and meanwhile has the target drop the markers that they no longer need: see side.Pruner.
func (r *Runner) inRounds(ctx context.Context, now schedule.Situation, job plan.Job, load func(context.Context) error) error {
	if now.Direction.Standby.As.Arranger == nil {
		return load(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	loading, stop := context.WithCancel(ctx)
	group.Go(func() error {
		defer stop()
		return load(ctx)
	})
	group.Go(func() error {
		starts := map[string]roundStart{}
		return r.every(loading, roundGap, "remove the markers of deleted rows", func() error { return r.nextRound(loading, now, job, starts) })
	})
	return group.Wait()
}

// roundStart is when a table's round began, and how many rows it had loaded by then.
type roundStart struct {
	at   time.Time
	rows int64
}

func (r *Runner) nextRound(ctx context.Context, now schedule.Situation, job plan.Job, starts map[string]roundStart) error {
	pruner, tables := now.Direction.Standby.As.Arranger, r.term.TablesOf(now, job)
	stored, err := pruner.Rounds(ctx, tables, job.ID)
	if err != nil {
		return plan.Blame(err, false, 0)
	}
	loads, _ := r.term.Board.Loads(job.ID)
	held, rounds, numbers := r.term.Latest().Held(), map[*record.Table]uint64{}, map[string]uint64{}
	for _, t := range tables {
		round, open := stored[t.Name]
		load, loading := loads[t.Name]
		start := starts[t.Name]
		switch {
		case !open || load.Held:
			continue
		case loading && load.Round < round.Number: // Its start was cut off, or the board was saved before it.
		case round.Marked && (!loading || held || load.Rows != start.rows || time.Since(start.at) > longestRound):
			round.Number++
		default:
			continue
		}
		rounds[t], numbers[t.Name] = round.Number, round.Number
	}
	if len(rounds) == 0 {
		return nil
	}
	if err := pruner.BeginRounds(ctx, rounds, job.ID); err != nil {
		return plan.Blame(err, false, 0)
	}
	low, err := settledHeads(ctx, now)
	if err != nil {
		return err
	}
	r.term.Board.BeginRounds(job.ID, numbers, low)
	loads, _ = r.term.Board.Loads(job.ID)
	for name := range numbers {
		starts[name] = roundStart{time.Now(), loads[name].Rows}
	}
	return nil
}
