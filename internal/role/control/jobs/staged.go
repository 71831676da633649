package jobs

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// landingGap is the time between two looks at the staged tables. Those that land at one look share their barriers.
	landingGap = time.Second
	// A count of the notes reads them all, so the next comes countRest times as long afterwards as it took.
	countRest = 20
)

// whileLanding runs a copy's loads. Meanwhile it lands each staged table that is loaded, or has too many notes, so that its keys are read again beside the others' loads.
func (r *Runner) whileLanding(ctx context.Context, now schedule.Situation, job plan.Job, load func(context.Context) error) error {
	stager := now.Direction.Standby.As.Arranger
	staged := slices.DeleteFunc(slices.Clone(r.term.TablesOf(now, job)), func(t *record.Table) bool { return now.Sides.Placement.Staged[t.Name] == 0 })
	if stager == nil || len(staged) == 0 {
		return load(ctx)
	}
	group, ctx := errgroup.WithContext(ctx)
	loading, stop := context.WithCancel(ctx)
	group.Go(func() error {
		defer stop()
		return load(ctx)
	})
	group.Go(func() (halt error) {
		var nextCount time.Time
		// A landing that is under way when the loads end is not cut off.
		_ = retry.Fixed(landingGap).Until(loading, func() (bool, error) {
			loaded := slices.DeleteFunc(slices.Clone(staged), func(t *record.Table) bool { return !r.term.Board.DoneWith(job.ID, map[string]bool{t.Name: true}) })
			err := stager.Land(ctx, loaded)
			if err == nil {
				staged = slices.DeleteFunc(staged, func(t *record.Table) bool { return slices.Contains(loaded, t) })
			}
			if began := time.Now(); err == nil && len(staged) > 0 && began.After(nextCount) {
				if err = stager.BoundNotes(loading, staged); err == nil {
					nextCount = began.Add(countRest * time.Since(began))
				}
			}
			if err != nil && side.Classify(err) != side.Passing { // the loads report an outage
				halt = plan.Blame(err, false, 0)
			}
			return halt != nil || len(staged) == 0, nil
		})
		return halt
	})
	return group.Wait()
}
