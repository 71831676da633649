package duty

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// relapseTimeout is short, since the stores of an ended migration may be gone.
const relapseTimeout = 5 * time.Second

// successor is a store that a restore may put back in one of the cluster's earlier migrations.
// It then refuses the present one, until that other has been ended there once more.
type successor struct {
	side.Store
	config      side.Config
	connections *Connections
}

// Prepare implements side.Lifecycle.
func (s successor) Prepare(ctx context.Context) error {
	refusal := s.Store.Prepare(ctx)
	if refusal == nil {
		return nil
	}
	if ended, err := s.endEarlier(ctx, true); err != nil || !ended {
		return errors.Join(refusal, err)
	}
	return s.Store.Prepare(ctx)
}

// Retire implements side.Lifecycle. It leaves the store free for the next migration, unless
// that would open a side which went back to before it was live, or leave one open with older fields.
func (s successor) Retire(ctx context.Context, live bool) error {
	if _, err := s.Fence(ctx, 0); errors.Is(err, side.ErrNotPrepared) {
		if _, err := s.endEarlier(ctx, false); err != nil {
			return err
		}
	}
	return s.Store.Retire(ctx, live)
}

func (s successor) endEarlier(ctx context.Context, mayOpen bool) (ended bool, err error) {
	p, err := s.connections.Records.Plan(ctx)
	if err != nil || p.Migration != s.config.Migration {
		return false, err
	}
	role := side.Target
	if s.config.Place == plan.Place(p.Migration, side.Source) {
		role = side.Source
	}
	return EndAgain(ctx, s.connections.plain, p, role, p.Past, mayOpen)
}

// EndAgain ends, as they ended before, those past migrations that one of a plan's sides has a fence of or has only half left.
// Unless it mayOpen the side, it passes over one that ended with the side live and that has it closed,
// or whose moves of fields it has missed: an ended fence could not be closed.
func EndAgain(ctx context.Context, open side.Opener, p *plan.Plan, role side.Role, past []plan.Past, mayOpen bool) (ended bool, err error) {
	for _, earlier := range slices.Backward(past) {
		if role == side.Target && !mayOpen {
			if missed, err := MissedMoves(ctx, open, p, earlier); err != nil {
				return false, fmt.Errorf("see whether the target has gone back into the earlier migration %s: %w", earlier.Migration, err)
			} else if missed != nil {
				continue
			}
		}
		found, err := endOne(ctx, open, p.ConfigOf(earlier, role), role == earlier.Live, mayOpen)
		if err != nil {
			return false, fmt.Errorf("end the earlier migration %s once more: %w", earlier.Migration, err)
		}
		ended = ended || found
	}
	return ended, nil
}

func endOne(ctx context.Context, open side.Opener, config side.Config, live, mayOpen bool) (found bool, err error) {
	s, err := open(ctx, config)
	if err != nil {
		return false, err
	}
	defer s.Close()
	steps, err := fencesOn(ctx, s)
	if found = len(steps) > 0; err == nil && !found {
		found, err = s.Unfinished(ctx)
	}
	if err != nil || !found || live && slices.ContainsFunc(steps, isClosed) && !mayOpen {
		return false, err
	}
	return true, s.Retire(ctx, live)
}

// Relapse returns a past migration that one of a plan's sides is in once more or has only half left, or nil.
func Relapse(ctx context.Context, open side.Opener, p *plan.Plan, role side.Role, past []plan.Past) (*plan.Past, error) {
	ctx, cancel := context.WithTimeout(ctx, relapseTimeout)
	defer cancel()
	for _, earlier := range slices.Backward(past) {
		s, err := open(ctx, p.ConfigOf(earlier, role))
		if err != nil {
			return nil, err
		}
		steps, err := fencesOn(ctx, s)
		found := slices.ContainsFunc(steps, func(step side.FenceStep) bool { return step != side.Retired })
		if err == nil && !found {
			found, err = s.Unfinished(ctx)
		}
		if s.Close(); err != nil {
			return nil, err
		} else if found {
			return &earlier, nil
		}
	}
	return nil, nil
}

// fencesOn returns the step of each shard that has a fence of the side's migration.
func fencesOn(ctx context.Context, s side.Side) (steps []side.FenceStep, err error) {
	for shard := range s.Layout().Shards {
		fence, err := s.Fence(ctx, shard)
		switch _, retired := errors.AsType[*side.FencedError](err); {
		case retired || errors.Is(err, side.ErrNotPrepared):
		case err != nil:
			return nil, err
		default:
			steps = append(steps, fence.Step)
		}
	}
	return steps, nil
}

func isClosed(step side.FenceStep) bool { return step != side.Live }

// RefuseStranding fails if the target is seen to have gone back to a time when an earlier wave had it closed.
// An abort would leave it so, and only a running migration can take it as it is.
func (t *Term) RefuseStranding(ctx context.Context) error {
	if t.Latest().Stage != plan.Running {
		return nil
	}
	p, err := t.Plan(ctx)
	if err != nil || len(p.Moved) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	for _, past := range p.Past {
		if past.Live != side.Target {
			continue
		}
		target, err := t.Open(ctx, p.ConfigOf(past, side.Target))
		if err != nil {
			break // An abort goes ahead while the target is down.
		}
		steps, _ := fencesOn(ctx, target)
		if target.Close(); slices.ContainsFunc(steps, isClosed) {
			return fmt.Errorf("the target has gone back to a time when it was closed for an earlier wave's tables %q, and after an abort nothing could open it; "+
				"put its latest disks back, or run `tidemark recopy` to take them as it now has them, and abort once that has begun its copy", past.Moved)
		}
	}
	return nil
}
