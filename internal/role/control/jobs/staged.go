package jobs

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// A count of the notes reads them all. So the next comes countRest times as long afterwards as it took, and at least countGap.
const countRest, countGap = 20, time.Second

// whileBounding keeps the notes of a copy's staged tables within their bounds until await returns.
func (r *Runner) whileBounding(ctx context.Context, now schedule.Situation, job plan.Job, await func(context.Context) error) error {
	stager := now.Direction.Standby.As.Arranger
	if stager == nil || len(now.Sides.Placement.Staged) == 0 {
		return await(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	bounding, stop := context.WithCancel(ctx)
	group.Go(func() error {
		defer stop()
		return await(ctx)
	})
	group.Go(func() (halt error) {
		due := time.Now().Add(countGap)
		_ = retry.Fixed(countGap).Until(bounding, func() (bool, error) {
			began := time.Now()
			if began.Before(due) {
				return false, nil
			}
			if err := stager.BoundNotes(bounding, r.term.TablesOf(now, job)); err == nil {
				due = began.Add(countRest * time.Since(began))
			} else if side.Classify(err) != side.Passing { // the loads report an outage
				halt = plan.Blame(err, false, 0)
			}
			return halt != nil, nil
		})
		return halt
	})
	return group.Wait()
}
