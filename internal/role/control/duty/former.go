package duty

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

// CloseFormer closes the tables that a target serves on each former primary of the source that has been met.
// Nothing else of Tidemark's uses such a server, but the application may.
func (t *Term) CloseFormer(ctx context.Context) error {
	state := t.Latest().State
	if state.Switch != nil || state.Halt.Is(plan.RecordBehind) {
		return nil
	}
	var met []string
	for address := range t.connections.reigns.metFormer.Range {
		met = append(met, address.(string))
	}
	return errors.Join(fanout.All(len(met), fanout.NoLimit, func(i int) error { return t.closeFormerAt(ctx, state, met[i]) })...)
}

func (t *Term) closeFormerAt(ctx context.Context, state *plan.State, address string) error {
	t.connections.reigns.metFormer.Delete(address)
	ctx, cancel := context.WithTimeout(ctx, LookTimeout)
	defer cancel()
	there := NewConnections(t.connections.Records, func(ctx context.Context, config side.Config) (side.Side, error) {
		config.Reigns = formerReigns{&t.connections.reigns, address}
		return t.connections.plain(ctx, config)
	})
	err := (&Term{Term: t.Term, Notices: t.Notices, Open: there.Open, connections: there}).closeSource(ctx, state, address)
	if err == nil || errors.Is(err, side.ErrNoFormer) {
		return nil
	}
	t.connections.reigns.MetFormer(address)
	return err
}

func (t *Term) closeSource(ctx context.Context, state *plan.State, address string) error {
	p, err := t.Plan(ctx)
	switch {
	case err != nil || !p.Matches(state) || len(p.ClosedAfter(state.Live)) == 0:
		return err
	case state.Stage == plan.Ended:
		return t.closeUnlessReopened(ctx, p, state, address)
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
	if err != nil || !needed {
		return err
	}
	if _, err = source.MoveFence(ctx, 0, closed); err == nil && fence.Step != side.Standby {
		_, err = t.Apply(ctx, closedFormer)
	}
	return err
}

var closedFormer = migration.Noted{Text: "closed a former primary of the source; what its moved tables took meanwhile is not on the target"}

// closeUnlessReopened leaves alone the tables that have been reopened on purpose since it closed them.
func (t *Term) closeUnlessReopened(ctx context.Context, p *plan.Plan, state *plan.State, address string) error {
	config := p.Config(side.Source)
	config.Migration, config.Tables = "", nil
	source, err := t.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	past, names := Ended(p, state)
	server := p.Migration + "@" + address
	seen, err := t.LoadSighting(ctx, server)
	if err == nil && seen == "" { // an earlier version kept one for all servers
		seen, err = t.LoadSighting(ctx, p.Migration)
	}
	if err != nil || source.As.Recloser == nil {
		return err
	}
	if _, undone, err := source.As.Recloser.Sight(ctx, names, seen); err != nil {
		return err
	} else if seen != "" && !undone {
		if found, err := Relapse(ctx, t.Open, p, side.Source, past); found == nil {
			return err
		}
	}
	// Without a sighting, the next look goes on with a closing that fails.
	if err = t.SaveSighting(ctx, server, ""); err == nil {
		err = t.RecloseFinished(ctx, p, state)
	}
	if err == nil {
		seen, _, err = source.As.Recloser.Sight(ctx, names, "")
	}
	if err == nil {
		err = t.SaveSighting(ctx, server, seen)
	}
	if err == nil {
		_, err = t.Apply(ctx, closedFormer)
	}
	return err
}
