package duty

import (
	"context"
	"errors"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// confirmInterval is the most that a restart or a failover of the source takes longer, beside a connection and three questions.
const confirmInterval = 200 * time.Millisecond

// ConfirmSource has a live source serve again after each restart or failover, until ctx ends. Every control node does so, whether it leads or not.
func (c *Connections) ConfirmSource(ctx context.Context) {
	c.Loop(ctx,
		upkeep("confirm that the source is live", OnlySource, confirmInterval, c.confirmSource),
		upkeep("confirm that the source of a start is live", NoSide, confirmInterval, func(ctx context.Context, now schedule.Situation) error {
			if now.State.Stage != plan.Starting {
				return nil
			}
			now, err := c.Situation(ctx)
			if err != nil || now.Sides == nil {
				return err
			}
			return c.confirmSource(ctx, now)
		}))
}

func (c *Connections) confirmSource(ctx context.Context, now schedule.Situation) error {
	fencer := now.Sides.Source.As.TableFencer
	if fencer == nil || !sourceServes(now.State) {
		return nil
	}
	err := fencer.ConfirmRun(ctx, func(ctx context.Context) (bool, error) {
		latest, err := c.Records.Refresh(ctx) // This node may have been paused or cut off through a cutover.
		return err == nil && latest.Migration == now.State.Migration && sourceServes(latest.State), err
	})
	if errors.Is(err, side.ErrNotPrepared) { // It has no guards yet.
		return nil
	}
	return err
}

// sourceServes is false during an undecided cutover, which may be committed on what an earlier run of the source has said.
func sourceServes(state *plan.State) bool {
	return state.Live == side.Source && (state.Switch == nil || state.Switch.Decision != plan.Undecided)
}
