package leader

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// holdingsTimeout is how long a store may take to say what it holds.
const holdingsTimeout = 10 * time.Second

// followWaves has a plan take over what earlier migrations have left on its stores, and returns the problems with that.
func (l *Leader) followWaves(ctx context.Context, p *plan.Plan, state *plan.State) ([]side.Problem, error) {
	if state.Stage != plan.Ended {
		return nil, nil
	}
	latest, err := l.term.Plan(ctx)
	if errors.Is(err, transport.ErrOtherKey) {
		return []side.Problem{{
			Text: "the earlier migration's plan was sealed with another key, so the gateways will not serve the tables that it or an earlier one moved",
			Fix:  "if this is to be its next wave, first " + warden.FormerKey, Warning: true,
		}}, nil
	} else if err != nil {
		return nil, err
	}
	p.Past = latest.PastAfter(state)
	ended, own := latest.Ended(state.Live), record.Names(record.WithEmbedded(p.Tables))
	for _, o := range ended.Settled {
		if o.Table == nil && !slices.Contains(own, o.Name) {
			p.Settled = append(p.Settled, o)
		}
	}
	warnings, err := l.followAborted(ctx, p, latest, ended)
	if err != nil {
		return nil, err
	}
	problems, err := l.followMoved(ctx, p, latest, ended.Elsewhere(), state)
	if err == nil {
		err = l.noteClosedElsewhere(ctx, p, latest, state)
	}
	p.Bans = side.Bans{}
	for _, name := range p.MovedNames() {
		if users, bound := latest.Bans[name]; bound && !slices.Contains(own, name) {
			p.Bans[name] = users
		}
	}
	return append(warnings, problems...), err
}

// followMoved has a plan take over what earlier migrations have moved to its target, and returns the problems with that.
func (l *Leader) followMoved(ctx context.Context, p, latest *plan.Plan, legacy []*plan.Plan, state *plan.State) ([]side.Problem, error) {
	earlier, held, err := l.wavesToTarget(ctx, p, legacy)
	if err != nil {
		return nil, fmt.Errorf("ask the target for an earlier migration's collections: %w", err)
	}
	var warnings []side.Problem
	if len(legacy) > 0 && earlier != legacy[0] {
		warnings = []side.Problem{{
			Text: fmt.Sprintf("the target is not the store to which an earlier migration moved table %q, so the gateways will serve that migration's tables apart, "+
				"and none whose name this one takes", legacy[0].Moved()[0].Name),
			Fix: "give target.url that store, if this is to be its next wave", Warning: true,
		}}
	}
	for _, part := range legacy {
		p.Inherit(part, part == earlier)
	}
	if earlier == nil {
		return warnings, nil
	}
	var reclosing []string
	if state.Reclosing {
		reclosing = latest.ClosedAfter(state.Live)
	}
	if err := l.noteClosed(ctx, p, held, reclosing); err != nil {
		return nil, fmt.Errorf("ask the source for an earlier migration's tables: %w", err)
	}
	clashes, err := l.clashes(ctx, p, latest, state.Live, held)
	return append(warnings, clashes...), err
}

// wavesToTarget finds a plan's target among those of a legacy, and returns that one's part and what it holds of it, or nil.
// A URL counts first, since sameStore may take the target for one that is gone.
func (l *Leader) wavesToTarget(ctx context.Context, p *plan.Plan, legacy []*plan.Plan) (*plan.Plan, map[string]string, error) {
	for _, earlier := range legacy {
		if spec.SamePlace(earlier.File.Target.URL, p.File.Target.URL) {
			held, err := l.holdings(ctx, p, earlier.Moved())
			return earlier, held, err
		}
	}
	for _, earlier := range legacy {
		held, err := l.holdings(ctx, p, earlier.Moved())
		if err != nil {
			return nil, nil, err
		}
		if same, err := l.sameStore(ctx, p, earlier, held); same || err != nil {
			return earlier, held, err
		}
	}
	return nil, nil, nil
}

// clashes refuses each table that would take the name or the collection of one that the target serves, though that be empty.
// The moved table itself may move again, once it has been reopened on the source.
func (l *Leader) clashes(ctx context.Context, p, latest *plan.Plan, live side.Role, held map[string]string) (problems []side.Problem, err error) {
	served := *p
	served.Unsettle(func(o plan.Owned) bool { return o.Table == nil || held[o.Table.Collection] == "" })
	closed := latest.ClosedAfter(live)
	reopened := slices.DeleteFunc(served.Moved(), func(moved *record.Table) bool {
		return !slices.Contains(closed, moved.Name) || !among(p.Tables, moved) ||
			!slices.ContainsFunc(p.Tables, func(t *record.Table) bool { return t.Name == moved.Name && t.Collection == moved.Collection })
	})
	if len(reopened) > 0 {
		if same, err := l.sameSource(ctx, p, latest, reopened); err != nil {
			return nil, err
		} else if same {
			served.Unsettle(func(o plan.Owned) bool { return slices.Contains(reopened, o.Table) })
		}
	}
	for _, t := range p.Tables {
		if clash := served.Clash(t); clash != nil {
			clash.Fix += "; or, if nothing uses the earlier table's collection in MongoDB any more, drop that"
			problems = append(problems, *clash)
		}
	}
	return problems, nil
}

// noteClosed notes which of a plan's moved tables are closed. A table that is open on the source and gone from the target is no longer moved.
// Those that are still to be closed again after a restore count as closed.
func (l *Leader) noteClosed(ctx context.Context, p *plan.Plan, held map[string]string, reclosing []string) error {
	return l.askSource(ctx, p, func(ctx context.Context, source *side.Capabilities) error {
		if source.TableFencer == nil {
			return nil
		}
		moved := p.Moved()
		names := record.Names(record.WithEmbedded(moved))
		open, err := source.TableFencer.StillOpen(ctx, names)
		p.NoteClosed(slices.DeleteFunc(names, func(name string) bool { return slices.Contains(open, name) && !slices.Contains(reclosing, name) }))
		p.Unsettle(func(o plan.Owned) bool {
			return slices.Contains(moved, o.Table) && held[o.Table.Collection] == "" && !slices.Contains(o.Closed, o.Name)
		})
		return err
	})
}

// noteClosedElsewhere adds to those the tables that have gone from its source to other targets, and have not been reopened.
func (l *Leader) noteClosedElsewhere(ctx context.Context, p, latest *plan.Plan, state *plan.State) error {
	var tables []*record.Table
	closed, here := latest.ClosedAfter(state.Live), p.Closed()
	for _, other := range p.Elsewhere() {
		for _, t := range record.WithEmbedded(other.Moved()) {
			if slices.Contains(closed, t.Name) && !slices.Contains(here, t.Name) {
				tables = append(tables, t)
			}
		}
	}
	if len(tables) == 0 {
		return nil
	}
	if same, err := l.sameSource(ctx, p, latest, tables); err != nil || !same {
		return err
	}
	err := l.askSource(ctx, p, func(ctx context.Context, source *side.Capabilities) error {
		if source.TableFencer == nil {
			return nil
		}
		open, err := source.TableFencer.StillOpen(ctx, record.Names(tables))
		for _, t := range tables {
			if !slices.Contains(record.Names(record.WithEmbedded(p.Tables)), t.Name) && (state.Reclosing || !slices.Contains(open, t.Name)) {
				here = append(here, t.Name)
			} else if !state.Reclosing && slices.Contains(open, t.Name) {
				p.ForgetElsewhere(t)
			}
		}
		p.NoteClosed(here)
		return err
	})
	if err != nil {
		return fmt.Errorf("ask the source for an earlier migration's tables: %w", err)
	}
	return nil
}

// sameStore reports whether a plan's target, which has these holdings, is that of the earlier plan.
// If the earlier URL no longer answers, a store that has its collections has to be vouched for.
func (l *Leader) sameStore(ctx context.Context, p, earlier *plan.Plan, held map[string]string) (bool, error) {
	if len(held) == 0 {
		return false, nil
	}
	before, err := l.holdings(ctx, earlier, earlier.Moved())
	if err != nil {
		return true, unlessVouchedFor(p, side.Target, err)
	}
	return slices.ContainsFunc(earlier.Moved(), func(t *record.Table) bool {
		return held[t.Collection] != "" && held[t.Collection] == before[t.Collection]
	}), nil
}

func (l *Leader) holdings(ctx context.Context, p *plan.Plan, tables []*record.Table) (map[string]string, error) {
	ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	config := p.Config(side.Target)
	config.Migration, config.Tables = "", tables
	target, err := l.term.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	if target.As.Holder == nil {
		return nil, nil
	}
	return target.As.Holder.Holdings(ctx)
}
