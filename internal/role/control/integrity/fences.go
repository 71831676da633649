package integrity

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const fenceInterval = 2 * time.Second

// storedFence is a shard's fence, or why it could not be read.
type storedFence struct {
	side.Fence
	role  side.Role
	shard int
	err   error
}

func readFences(ctx context.Context, s side.Side, role side.Role) []storedFence {
	fences := make([]storedFence, s.Layout().Shards)
	fanout.All(len(fences), fanout.NoLimit, func(shard int) error {
		fence, err := s.Fence(ctx, shard)
		fences[shard] = storedFence{fence, role, shard, err}
		return nil
	})
	return fences
}

// recorded returns the fence that the record gives this one's shard, between switches.
func (f storedFence) recorded(state *plan.State) side.Fence {
	if f.role == state.Live {
		return side.Fence{Attempt: state.Attempt, Step: side.Live}
	}
	return side.Fence{Attempt: state.Attempt, Step: side.Standby}
}

func (f storedFence) behind(state *plan.State) bool {
	want := f.recorded(state)
	return f.err == nil && f.Fence != want && f.Admits(want)
}

// failureOf fails unless every fence has come as far as the record.
func failureOf(fences []storedFence, state *plan.State) (failure error) {
	for _, f := range fences {
		if f.behind(state) {
			f.err = fmt.Errorf("%w: its fence went back to attempt %d, %s", side.ErrLostData, f.Attempt, f.Step)
		}
		err := plan.Blame(f.err, f.role == state.Live, f.shard)
		if _, fault := errors.AsType[*plan.Fault](err); fault {
			return err
		} else if failure == nil {
			failure = side.OnShard(f.shard, err)
		}
	}
	return failure
}

// OpenedAttempt returns the attempt under way if it is decided and every shard of the live side is seen to serve under it, and otherwise none.
// The other side was closed before that, so the migration may end without it.
func (g *Guard) OpenedAttempt(ctx context.Context) (none migration.Attempt) {
	state := g.term.Latest().State
	attempt := migration.AttemptOf(state)
	if !attempt.Decided(state) {
		return none
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	p, err := g.term.Plan(ctx)
	if err != nil || !p.Matches(state) {
		return none
	}
	live, err := g.term.Open(ctx, p.Config(state.Live))
	if err != nil {
		return none
	}
	defer live.Close()
	if slices.ContainsFunc(readFences(ctx, live, state.Live), func(f storedFence) bool { return f.err != nil || f.Fence != f.recorded(state) }) {
		return none
	}
	return attempt
}

// inspectFences compares a side's fences with the record, also while the migration is halted or paused.
func (g *Guard) inspectFences(ctx context.Context, now schedule.Situation, role side.Role) error {
	if now.State.Switch != nil {
		return nil
	}
	fences := readFences(ctx, now.Sides.Side(role), role)
	if slices.ContainsFunc(fences, func(f storedFence) bool { return f.ahead(now.State) }) {
		return g.InspectRecord(ctx)
	}
	err := failureOf(fences, now.State)
	if role == side.Target && errors.Is(fences[0].err, side.ErrNotPrepared) { // it may have gone on to a later migration
		if failure := g.InspectRecord(ctx); g.term.Latest().Generation != now.State.Generation {
			return failure
		}
	}
	if role == now.State.Live {
		g.noteShut(now.State, fences)
		err = errors.Join(err, g.closeOverOlderFields(ctx, now, fences[0]))
	}
	if serves(now, role) {
		err = errors.Join(err, g.witness(ctx, now, role))
	}
	if err == nil && role != now.State.Live {
		return errors.Join(g.closeAgain(ctx, now, fences), g.sightStandby(ctx, now, fences[0].Fence))
	}
	fault, ok := errors.AsType[*plan.Fault](err)
	if !ok {
		return err
	}
	// The operator's reset is how a live side that lost data is taken back in.
	if !now.State.StartingOver() && (role == now.State.Live || !g.onRecord(fault.Shard) || len(now.Sides.Moved) > 0) {
		err = g.term.Blame(ctx, now, schedule.Fault{Fault: *fault, Generation: now.State.Generation})
	}
	if role == side.Source && now.State.Live == side.Source && len(now.Sides.Moved)+len(now.Sides.Closed) > 0 && errors.Is(fences[0].err, side.ErrNotPrepared) {
		// It may have gone back to before an earlier wave's cutover, and the target serves those tables.
		return errors.Join(err, g.term.RecloseMoved(ctx, now.Sides))
	}
	if role == side.Target && errors.Is(fences[0].err, side.ErrNotPrepared) {
		for _, wave := range now.Sides.Past {
			if _, failure := g.closeOlderWave(ctx, now.Sides.Plan, wave); failure != nil {
				return errors.Join(err, failure)
			}
			if config := now.Sides.ConfigOf(wave, role); wave.Live == role {
				config.Tables = slices.Concat(config.Tables, now.Sides.Tables) // The restored record does not cover this wave's collections.
				g.keepUsersOut(ctx, config)
			}
		}
	}
	if role == now.State.Live || !g.onRecord(fault.Shard) {
		return err
	}
	return g.closeAgain(ctx, now, fences)
}

// onRecord reports whether a standby shard is sure to be copied again. Until then its fence is the evidence of its loss.
func (g *Guard) onRecord(shard int) bool {
	state := g.term.Latest()
	return state.Halt != nil && !state.Halt.Is(plan.RecordBehind) || slices.ContainsFunc(state.Jobs, func(j plan.Job) bool { return j.Kind == plan.Reset && j.HasShard(shard) })
}

// closeAgain closes a standby that has gone back to a time when it was open, or finishes a closing that was cut off.
// It does not wait for the reset, which needs the live side.
func (g *Guard) closeAgain(ctx context.Context, now schedule.Situation, fences []storedFence) error {
	standby := now.Direction.Standby
	return fanout.Each(ctx, fences, fanout.NoLimit, func(ctx context.Context, f storedFence) error {
		if !g.onRecord(f.shard) {
			return nil
		}
		switch {
		case errors.Is(f.err, side.ErrNotPrepared) && (f.role == side.Source || reachedDirectly(standby)):
			if runs, err := g.stillRuns(ctx, now); !runs {
				return err
			}
			prepare := g.term.PrepareAsItIs
			if f.role == side.Target {
				prepare = g.term.PrepareTarget
			}
			if err := prepare(ctx, now.Sides); err != nil {
				return fmt.Errorf("close the %s again: %w", f.role, err)
			}
		case f.err != nil:
			return nil
		case !f.behind(now.State):
			if unfinished, err := standby.Unfinished(ctx); err != nil || !unfinished {
				return err
			}
		}
		_, err := standby.MoveFence(ctx, f.shard, f.recorded(now.State))
		return err
	})
}

// sightStandby notes how a source's tables are while it has a closed fence.
func (g *Guard) sightStandby(ctx context.Context, now schedule.Situation, closed side.Fence) error {
	_, err := g.sight(ctx, now.Direction.Standby, now.Sides.ClosedAfter(now.State.Live), func(bool) bool {
		fence, err := now.Direction.Standby.Fence(ctx, 0)
		return err == nil && fence == closed
	})
	return err
}

// stillRuns reports whether a standby that has no fence is known not to have left the migration at an end which the record lacks.
// Either it has gone back in time, or the live side bears the record out.
func (g *Guard) stillRuns(ctx context.Context, now schedule.Situation) (bool, error) {
	restored, err := g.sight(ctx, now.Direction.Standby, now.Sides.ClosedAfter(now.State.Live), func(bool) bool { return false })
	if restored || now.Direction.Live.Store == nil {
		return restored, err
	}
	for _, live := range readFences(ctx, now.Direction.Live, now.State.Live) {
		if live.err != nil || live.Fence != live.recorded(now.State) {
			return false, live.err
		}
	}
	return true, nil
}

// noteShut notes whether the live side has gone back to a time when it was closed. It then
// lacks writes, so it is not opened until the operator has accepted that.
func (g *Guard) noteShut(state *plan.State, fences []storedFence) {
	var text string
	if i := slices.IndexFunc(fences, func(f storedFence) bool { return f.behind(state) && f.Step != side.Live }); i >= 0 {
		text = fmt.Sprintf("the %s is live, and refuses the application until `tidemark recopy`: the fence of shard %d went back to %s", state.Live, i, fences[i].Step)
	}
	g.shut.Store(&text)
}

// inspectLive fails if a live shard has gone back in time.
func (g *Guard) inspectLive(ctx context.Context, now schedule.Situation) error {
	return errors.Join(failureOf(readFences(ctx, now.Direction.Live, now.State.Live), now.State), g.WitnessLive(ctx, now))
}
