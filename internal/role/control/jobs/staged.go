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
	// While the copy waits for the last notes, the rest is lastCountRest times as long, and at least leastCountRest.
	lastCountRest, leastCountRest = 4, 40 * time.Millisecond

	awaitingLanding = "a large table is loaded, and it waits for the target to give the collection its name; it goes on by itself if the target is up, with all its members"
)

// whileLanding runs a copy's loads. Meanwhile it lands each staged table that is loaded, or has too many notes, so that its keys are read again beside the others' loads.
func (r *Runner) whileLanding(ctx context.Context, now schedule.Situation, job plan.Job, load func(context.Context) error) error {
	stager, staged := now.Direction.Standby.As.Arranger, stagedAmong(now, r.term.TablesOf(now, job))
	if len(staged) == 0 {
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

// awaitRereads lands some tables that are loaded, and waits until the lanes have read their noted keys again.
// The throttle decides how long that takes, and the workers tell how it goes.
func awaitRereads(ctx context.Context, now schedule.Situation, tables []*record.Table, landed func()) error {
	stager, staged := now.Direction.Standby.As.Arranger, stagedAmong(now, tables)
	if len(staged) == 0 {
		return nil
	}
	err := stager.Land(ctx, staged)
	for landed(); err == nil && len(staged) > 0; {
		var due int64
		began := time.Now()
		if due, err = stager.NotesDue(ctx, staged[0]); due == 0 {
			staged = staged[1:]
		} else if err == nil {
			next := time.Now().Add(lastCountRest * time.Since(began))
			err = retry.Fixed(leastCountRest).Until(ctx, func() (bool, error) { return time.Now().After(next), nil })
		}
	}
	return plan.Blame(err, false, 0)
}

func stagedAmong(now schedule.Situation, tables []*record.Table) []*record.Table {
	return slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool {
		return now.Direction.Standby.As.Arranger == nil || now.Sides.Placement.Staged[t.Name] == 0
	})
}
