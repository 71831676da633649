package duty

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	keepInterval  = 500 * time.Millisecond
	evictInterval = 250 * time.Millisecond
	// keepTime bounds one round of either.
	keepTime = 10 * time.Second
	// A feed that runs makes its own horizons. One that has not moved for stillTime may not be running.
	stillTime = 3 * time.Second
)

// KeepSides starts doing for the sides what their databases do not: it fences
// new users, and frees the locks of processes that have died. A failure that
// lasts also fails the rehearsal, which is where the operator sees it.
//
// It goes on with an ended migration's target, which the gateways may still serve, and whose fence may stay.
func (t *Term) KeepSides(ctx context.Context) {
	t.Loop(ctx, keepFence(side.Source, OnlySource))
	t.Loop(ctx, keepFence(side.Target, OnlyTarget), keepFence(side.Target, EndedTarget), t.noteHorizons())
	t.Loop(ctx, t.evict(side.Source, OnlySource))
	t.Loop(ctx, t.evict(side.Target, OnlyTarget), t.evict(side.Target, EndedTarget))
}

func keepFence(role side.Role, needs Needs) Chore {
	return upkeep("keep the fence of the "+string(role), needs, keepInterval, func(ctx context.Context, now schedule.Situation) error {
		if keeper := now.Sides.Side(role).As.Keeper; keeper != nil {
			return keeper.KeepFence(ctx)
		}
		return nil
	})
}

// noteHorizons lets the lanes apply a backlog while the rest of it is read. They would otherwise wait for the spool to have it all.
func (t *Term) noteHorizons() Chore {
	return upkeep("note a horizon in the target's log", OnlyTarget, keepInterval, func(ctx context.Context, now schedule.Situation) error {
		keeper, state := now.Sides.Target.As.Keeper, now.State
		if keeper == nil || state.Live != side.Target || state.Switch != nil || state.Halt != nil || !state.Paused && t.Board.Replication().Still < stillTime {
			return nil
		}
		return keeper.NoteHorizon(ctx)
	})
}

func (t *Term) evict(role side.Role, needs Needs) Chore {
	return upkeep("end abandoned transactions on the "+string(role), needs, evictInterval, func(ctx context.Context, now schedule.Situation) error {
		serves := role == now.State.Live || needs == EndedTarget || role == side.Target && now.Sides.HasMoved()
		// A lost worker's batches hold their cursors. Its successor would only begin to watch them once it met them.
		orphaned := !serves && role == side.Target && now.State.Working() && t.Board.Replication().Orphaned
		if keeper := now.Sides.Side(role).As.Keeper; keeper != nil && (serves || orphaned) {
			return keeper.EndAbandoned(ctx)
		}
		return nil
	})
}

func upkeep(what string, needs Needs, interval time.Duration, do func(context.Context, schedule.Situation) error) Chore {
	return Chore{What: what, Do: do, Needs: needs, Limit: keepTime, Quiet: true, Pace: func(failures int) time.Duration {
		if failures > 0 && needs == EndedTarget {
			return interval + time.Second
		}
		return interval
	}}
}
