package schema

import (
	"context"
	"errors"
	"fmt"
	"time"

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
	return source.Release(ctx, func(ctx context.Context) error {
		latest, err := f.term.Refresh(ctx)
		if err == nil && !now.Sides.Matches(latest.State) {
			err = migration.ErrOvertaken
		}
		return err
	})
}
