package jobs

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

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
