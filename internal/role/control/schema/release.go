package schema

import (
	"context"
	"errors"
	"fmt"
	"time"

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
	source := now.Sides.Source.As.Releaser
	if source == nil {
		return nil
	}
	strays, err := source.Strays(ctx)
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
