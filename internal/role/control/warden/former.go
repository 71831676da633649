package warden

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

var closedFormer = migration.Noted{Text: "closed a former primary of the source; what its moved tables took meanwhile is not on the target"}

// closeFormer closes the tables that a target serves on each former primary of the source that has been met.
// Nothing else of Tidemark's uses such a server, but the application may.
func (w *Warden) closeFormer(ctx context.Context, now schedule.Situation) error {
	state := now.State
	if state.Switch != nil || state.Halt.Is(plan.RecordBehind) {
		return nil
	}
	return w.term.EachFormer(func(address string, open side.Opener) error {
		there := &Warden{term: w.term, open: open}
		p, err := w.term.Plan(ctx)
		switch {
		case err != nil || !p.Matches(state) || len(p.ClosedAfter(state.Live)) == 0:
			return err
		case state.Stage == plan.Ended:
			return there.with(ctx, asNoMigration(p), func(source side.Side) error { return there.closeUnlessReopened(ctx, source, p, state, address) })
		case state.Stage == plan.Running:
			return there.with(ctx, p.Config(side.Source), func(source side.Side) error {
				return there.closeRunning(ctx, &plan.Sides{Plan: p, Source: source}, state)
			})
		}
		return nil
	})
}

func (w *Warden) closeRunning(ctx context.Context, sides *plan.Sides, state *plan.State) error {
	found, err := sides.Source.Standing(ctx, 0)
	closed := side.Fence{Attempt: state.Attempt, Step: side.Standby}
	switch {
	case err != nil:
		return err
	case state.Live == side.Source && !found.Prepared():
		return w.closeMoved(ctx, sides)
	case state.Live == side.Source:
		return nil
	case !found.Prepared():
		if err := w.takeBackSource(ctx, sides); err != nil {
			return err
		}
	case found.Fence == closed && !found.Unfinished:
		return nil
	}
	if _, err = sides.Source.MoveFence(ctx, 0, closed); err == nil && found.Fence.Step != side.Standby {
		_, err = w.term.Apply(ctx, closedFormer)
	}
	return err
}

// closeUnlessReopened leaves alone the tables that have been reopened on purpose since it closed them.
func (w *Warden) closeUnlessReopened(ctx context.Context, source side.Side, p *plan.Plan, state *plan.State, address string) error {
	past, names := endedBy(p, state)
	server := p.Migration + "@" + address
	seen, err := w.term.LoadSighting(ctx, server)
	if err == nil && seen == "" { // an earlier version kept one for all servers
		seen, err = w.term.LoadSighting(ctx, p.Migration)
	}
	if err != nil || source.As.TableFencer == nil {
		return err
	}
	if _, undone, err := source.As.TableFencer.Sight(ctx, names, seen); err != nil {
		return err
	} else if seen != "" && !undone {
		if found, err := w.relapse(ctx, p, side.Source, past); found == nil {
			return err
		}
	}
	// Without a sighting, the next look goes on with a closing that fails.
	if err = w.term.SaveSighting(ctx, server, ""); err == nil {
		err = w.recloseEnded(ctx, p, state)
	}
	if err == nil {
		seen, _, err = source.As.TableFencer.Sight(ctx, names, "")
	}
	if err == nil {
		err = w.term.SaveSighting(ctx, server, seen)
	}
	if err == nil {
		_, err = w.term.Apply(ctx, closedFormer)
	}
	return err
}
