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
	c.Loop(ctx, upkeep("confirm that the source is live", SourceAtOnce, confirmInterval, func(ctx context.Context, now schedule.Situation) error {
		return c.confirmRun(ctx, now.State, now.Sides.Source)
	}))
}

// ConfirmRun is one round of Connections.ConfirmSource, for a migration that has ended.
func (t *Term) ConfirmRun(ctx context.Context, state *plan.State, source side.Side) error {
	return t.connections.confirmRun(ctx, state, source)
}

func (c *Connections) confirmRun(ctx context.Context, state *plan.State, source side.Side) error {
	fencer := source.As.TableFencer
	if fencer == nil || !sourceServes(state) {
		return nil
	}
	err := fencer.ConfirmRun(ctx, func(ctx context.Context) (bool, error) {
		latest, err := c.Records.Refresh(ctx) // This node may have been paused or cut off through a cutover.
		return err == nil && latest.Migration == state.Migration && sourceServes(latest.State), err
	})
	if errors.Is(err, side.ErrNotPrepared) { // It has no guards.
		return nil
	}
	return err
}

// sourceServes is false during an undecided cutover, which may be committed on what an earlier run of the source has said.
func sourceServes(state *plan.State) bool {
	return state.Live == side.Source && (state.Switch == nil || state.Switch.Decision != plan.Undecided)
}
