package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const releaseInterval = time.Second

// ReleaseLeavers does at once what the duty would for the tables that have just left.
func (f *Follower) ReleaseLeavers(ctx context.Context) error {
	if err := f.release(ctx, schedule.Situation{}); err != nil && !errors.Is(err, migration.ErrOvertaken) {
		return fmt.Errorf("the tables have left, but the source has yet to lift their fence, which the leader keeps trying: %w", err)
	}
	return nil
}

// release takes out of the source's fence the tables that have left the plan, or were fenced and then failed to join it.
func (f *Follower) release(ctx context.Context, _ schedule.Situation) error {
	if err := f.revising.Acquire(ctx); err != nil {
		return err
	}
	defer f.revising.Release()
	now, err := f.term.Situation(ctx)
	if err != nil || now.Sides == nil || now.State.Switch != nil {
		return err
	}
	source := now.Sides.Source.As.TableFencer
	if source == nil {
		return nil
	}
	strays, err := source.Strays(ctx)
	if err == nil && len(givenBack(now, strays)) > 0 {
		if restored, err := f.mayBeRestored(ctx, now); restored || err != nil {
			return err
		}
	}
	if err == nil && len(strays) > 0 {
		err = confirmRelease(ctx, now)
	}
	if err != nil {
		return err
	}
	return source.Release(ctx, func(ctx context.Context) error {
		latest, err := f.term.Refresh(ctx)
		if err == nil && (len(strays) == 0 || !now.Sides.Matches(latest.State)) {
			err = migration.ErrOvertaken
		}
		return err
	})
}

// givenBack returns those of some strays that have left a migration whose target is live.
func givenBack(now schedule.Situation, strays []string) []string {
	return slices.DeleteFunc(record.Names(now.Sides.LeftTables()), func(name string) bool { return now.State.Live != side.Target || !slices.Contains(strays, name) })
}

// mayBeRestored reports whether a closed source may be from before a leave. The halt comes before its fence is mended, and so is read second.
func (f *Follower) mayBeRestored(ctx context.Context, now schedule.Situation) (bool, error) {
	fence, err := now.Sides.Source.Fence(ctx, 0)
	if err != nil || fence.Attempt < now.State.Attempt {
		return true, err
	}
	latest, err := f.term.Refresh(ctx)
	return err != nil || latest.Halt.Is(plan.SourceDataLost), err
}

// refuseStaleLeavers keeps the recopy of a restored source from opening a table that has left since, and that it does not mend.
func refuseStaleLeavers(ctx context.Context, now schedule.Situation, accepted []string) error {
	if len(now.Sides.LeftTables()) == 0 {
		return nil
	}
	strays, err := now.Sides.Source.As.TableFencer.Strays(ctx)
	stale := slices.DeleteFunc(givenBack(now, strays), func(name string) bool { return slices.Contains(accepted, name) })
	if len(stale) > 0 {
		return fmt.Errorf("the source is from before the tables %q left, and stays closed for them, since recopy would not bring their writes back; put its latest disks back, "+
			"or as an administrator mend each from any collection _tidemark_kept.NAME.ID on the target, and give --accept-loss with its name", stale)
	} else if errors.Is(err, side.ErrNotPrepared) {
		return nil
	}
	return err
}

// confirmRelease keeps a record that was put back from opening a table that the target serves. A source that is open anyway does not wait for its target.
func confirmRelease(ctx context.Context, now schedule.Situation) error {
	asking, cancel := context.WithTimeout(ctx, duty.LookTimeout/3)
	defer cancel()
	err := confirmTables(asking, now)
	if err != nil && !errors.Is(err, migration.ErrOvertaken) {
		if fence, failure := now.Sides.Source.Fence(ctx, 0); failure == nil && fence.Step == side.Live {
			return nil
		}
	}
	return err
}
