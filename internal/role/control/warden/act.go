package warden

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

// act stops at the first action that fails.
func (r *round) act(ctx context.Context, actions []standing.Action) error {
	for _, action := range actions {
		do := r.change
		if action.Act == standing.Note {
			do = r.note
		}
		if err := do(ctx, action); err != nil {
			return err
		}
	}
	return nil
}

// note does not wait for both sides to open under the new record, as Term.Decide would.
func (r *round) note(ctx context.Context, action standing.Action) error {
	event := action.Event
	if !r.question.Past {
		event = migration.During{Migration: r.now.State.Migration, Event: event}
	}
	_, err := r.term.Apply(ctx, event)
	return err
}

// change does nothing once the record has moved on from the one that the action was decided under.
func (r *round) change(ctx context.Context, action standing.Action) error {
	role := r.question.Of
	if err := r.acting[role].Acquire(ctx); err != nil {
		return err
	}
	defer r.acting[role].Release()
	if action.Wave != "" && action.Act != standing.KeepOut {
		if !r.opening.TryLock() {
			return nil
		}
		defer r.opening.Unlock()
	}
	if r.term.Latest().Revision != r.now.Revision {
		return nil
	}
	switch action.Act {
	case standing.TakeBack:
		return r.takeBack(ctx, r.now.Sides, role)
	case standing.CloseMoved:
		return r.closeMoved(ctx, r.now.Sides)
	case standing.FinishReclosing:
		return r.finishReclosing(ctx, r.now.Sides.Plan, r.now.State)
	case standing.KeepOut:
		r.term.Note(ctx, "keep users out of the restored target", r.keepOut(ctx, action.Wave))
		return nil
	case standing.Yield:
		return r.on(ctx, role, action.Wave, func(s side.Side) error { return yieldAgain(ctx, s, r.now.Sides.Plan, r.past(action.Wave)) })
	case standing.Keep:
		return r.on(ctx, role, action.Wave, func(s side.Side) error {
			if s.As.Keeper == nil {
				return nil
			}
			return s.As.Keeper.KeepFence(ctx)
		})
	}
	return r.on(ctx, role, action.Wave, func(s side.Side) error {
		return fanout.Each(ctx, action.Shards, fanout.NoLimit, func(ctx context.Context, shard int) error {
			_, err := s.MoveFence(ctx, shard, action.To)
			return err
		})
	})
}

func (r *round) keepOut(ctx context.Context, wave string) error {
	config := r.config(side.Target, wave)
	if config.Finished = true; !r.question.Past { // The restored record does not cover the running migration's collections.
		config.Tables = slices.Concat(config.Tables, r.now.Sides.Tables)
	}
	return r.with(ctx, config, func(target side.Side) error {
		if target.As.Keeper == nil {
			return nil
		}
		return target.As.Keeper.KeepFence(ctx)
	})
}

// LetOpen keeps the rounds from closing an ended migration's target that the operator is taking as it is stored, until done is called.
func (w *Warden) LetOpen() (done func()) {
	w.opening.RLock()
	return w.opening.RUnlock
}
