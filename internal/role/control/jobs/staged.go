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

// A count of the notes reads them all. So the next comes countRest times as long afterwards as it took, and at least leastCountGap.
const countRest, leastCountGap = 20, time.Second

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
	group.Go(func() error {
		for gap := leastCountGap; retry.Sleep(bounding, gap) == nil; {
			began := time.Now()
			// The loads report an outage.
			if err := stager.BoundNotes(bounding, r.term.TablesOf(now, job)); err != nil && side.Classify(err) != side.Passing {
				return plan.Blame(err, false, 0)
			} else if err == nil {
				gap = max(countRest*time.Since(began), leastCountGap)
			}
		}
		return nil
	})
	return group.Wait()
}
