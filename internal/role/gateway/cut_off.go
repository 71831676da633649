package gateway

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has a gateway that no control node answers take the route from the sides' fences.

const (
	// cutOffAfter is how long after a control node's last answer the next is overdue.
	cutOffAfter = api.RouteWait + 500*time.Millisecond
	fencePeriod = 250 * time.Millisecond
	// fenceTime is how long a side may take to show its fence, and for how long that bears the route out.
	fenceTime = 4 * time.Second
)

func (r *routes) noteAnswer() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.answered = time.Now()
}

func (r *routes) cutOff() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.answered) > cutOffAfter
}

// unconfirmed reports whether nothing has borne the route out of late.
func (r *routes) unconfirmed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(time.Since(r.answered), time.Since(r.seen)) > fenceTime
}

// correct takes in which side an attempt has left live. The revision stays below any that the control nodes have given since.
func (r *routes) correct(migration string, attempt uint64, live side.Role) {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := r.state
	if state.Migration != migration || state.Stage != plan.Running || attempt < state.Attempt {
		return
	}
	if r.seen = time.Now(); attempt > state.Attempt && (live != state.Live || state.Switching) {
		state.Revision, state.Attempt, state.Live, state.Switching = state.Revision+1, attempt, live, false
		r.replace(state)
	}
}

// followFence reads one side's fence while the gateway is cut off, until ctx ends. The other side may be silent.
// A target that a rollback has left behind refuses nothing, so under a live target the leader's silence is enough to read the source's.
func (g *gateway) followFence(ctx context.Context, role side.Role) {
	for retry.Sleep(ctx, fencePeriod) == nil {
		v := g.view.Load()
		b, cutOff := v.sides[role], g.routes.cutOff()
		if v.stage != plan.Running || b == nil || !b.isOpen() || !cutOff && (role == side.Target || v.live.Load() == b || g.meter.confirmed()) {
			continue
		}
		fence, err := b.fence()
		if err != nil || fence.Step < side.Live || fence.Attempt < v.attempts.known() {
			continue
		}
		live := role
		if fence.Step != side.Live {
			live = role.Other()
		}
		if v.attempts.hearLive(fence.Attempt, live); live == role && v.live.Swap(b) != b {
			g.releaseAll()
		}
		if cutOff {
			g.routes.correct(b.migration, fence.Attempt, live)
		}
	}
}

// fence returns that of the first shard, which is past an attempt only once that is decided.
func (b *backend) fence() (side.Fence, error) {
	return look(b, func(ctx context.Context) (side.Fence, error) { return b.side.Fence(ctx, 0) })
}

// mayHaveLeft reports whether a cut-off gateway lacks a live target's word that a planned table is still its own.
func (g *gateway) mayHaveLeft(state routeState, t *record.Table) bool {
	b := g.view.Load().sides[side.Target]
	if b == nil || state.Stage != plan.Running || state.Live != side.Target || t.Columns[0].Native == "" || !g.routes.cutOff() {
		return false
	}
	holds, err := look(b, func(ctx context.Context) (bool, error) {
		if b.side.As.Yielder == nil {
			return true, nil
		}
		return b.side.As.Yielder.Holds(ctx, t.Collection)
	})
	return err != nil || !holds
}

func look[T any](b *backend, read func(context.Context) (T, error)) (none T, _ error) {
	b.inUse.RLock()
	defer b.inUse.RUnlock()
	if b.closed || !b.isOpen() {
		return none, side.ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(b.life, fenceTime)
	defer cancel()
	return read(ctx)
}
