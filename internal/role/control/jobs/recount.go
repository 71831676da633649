package jobs

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	awaitingRecount = "it reads the numbers in a table that was made on the source, for its sequences, and goes on by itself"
	recountedBytes  = 1 << 20
)

// recount ends a sweep that has brought tables over to the source. See side.Noter.
func (r *Runner) recount(ctx context.Context, now schedule.Situation, job plan.Job, steps *duty.Steps) error {
	if now.Direction.Standby.As.Noter == nil || !job.Repair {
		return nil
	}
	for _, t := range r.term.TablesOf(now, job) {
		if err := recountTable(ctx, now.Direction.Standby, t, r.pace(steps, awaitingRecount)); err != nil {
			return fmt.Errorf("read the numbers in table %q: %w", t.Name, err)
		}
	}
	return nil
}

func recountTable(ctx context.Context, source side.Side, t *record.Table, pace drift.Pace) error {
	uncounted, err := source.As.Noter.Uncounted(ctx, t)
	for chunk := (side.Chunk{}); uncounted && !chunk.Last && err == nil; {
		var failure error
		err = pace(ctx, recountedBytes, func(pieceBytes int) (read int64) {
			chunk, failure = source.Scan(ctx, side.ScanRequest{Table: t, Range: chunk.Rest, MaxBytes: pieceBytes, Sample: true})
			for _, entry := range chunk.Entries {
				read += int64(len(entry.Row))
			}
			return read
		})
		if err = cmp.Or(err, failure); err == nil {
			err = source.As.Noter.Recount(ctx, t, chunk)
		}
	}
	return err
}

// countGivenNumbers passes on the operator's numbers, and returns the sequences that a lost log would leave in doubt.
func countGivenNumbers(ctx context.Context, source side.Noter, numbers plan.Numbers) ([]side.Sequence, error) {
	if len(numbers.Highest) > 0 {
		if err := source.CountThrough(ctx, numbers.Highest); err != nil {
			return nil, fmt.Errorf("note the highest numbers: %w", err)
		}
	}
	return source.Sequences(ctx)
}
