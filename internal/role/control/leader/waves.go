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
	"github.com/tidemark/tidemark/internal/role/control/integrity"
)

// holdingsTimeout is how long a target may take to say what it holds.
const holdingsTimeout = 10 * time.Second

// followWaves has a plan take over what earlier migrations have moved to its target, and returns the problems with that.
func (l *Leader) followWaves(ctx context.Context, p *plan.Plan, state *plan.State) ([]side.Problem, error) {
	if state.Stage != plan.Ended {
		return nil, nil
	}
	latest, err := l.term.Plan(ctx)
	if errors.Is(err, transport.ErrOtherKey) {
		return []side.Problem{{
			Text: "the earlier migration's plan was sealed with another key, so the gateways will not serve the tables that it or an earlier one moved",
			Fix:  "if this is to be its next wave, first " + integrity.FormerKey, Warning: true,
		}}, nil
	} else if err != nil {
		return nil, err
	}
	p.Past, p.Aborted = latest.PastAfter(state.Live), latest.AbortedAfter(state.Live, p)
	earlier := latest.Legacy(state.Live == side.Target)
	if earlier == nil {
		return nil, nil
	}
	moved := earlier.Moved
	held, err := l.holdings(ctx, p, moved)
	if err != nil {
		return nil, fmt.Errorf("ask the target for an earlier migration's collections: %w", err)
	}
	if spec.Redact(earlier.File.Target.URL) != spec.Redact(p.File.Target.URL) && !l.sameStore(ctx, earlier, moved, held) {
		p.Elsewhere = earlier
		return []side.Problem{{
			Text: fmt.Sprintf("the target is not the store to which an earlier migration moved table %q, so the gateways will stop serving that migration's tables", moved[0].Name),
			Fix:  "give target.url that store, if this is to be its next wave", Warning: true,
		}}, nil
	}
	p.Moved, p.MovedUsers, p.TargetPlace, p.Elsewhere = moved, earlier.MovedUsers, earlier.TargetPlace, earlier.Elsewhere
	var reclosing []string
	if state.Reclosing {
		reclosing = latest.ClosedAfter(state.Live)
	}
	if err := l.noteClosed(ctx, p, held, reclosing); err != nil {
		return nil, fmt.Errorf("ask the source for an earlier migration's tables: %w", err)
	}
	var problems []side.Problem
	for _, t := range p.Tables {
		if slices.ContainsFunc(moved, func(m *record.Table) bool {
			return m.Name == t.Name && m.Collection != t.Collection && held[m.Collection] != ""
		}) {
			problems = append(problems, *p.Clash(t))
		}
	}
	return problems, nil
}

// noteClosed fills in a plan's Closed. A table that is open on the source and gone from the target is no longer moved.
// Those that are still to be closed again after a restore count as closed.
func (l *Leader) noteClosed(ctx context.Context, p *plan.Plan, held map[string]string, reclosing []string) error {
	ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	config := p.Config(side.Source)
	config.Migration, config.Tables = "", nil
	source, err := l.term.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	if source.As.Recloser == nil {
		return nil
	}
	open, err := source.As.Recloser.StillOpen(ctx, record.Names(p.Moved))
	p.Closed = slices.DeleteFunc(record.Names(p.Moved), func(name string) bool { return slices.Contains(open, name) && !slices.Contains(reclosing, name) })
	p.Moved = slices.DeleteFunc(slices.Clone(p.Moved), func(t *record.Table) bool { return held[t.Collection] == "" && !slices.Contains(p.Closed, t.Name) })
	return err
}

// sameStore reports whether the target of the earlier plan is the one that has these holdings.
// If its URL no longer answers, a store that has its collections is taken for it, since it may have moved.
func (l *Leader) sameStore(ctx context.Context, earlier *plan.Plan, moved []*record.Table, held map[string]string) bool {
	if len(held) == 0 {
		return false
	}
	before, err := l.holdings(ctx, earlier, moved)
	return err != nil || slices.ContainsFunc(moved, func(t *record.Table) bool {
		return held[t.Collection] != "" && held[t.Collection] == before[t.Collection]
	})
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
