package switchover

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Attempt is a try at a switch that has been recorded and not yet decided.
type Attempt struct {
	Direction  plan.Direction
	Number     uint64
	Generation uint64
	// Inspect runs once replay has drained, and fails the attempt by its error.
	Inspect func(context.Context) error
	// Lookout, if set, watches the old side, and has its say at the same time.
	Lookout side.Lookout
	// AcceptOrphans lets the new side open with rows that break its rules.
	AcceptOrphans bool
	// Passed is told of each step as it ends.
	Passed func(step string)
}

// Fence freezes the old side, drains replay and seals the new side. Once replay
// has drained it also closes the old side and inspects. It returns the positions
// of the freezes and of the seals. The attempt may commit only if it succeeds.
func (a Attempt) Fence(ctx context.Context) (frozen, noted side.Positions, err error) {
	frozen, err = a.moveAll(ctx, a.Direction.Live, side.Frozen)
	if err != nil {
		return nil, nil, fmt.Errorf("freeze the old side: %w", err)
	}
	a.Passed("freeze")
	standby := a.Direction.Standby
	sealer := standby.As.Sealer
	if sealer != nil {
		noted, err = side.ShardPositions(ctx, standby, func(ctx context.Context, shard int) (side.Position, error) {
			least := a.Direction.StartCursors(shard, a.Generation, frozen)
			return insist(ctx, func() (side.Position, error) { return sealer.SealAt(ctx, shard, a.Number, least) })
		})
	} else {
		err = a.drainAll(ctx, frozen)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("drain replay: %w", err)
	}
	a.Passed("drain")
	defer a.Passed("close")
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		if sealer == nil {
			noted, err = a.seal(ctx, frozen)
		}
		if err == nil {
			err = a.vet(ctx)
		}
		return err
	})
	group.Go(func() error { return a.Inspect(ctx) })
	if a.Lookout != nil {
		group.Go(func() error { return a.Lookout.Report(ctx, frozen[0]) })
	}
	group.Go(func() error {
		if _, err := a.moveAll(ctx, a.Direction.Live, side.Closed); err != nil {
			return fmt.Errorf("close the old side: %w", err)
		}
		return nil
	})
	err = group.Wait()
	return frozen, noted, err
}

func (a Attempt) vet(ctx context.Context) (err error) {
	if vetter := a.Direction.Standby.As.Vetter; vetter != nil {
		if err = vetter.Vet(ctx); a.AcceptOrphans {
			err = side.IgnoringOrphans(err)
		}
	}
	return err
}

func (a Attempt) drainAll(ctx context.Context, frozen side.Positions) error {
	return side.EachShard(ctx, a.Direction.Standby, func(ctx context.Context, shard int) error { return a.drain(ctx, shard, frozen) })
}

func (a Attempt) drain(ctx context.Context, shard int, frozen side.Positions) error {
	return retry.Until(ctx, func() (bool, error) {
		cursors, err := a.Direction.Standby.Cursors(ctx, shard)
		return err == nil && a.Direction.Reached(shard, cursors, a.Generation, frozen), err
	})
}

func (a Attempt) seal(ctx context.Context, frozen side.Positions) (side.Positions, error) {
	standby := a.Direction.Standby
	noted, err := side.ShardPositions(ctx, standby, func(ctx context.Context, shard int) (side.Position, error) {
		position, err := move(ctx, standby, shard, side.Fence{Attempt: a.Number, Step: side.Sealed})
		if err == nil {
			// The shard may have come back with an old disk since it was drained.
			err = a.drain(ctx, shard, frozen)
		}
		return position, err
	})
	if err != nil {
		return nil, fmt.Errorf("seal the new side: %w", err)
	}
	return noted, nil
}

func (a Attempt) moveAll(ctx context.Context, s side.Side, step side.FenceStep) (side.Positions, error) {
	return side.ShardPositions(ctx, s, func(ctx context.Context, shard int) (side.Position, error) {
		return move(ctx, s, shard, side.Fence{Attempt: a.Number, Step: step})
	})
}

func move(ctx context.Context, s side.Side, shard int, to side.Fence) (side.Position, error) {
	return insist(ctx, func() (side.Position, error) { return s.MoveFence(ctx, shard, to) })
}

// insist keeps trying to move a fence until the shard gives an answer.
func insist(ctx context.Context, call func() (side.Position, error)) (position side.Position, err error) {
	err = retry.Until(ctx, func() (bool, error) {
		position, err = call()
		return answered(err), err
	})
	return position, err
}

// answered reports whether a call succeeded or was refused for good.
func answered(err error) bool {
	_, fenced := errors.AsType[*side.FencedError](err)
	return err == nil || fenced || errors.Is(err, side.ErrNotPrepared)
}
