package switchover

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// freezePatience is how long an attempt that can do without the old side waits for it all the same.
const freezePatience = 2 * time.Second

// FenceAlone is Fence for an old side that may not answer, or be open at all. It freezes what does answer,
// so that less is left behind. In place of the drain, cut brings the new side to a prefix of the old one's history.
func (a Attempt) FenceAlone(ctx context.Context, cut func(context.Context) error) (noted side.Positions, err error) {
	if old := a.Direction.Live; old.Store != nil {
		brief, cancel := context.WithTimeout(side.InHaste(ctx), freezePatience)
		if frozen, err := a.moveAll(brief, old, side.Frozen); err == nil {
			_ = a.drainAll(brief, frozen) // The cut holds however far this comes.
		}
		cancel()
	}
	a.Passed("freeze")
	if err := cut(ctx); err != nil {
		return nil, fmt.Errorf("replay up to the cut: %w", err)
	}
	a.Passed("drain")
	if noted, err = a.moveAll(ctx, a.Direction.Standby, side.Sealed); err != nil {
		return nil, fmt.Errorf("seal the new side: %w", err)
	}
	return noted, a.vet(ctx)
}

// CloseLeft does to an old side what FenceAlone could not wait for. No shard waits for another.
func CloseLeft(ctx context.Context, old side.Side, attempt uint64) error {
	return settle(ctx, old, func(ctx context.Context, shard int) error {
		// Only a freeze waits for the transactions that can still commit. A shard that is further on has had one.
		_, err := old.MoveFence(ctx, shard, side.Fence{Attempt: attempt, Step: side.Frozen})
		if err == nil || errors.As(err, new(*side.FencedError)) {
			_, err = old.MoveFence(ctx, shard, side.Fence{Attempt: attempt, Step: side.Closed})
		}
		return err
	})
}
