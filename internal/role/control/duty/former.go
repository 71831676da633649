package duty

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// CloseFormer closes the tables that a target serves on a former primary of the source, if one has been met.
// Nothing else of Tidemark's uses that server, but the application may.
func (t *Term) CloseFormer(ctx context.Context) error {
	state := t.Latest().State
	if state.Switch != nil || state.Halt.Is(plan.RecordBehind) || !t.connections.reigns.metFormer.Swap(false) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, LookTimeout)
	defer cancel()
	there := NewConnections(t.connections.Records, func(ctx context.Context, config side.Config) (side.Side, error) {
		config.Reigns = formerReigns{&t.connections.reigns}
		return t.connections.plain(ctx, config)
	})
	err := (&Term{Term: t.Term, Notices: t.Notices, Open: there.Open, connections: there}).closeSource(ctx, state)
	if err == nil || errors.Is(err, side.ErrNoFormer) {
		return nil
	}
	t.connections.reigns.metFormer.Store(true)
	return err
}

func (t *Term) closeSource(ctx context.Context, state *plan.State) error {
	p, err := t.Plan(ctx)
	switch {
	case err != nil || !p.Matches(state) || len(p.ClosedAfter(state.Live)) == 0:
		return err
	case state.Stage == plan.Ended:
		return t.RecloseFinished(ctx, p, state)
	case state.Stage != plan.Running:
		return nil
	}
	source, err := t.Open(ctx, p.Config(side.Source))
	if err != nil {
		return err
	}
	defer source.Close()
	sides, closed := &plan.Sides{Plan: p, Source: source}, side.Fence{Attempt: state.Attempt, Step: side.Standby}
	fence, err := source.Fence(ctx, 0)
	if errors.Is(err, side.ErrNotPrepared) && state.Live == side.Source {
		return t.RecloseMoved(ctx, sides)
	} else if errors.Is(err, side.ErrNotPrepared) {
		err = t.PrepareAsItIs(ctx, sides)
	}
	needed := state.Live == side.Target
	if err == nil && fence == closed {
		needed, err = source.Unfinished(ctx)
	}
	if err == nil && needed {
		_, err = source.MoveFence(ctx, 0, closed)
	}
	return err
}
