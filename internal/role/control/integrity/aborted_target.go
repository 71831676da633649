package integrity

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
)

// keepAbortedClosed closes again an aborted migration's target that goes back to when it was live, since the source serves those tables.
// So it does one from before a finished migration's move of fields. It only moves the fence, so that check still names the restore.
func (g *Guard) keepAbortedClosed(ctx context.Context) {
	g.watch(ctx, "keep an ended migration's target closed", func() error { return g.closeAborted(ctx) })
}

func (g *Guard) closeAborted(ctx context.Context) error {
	state := g.term.Latest()
	if state.Stage != plan.Ended {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := g.term.Plan(ctx)
	if err != nil || p.Migration != state.Migration {
		return err
	}
	for _, past := range slices.Backward(p.PastAfter(state.State)) {
		if past.Live != side.Source {
			if state.TargetLeft { // It would race with the cleaning up.
				continue
			}
			found, err := g.closeOlderWave(ctx, p, past)
			if g.keepUsersOut(ctx, p.ConfigOf(past, side.Target)); found || err != nil {
				return err
			}
			continue
		}
		config := p.Config(side.Target)
		if past.Migration != p.Migration {
			config = p.ConfigOf(past, side.Target)
		}
		config.Aborted = true
		// The target is in one migration at a time.
		if err := g.closeIn(ctx, config, state.State); !errors.Is(err, side.ErrNotPrepared) {
			return err
		}
	}
	return nil
}

// keepUsersOut makes a finished migration's fence hold, if it is back and closed. A dump has the fence's record, and not the users' roles.
func (g *Guard) keepUsersOut(ctx context.Context, config side.Config) {
	config.Finished = true
	target, err := g.term.Open(ctx, config)
	if err != nil { // The operator may well have dropped Tidemark's user by now.
		return
	}
	defer target.Close()
	if !reachedDirectly(target) || target.As.Keeper == nil {
		return
	}
	if fence, err := target.Fence(ctx, 0); err == nil && fence.Step != side.Live {
		g.term.Note(ctx, "keep users out of the restored target", target.As.Keeper.KeepFence(ctx))
	}
}

// closeIn has the target stand by, if it is in the ended migration of a config.
func (g *Guard) closeIn(ctx context.Context, config side.Config, state *plan.State) error {
	target, err := g.term.Open(ctx, config)
	if err != nil {
		return err
	}
	defer target.Close()
	if !reachedDirectly(target) {
		return nil
	}
	fence, err := target.Fence(ctx, 0)
	if err != nil {
		return err
	}
	closed := side.Fence{Attempt: state.Attempt, Step: side.Standby}
	if config.Migration != state.Migration || state.Live == side.Target { // The record has no attempt that closed it, so the nearest fence will do.
		if closed.Attempt = fence.Attempt; fence.Step == side.Live {
			closed.Attempt++
		}
	}
	closing := true
	if fence == closed || !fence.Admits(closed) {
		if fence != closed {
			return nil
		}
		closing, err = target.Unfinished(ctx)
	}
	if err == nil && closing {
		_, err = target.MoveFence(ctx, 0, closed)
	}
	if keeper := target.As.Keeper; err == nil && keeper != nil && config.Aborted {
		err = keeper.KeepFence(ctx)
	}
	g.term.Keep(ctx, "close the ended migration's target again", err)
	return err
}

// reachedDirectly reports whether applications can use a target other than through the gateways.
func reachedDirectly(target side.Side) bool { return target.As.Lister != nil }
