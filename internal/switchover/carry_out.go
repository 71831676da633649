package switchover

import (
	"context"
	"errors"
	"sync"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

// CarryOut moves every fence past the attempt that state has decided. It calls
// opened as soon as the live side serves, which never waits for the standby.
//
// A shard that refuses needs nothing more: either its fence is already further
// on, or it has lost its data, serves nobody, and is dealt with as such.
func CarryOut(ctx context.Context, d plan.Direction, state *plan.State, opened func()) error {
	settle := func(s side.Side, do func(ctx context.Context, shard int) error) error {
		return side.EachShard(ctx, s, func(ctx context.Context, shard int) error {
			return retry.Until(ctx, func() (bool, error) {
				if err := do(ctx, shard); !answered(err) {
					return false, err
				}
				return true, nil
			})
		})
	}
	var liveErr error
	var both sync.WaitGroup
	both.Go(func() {
		liveErr = settle(d.Live, func(ctx context.Context, shard int) error {
			_, err := d.Live.MoveFence(ctx, shard, side.Fence{Attempt: state.Attempt, Step: side.Live})
			return err
		})
		if liveErr == nil {
			opened()
		}
	})
	standbyErr := settle(d.Standby, func(ctx context.Context, shard int) error {
		if state.Switch.Decision == plan.Commit {
			cursors := d.StartCursors(shard, state.Origin.Generation, state.Origin.Positions)
			if err := d.Standby.SetCursors(ctx, shard, cursors); err != nil {
				return err
			}
		}
		_, err := d.Standby.MoveFence(ctx, shard, side.Fence{Attempt: state.Attempt, Step: side.Standby})
		return err
	})
	both.Wait()
	return errors.Join(liveErr, standbyErr)
}
