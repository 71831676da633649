package switchover

import (
	"context"
	"errors"
	"sync"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// CarryOut moves every fence past the attempt that state has decided. It calls
// opened as soon as the live side serves, which never waits for the standby.
//
// A shard that refuses needs nothing more: either its fence is already further
// on, or it has lost its data, serves nobody, and is dealt with as such.
func CarryOut(ctx context.Context, d plan.Direction, state *plan.State, opened func()) error {
	var liveErr error
	var both sync.WaitGroup
	both.Go(func() {
		if liveErr = OpenLive(ctx, d.Live, state); liveErr == nil {
			opened()
		}
	})
	var standbyErr error
	if !state.Rescue.LeftTarget() {
		standbyErr = StandBy(ctx, d, state, state.Switch.Decision == plan.Commit)
	}
	both.Wait()
	return errors.Join(liveErr, standbyErr)
}

// StandBy is the half of CarryOut that needs only the standby.
func StandBy(ctx context.Context, d plan.Direction, state *plan.State, committed bool) error {
	return settle(ctx, d.Standby, func(ctx context.Context, shard int) error {
		if committed {
			if err := turnCursors(ctx, d, shard, state); err != nil {
				return err
			}
		}
		_, err := d.Standby.MoveFence(ctx, shard, side.Fence{Attempt: state.Attempt, Step: side.Standby})
		return err
	})
}

// OpenLive is the half of CarryOut that needs only the live side.
func OpenLive(ctx context.Context, live side.Side, state *plan.State) error {
	return settle(ctx, live, func(ctx context.Context, shard int) error {
		if state.Switch.Decision == plan.Commit {
			return openSealed(ctx, live, shard, state.Attempt)
		}
		if err := yield(ctx, live, shard, state); err != nil {
			return err
		}
		_, err := live.MoveFence(ctx, shard, side.Fence{Attempt: state.Attempt, Step: side.Live})
		return err
	})
}

// yield puts away the collections of a decided leave. An attempt that has taken that one's place may never have closed the side.
func yield(ctx context.Context, live side.Side, shard int, state *plan.State) error {
	if len(state.Switch.Yielded) == 0 {
		return nil
	}
	closed := side.Fence{Attempt: state.Attempt, Step: side.Closed}
	fence, err := live.Fence(ctx, shard)
	if err == nil && fence != closed && fence.Admits(closed) {
		err = CloseLeft(ctx, live, state.Attempt)
	}
	if err != nil {
		return err
	}
	return live.As.Yielder.Yield(ctx, state.Attempt, state.Switch.Yielded)
}

// settle repeats a step on each shard until the shard has answered.
func settle(ctx context.Context, s side.Side, do func(ctx context.Context, shard int) error) error {
	return side.EachShard(ctx, s, func(ctx context.Context, shard int) error {
		return retry.Until(ctx, func() (bool, error) {
			if err := do(ctx, shard); !answered(err) {
				return false, err
			}
			return true, nil
		})
	})
}

// openSealed opens a shard of the new side, unless it has lost its seal, and
// with it perhaps writes that were acknowledged long before.
func openSealed(ctx context.Context, s side.Side, shard int, attempt uint64) error {
	if opener := s.As.SealedOpener; opener != nil {
		return opener.OpenSealed(ctx, shard, attempt)
	}
	stored, err := s.Fence(ctx, shard)
	if err != nil {
		return err
	}
	if stored.Attempt < attempt {
		return &side.FencedError{Fence: stored}
	}
	_, err = s.MoveFence(ctx, shard, side.Fence{Attempt: attempt, Step: side.Live})
	return err
}

// turnCursors gives a shard of the old side the cursors of the way back. One that
// is no longer Closed has them already, or has lost data: its lanes then find none, and say so.
func turnCursors(ctx context.Context, d plan.Direction, shard int, state *plan.State) error {
	stored, err := d.Standby.Fence(ctx, shard)
	if err != nil || stored != (side.Fence{Attempt: state.Attempt, Step: side.Closed}) {
		return err
	}
	return d.Standby.SetCursors(ctx, shard, d.StartCursors(shard, state.Origin.Generation, state.Origin.Positions))
}
