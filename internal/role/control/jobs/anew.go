package jobs

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const awaitingDeletions = "it searches the log that replay had yet to read for deletions from tables with excluded columns, and goes on by itself"

// noteUnreadDeletions comes before a reset moves a shard's cursors to start. It gives up what the log no longer has.
func noteUnreadDeletions(ctx context.Context, now schedule.Situation, shard int, start side.Positions, steps *duty.Steps) error {
	if now.Direction.Standby.As.DeletionNoter == nil || !slices.ContainsFunc(now.Sides.Tables, (*record.Table).Excludes) {
		return nil
	}
	cursors, err := now.Direction.Standby.Cursors(ctx, shard)
	if err != nil {
		return err
	}
	for stream, head := range start {
		after := head
		for _, lane := range now.Direction.LanesOn(stream, shard) {
			cursor, ok := cursors[lane]
			if !ok { // the source has gone back to before the cutover
				cursor.Position = now.State.Origin.Positions[stream]
			}
			after = side.Earlier(after, cursor.Position)
		}
		err := noteDeletions(ctx, now, side.LogRequest{Stream: stream, After: after}, head, steps)
		if _, unreadable := errors.AsType[*plan.Fault](plan.Blame(err, true, stream)); unreadable {
			slog.Warn("a part of the log could not be searched for deletions", "stream", stream, "after", after, "error", err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

func noteDeletions(ctx context.Context, now schedule.Situation, request side.LogRequest, through side.Position, steps *duty.Steps) error {
	log, err := now.Direction.Live.OpenLog(ctx, request)
	if err != nil {
		return err
	}
	defer log.Close()
	for batch := (side.LogBatch{Through: request.After}); batch.Through.Before(through); {
		steps.Begin(awaitingDeletions)
		if batch, err = log.Next(ctx); err != nil {
			return err
		}
		deletions := slices.DeleteFunc(batch.Changes, func(c side.Change) bool { return c.Kind != side.Delete || !c.Table.Excludes() })
		if len(deletions) == 0 {
			continue
		}
		if err := now.Direction.Standby.As.DeletionNoter.NoteDeletions(ctx, now.State.Epoch, deletions); err != nil {
			return fmt.Errorf("note the deletions: %s", err.Error()) // it is not the live side's failure
		}
	}
	return nil
}

// writeAnew ends a sweep that has brought tables over. It has the lanes write as new rows the keys whose deletion they had passed over.
func (r *Runner) writeAnew(ctx context.Context, now schedule.Situation, job plan.Job) error {
	noter := now.Direction.Standby.As.DeletionNoter
	for _, t := range r.term.TablesOf(now, job) {
		if noter == nil || !job.Repair || !t.Excludes() {
			continue
		}
		err := noter.TakeDeletions(ctx, now.State.Epoch, t, func(keys []record.Key) error {
			accusation := api.Accusation{Migration: now.State.Migration, Patient: true}
			for _, key := range keys {
				accusation.Suspects = append(accusation.Suspects, plan.Suspect{Table: t.Name, Key: key, Repair: true, Anew: true})
			}
			if _, err := r.drift.Accuse(ctx, accusation); err != nil {
				return err
			}
			return r.drift.AwaitVerdicts(ctx)
		})
		if err != nil {
			return fmt.Errorf("clear the excluded columns of the deleted rows of table %q: %w", t.Name, err)
		}
	}
	return nil
}
