// Package switchover changes the live side. Cutover and rollback are the same.
//
// An attempt has two halves. Fence leaves both sides closed and equal, and may
// fail or be abandoned at any point. CarryOut opens one of them, as the
// attempt's single decision says; any process may run it, at any time, any
// number of times. Both act on all shards at once.
package switchover

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/side"
)

// Attempt is a try at a switch that has been recorded and not yet decided.
type Attempt struct {
	Direction  plan.Direction
	Number     uint64
	Generation uint64
	// Inspect runs once replay has drained, and fails the attempt by its error.
	Inspect func(context.Context) error
}

// Fence freezes the old side, drains replay, seals the new side and closes the
// old. It returns the positions of the seals. The attempt may commit only if it
// succeeds.
func (a Attempt) Fence(ctx context.Context) (side.Positions, error) {
	frozen, err := a.moveAll(ctx, a.Direction.Live, side.Frozen)
	if err != nil {
		return nil, fmt.Errorf("freeze the old side: %w", err)
	}
	noted, err := a.drainAndSeal(ctx, frozen)
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return a.Inspect(ctx) })
	group.Go(func() error {
		if _, err := a.moveAll(ctx, a.Direction.Live, side.Closed); err != nil {
			return fmt.Errorf("close the old side: %w", err)
		}
		return nil
	})
	return noted, group.Wait()
}

func (a Attempt) drainAndSeal(ctx context.Context, frozen side.Positions) (side.Positions, error) {
	standby := a.Direction.Standby
	return side.ShardPositions(ctx, standby, func(ctx context.Context, shard int) (side.Position, error) {
		drained := func() (bool, error) {
			cursors, err := standby.Cursors(ctx, shard)
			return err == nil && a.Direction.Reached(shard, cursors, a.Generation, frozen), err
		}
		if err := retry.Until(ctx, drained); err != nil {
			return side.Position{}, fmt.Errorf("drain replay: %w", err)
		}
		position, err := move(ctx, standby, shard, side.Fence{Attempt: a.Number, Step: side.Sealed})
		if err == nil {
			// The shard may have come back with an old disk since it was drained.
			err = retry.Until(ctx, drained)
		}
		if err != nil {
			return side.Position{}, fmt.Errorf("seal the new side: %w", err)
		}
		return position, nil
	})
}

func (a Attempt) moveAll(ctx context.Context, s side.Side, step side.FenceStep) (side.Positions, error) {
	return side.ShardPositions(ctx, s, func(ctx context.Context, shard int) (side.Position, error) {
		return move(ctx, s, shard, side.Fence{Attempt: a.Number, Step: step})
	})
}

// move keeps trying to move a fence until the shard gives an answer.
func move(ctx context.Context, s side.Side, shard int, to side.Fence) (position side.Position, err error) {
	var cause error
	err = retry.Until(ctx, func() (bool, error) {
		if position, err = s.MoveFence(ctx, shard, to); answered(err) {
			return true, err
		}
		// A call that the deadline cut short says less than the one before it.
		if cause == nil || ctx.Err() == nil {
			cause = err
		}
		return false, cause
	})
	return position, err
}

// answered reports whether a call succeeded or was refused for good.
func answered(err error) bool {
	_, fenced := errors.AsType[*side.FencedError](err)
	return err == nil || fenced || errors.Is(err, side.ErrNotPrepared)
}
