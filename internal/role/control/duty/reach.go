package duty

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	reachInterval = time.Second
	reachTimeout  = 3 * time.Second
	// cutOffAfter is longer than an election of a built-in engine, and than a switch.
	cutOffAfter = 8 * time.Second
	// inReachAfter gives the leader time to find out that a database which was down is back.
	inReachAfter = 2 * reachTimeout
)

// Reach is whether a control node gets answers from both sides. It is safe for concurrent use.
type Reach struct {
	// Wanted says that the node leads, or that its leader is cut off. No other node asks the sides.
	Wanted atomic.Bool
	// CutOff and Sound say that every try has failed, or has succeeded, for some seconds.
	CutOff, Sound atomic.Bool
}

// Watch keeps a Reach up to date until ctx ends.
func (r *Reach) Watch(ctx context.Context, c *Connections) {
	failed, passed := time.Now(), time.Now()
	_ = retry.Fixed(reachInterval).Until(ctx, func() (bool, error) {
		switch {
		case !r.Wanted.Load() || !slices.Contains([]plan.Stage{plan.Running, plan.Ending}, c.Records.Latest().Stage):
			failed, passed = time.Now(), time.Now()
		case c.reach(ctx) == nil:
			passed = time.Now()
		default:
			failed = time.Now()
		}
		r.CutOff.Store(time.Since(passed) > cutOffAfter)
		r.Sound.Store(time.Since(failed) > inReachAfter)
		return false, nil
	})
}

// reach reads every fence, which is the least that a switch must be able to do.
func (c *Connections) reach(ctx context.Context) error {
	now, err := c.Situation(ctx)
	for _, role := range []side.Role{now.State.Live, now.State.Live.Other()} {
		switch {
		case err != nil:
		case now.Sides != nil:
			err = readFences(ctx, now.Sides.Side(role))
		case role == now.State.Live || !now.State.StandbyLeft():
			err = c.Alone(ctx, now.State, role, func(ctx context.Context, _ *plan.Plan, s side.Side) error { return readFences(ctx, s) })
		}
	}
	return err
}

func readFences(ctx context.Context, s side.Side) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	return side.EachShard(ctx, s, func(ctx context.Context, shard int) error {
		if _, err := s.Fence(ctx, shard); !errors.Is(err, side.ErrNotPrepared) { // That is the answer of a side that has been cleaned up.
			return err
		}
		return nil
	})
}
