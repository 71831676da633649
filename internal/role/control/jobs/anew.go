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
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const awaitingDeletions = "it searches the log that replay had yet to read for deletions, and goes on by itself"

// presumedBytes is how much of a table is read for one call that notes its keys.
const presumedBytes = 1 << 20

// noteUnreadDeletions comes before a reset moves a shard's cursors to start. For what the log no longer has, it needs the job's numbers and choice.
func noteUnreadDeletions(ctx context.Context, now schedule.Situation, job plan.Job, shard int, start side.Positions, steps *duty.Steps) error {
	if now.Direction.Standby.As.Noter == nil {
		return nil
	}
	cursors, err := now.Direction.Standby.Cursors(ctx, shard)
	if err != nil {
		return err
	}
	sequences, err := countGivenNumbers(ctx, now.Direction.Standby.As.Noter, job.Numbers)
	if err != nil {
		return err
	}
	for stream, head := range start {
		after := head
		for _, lane := range now.Direction.LanesOn(stream, shard) {
			// A source that has gone back to before the cutover has an older cursor, or none. What was deleted before then was not the application's.
			after = side.Earlier(after, side.Later(cursors[lane].Position, now.State.Origin.Positions[stream]))
		}
		unread := duty.Stretch{LogRequest: side.LogRequest{Stream: stream, After: after}, Through: head}
		// A log ends at some of its entries, such as a new shard's, and goes on if it is opened from there.
		err := unread.WhileMoving(func() error { return noteDeletions(ctx, now, &unread, steps) })
		if err == nil && (job.Numbers.Require(sequences) != nil || slices.ContainsFunc(now.Sides.Tables, (*record.Table).Excludes)) {
			err = requireWhole(ctx, now.Direction.Live, stream, after)
		}
		if _, unreadable := errors.AsType[*plan.Fault](plan.Blame(err, true, stream)); unreadable {
			slog.Warn("a part of the log could not be searched for deletions", "stream", stream, "after", unread.After, "error", err)
			if err = job.Numbers.Require(sequences); err == nil {
				err = presumeDeletions(ctx, now, job.Excluded, steps)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// requireWhole opens a log as replay does, which also shows one that has been begun anew since a position.
func requireWhole(ctx context.Context, live side.Side, stream int, after side.Position) error {
	log, err := live.OpenLog(ctx, side.LogRequest{Stream: stream, After: after, Farthest: func(context.Context) (side.Position, error) { return after, nil }})
	if err == nil {
		log.Close()
	}
	return err
}

// presumeDeletions notes as deleted every row whose document may be new, in the tables whose excluded columns are to be reset.
func presumeDeletions(ctx context.Context, now schedule.Situation, choice plan.ExcludedChoice, steps *duty.Steps) error {
	if err := choice.Require(now.Sides.Tables); err != nil {
		return err
	}
	source := now.Direction.Standby
	for _, t := range now.Sides.Tables {
		searched := slices.Contains(choice.Reset, t.Name) || slices.Contains(choice.Keep, t.Name) && !slices.Contains(choice.AcceptLoss, t.Name)
		for chunk := (side.Chunk{}); !chunk.Last && searched; {
			steps.Begin(awaitingDeletions)
			var err error
			if chunk, err = source.Scan(ctx, side.ScanRequest{Table: t, Range: chunk.Rest, MaxBytes: presumedBytes, KeysOnly: true, Sample: true}); err != nil {
				return err
			}
			keys := make([]record.Key, len(chunk.Entries))
			for i, entry := range chunk.Entries {
				keys[i] = entry.Key
			}
			if keys, err = choice.Resets(ctx, now.Direction.Live, t, keys); err != nil {
				return err
			}
			deletions := make([]side.Change, len(keys))
			for i, key := range keys {
				deletions[i] = side.Change{Kind: side.Delete, Table: t, Key: key}
			}
			if err := source.As.Noter.NoteDeletions(ctx, now.State.Epoch, deletions); err != nil {
				return err
			}
		}
	}
	return nil
}

func noteDeletions(ctx context.Context, now schedule.Situation, unread *duty.Stretch, steps *duty.Steps) error {
	return unread.Read(ctx, now.Direction.Live, func(log side.Log) (side.LogBatch, error) {
		steps.Begin(awaitingDeletions)
		batch, err := log.Next(ctx)
		if err != nil {
			return batch, err
		}
		if err := replay.HandOver(ctx, now.Direction, now.State, unread.Stream, batch.Changes); err != nil {
			return batch, fmt.Errorf("note the unread changes: %s", err.Error()) // it is not the live side's failure
		}
		return batch, nil
	})
}

// writeAnew ends a sweep that has brought tables over. It has the lanes write as new rows the keys whose deletion they had passed over.
func (r *Runner) writeAnew(ctx context.Context, now schedule.Situation, job plan.Job) error {
	noter := now.Direction.Standby.As.Noter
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
