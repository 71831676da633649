package jobs

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const awaitingSparing = "it compares the two sides, to keep the rows that it would overwrite, and goes on by itself; a recopy with --accept-loss does without that"

// pace holds a job's own reading to the throttle and the pause.
func (r *Runner) pace(steps *duty.Steps, waiting string) drift.Pace {
	return func(ctx context.Context, maxBytes int, step func(int) int64) error {
		steps.BeginLong(waiting, r.gateTime())
		if err := retry.Fixed(duty.Tick).Until(ctx, func() (bool, error) { return !r.term.Latest().Paused, nil }); err != nil {
			return err
		}
		return r.governor.PaceTask(ctx, maxBytes, step)
	}
}

// comparisonID names a comparison that can go on after a revision of the plan, which starts its job again.
type comparisonID struct {
	migration string
	job       uint64
	table     string
	order     record.KeyOrder
}

// spare keeps the standby's rows that differ from the live side's, before a job overwrites them.
func (r *Runner) spare(ctx context.Context, now schedule.Situation, job plan.Job, steps *duty.Steps) error {
	for _, t := range r.term.TablesOf(now, job) {
		scrutiny := job.Spare[t.Name]
		if len(job.LateEdits[t.Name]) > 0 {
			scrutiny = min(scrutiny, plan.KeyScrutiny)
		}
		if scrutiny == plan.NoScrutiny {
			continue
		}
		mark, _ := r.compared.LoadOrStore(comparisonID{now.State.Migration, job.ID, t.Name, t.KeyOrder}, new(drift.Bookmark))
		if err := r.drift.KeepDiffering(ctx, now, t, scrutiny, r.pace(steps, awaitingSparing), mark.(*drift.Bookmark)); errors.Is(err, drift.ErrNoRoom) {
			return fmt.Errorf("keep the rows of table %[1]q that differ: %[2]w, or give up the rest with `tidemark recopy %[1]s --accept-loss %[1]s`", t.Name, err)
		} else if err != nil {
			return fmt.Errorf("compare table %q before it is overwritten: %w", t.Name, err)
		}
	}
	return nil
}
