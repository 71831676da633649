package integrity

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// NoticeLoss halts the migration at once if the live side has gone back in time. It fails if it cannot tell.
func (g *Guard) NoticeLoss(ctx context.Context, now schedule.Situation) error {
	if now.State.Halt.Is(plan.LiveDataLost) || now.State.StartingOver() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	err := duty.Outlast(ctx, func() error {
		err := errors.Join(g.inspectFences(ctx, now, now.State.Live), g.watchHistory(ctx, now))
		if g.term.Latest().Halt.Is(plan.LiveDataLost) {
			return nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("see whether the %s has lost data: %w", now.State.Live, err)
	}
	return nil
}

// CloseSource does at once what the next check of a standby source's fences would do. That check reports any failure.
func (g *Guard) CloseSource(ctx context.Context, now schedule.Situation) {
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	_ = g.inspectFences(ctx, now, side.Source)
}
