package duty

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	keepInterval  = 500 * time.Millisecond
	evictInterval = 250 * time.Millisecond
	// keepTime bounds one round of either.
	keepTime = 10 * time.Second
)

// KeepSides does for the sides what their databases do not, until ctx ends: it
// fences new users, and frees the locks of processes that have died. A failure
// that lasts also fails the rehearsal, which is where the operator sees it.
func (c *Connections) KeepSides(ctx context.Context) {
	var duties sync.WaitGroup
	defer duties.Wait()
	for _, role := range []side.Role{side.Source, side.Target} {
		duties.Go(func() {
			c.repeat(ctx, role, keepInterval, "keep the fence of the "+string(role), func(ctx context.Context, now schedule.Situation) error {
				if keeper := now.Sides.Side(role).As.Keeper; keeper != nil {
					return keeper.KeepFence(ctx)
				}
				return nil
			})
		})
		duties.Go(func() {
			c.repeat(ctx, role, evictInterval, "end abandoned transactions", func(ctx context.Context, now schedule.Situation) error {
				if evicter := now.Sides.Side(role).As.Evicter; evicter != nil && (role == now.State.Live || role == side.Target && len(now.Sides.Moved) > 0) {
					return evicter.EndAbandoned(ctx)
				}
				return nil
			})
		})
	}
	c.keepAfterEnd(ctx)
}

// keepAfterEnd goes on with an ended migration's target, which the gateways may still serve, and whose fence may stay.
func (c *Connections) keepAfterEnd(ctx context.Context) {
	for retry.Sleep(ctx, evictInterval) == nil {
		state := c.Records.Latest()
		if !state.Over() {
			continue
		}
		target, err := c.openEnded(ctx)
		if err != nil {
			_ = retry.Sleep(ctx, keepTime) // The operator may well have dropped Tidemark's user by now.
			continue
		}
		var duties sync.WaitGroup
		repeat := func(interval time.Duration, duty func(context.Context) error) {
			for retry.Sleep(ctx, interval) == nil && c.Records.Latest().Migration == state.Migration && c.Records.Latest().PlanRevision == state.PlanRevision {
				round, cancel := context.WithTimeout(ctx, keepTime)
				if duty(round) != nil {
					_ = retry.Sleep(ctx, time.Second)
				}
				cancel()
			}
		}
		if keeper := target.As.Keeper; keeper != nil {
			duties.Go(func() { repeat(keepInterval, keeper.KeepFence) })
		}
		repeat(evictInterval, func(ctx context.Context) error {
			if evicter := target.As.Evicter; evicter != nil {
				return evicter.EndAbandoned(ctx)
			}
			return nil
		})
		duties.Wait()
		target.Close()
	}
}

func (c *Connections) openEnded(ctx context.Context) (side.Side, error) {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	p, err := c.Records.Plan(ctx)
	if err != nil {
		return side.Side{}, err
	}
	config := p.Config(side.Target)
	config.Migration = ""
	return c.Open(ctx, config)
}

// repeat does a duty on one side while a migration runs, whether or not the other opens, and logs the first of a run of failures.
func (c *Connections) repeat(ctx context.Context, role side.Role, interval time.Duration, what string, duty func(context.Context, schedule.Situation) error) {
	var failing atomic.Bool
	round := func(ctx context.Context, now schedule.Situation) {
		limited, cancel := context.WithTimeout(ctx, keepTime)
		defer cancel()
		if err := duty(limited, now); !failing.Swap(err != nil) && err != nil && ctx.Err() == nil {
			slog.Warn("failed, and will try again", "what", what, "error", err)
		}
	}
	var alone sync.WaitGroup
	defer alone.Wait()
	alone.Go(func() { c.whileUnopened(ctx, role, interval, round) })
	loop := c.Rounds.Join(what)
	defer loop.Leave()
	for loop.Next(ctx, interval) == nil {
		if now, err := c.Situation(ctx); err == nil && now.State.Stage == plan.Running {
			round(ctx, now)
		}
	}
}
