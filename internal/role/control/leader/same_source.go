package leader

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// followAborted has a plan take over the tables that aborted migrations have left on its source, or warns that it has another.
func (l *Leader) followAborted(ctx context.Context, p, latest, ended *plan.Plan) ([]side.Problem, error) {
	var left []plan.Owned
	var tables []*record.Table
	taken := record.Names(record.WithEmbedded(p.Tables))
	for _, o := range ended.Settled {
		if o.Owner == side.Source && !slices.Contains(taken, o.Name) {
			left, tables = append(left, o), append(tables, o.Table)
		}
	}
	if len(tables) == 0 {
		return nil, nil
	}
	same, err := l.sameSource(ctx, p, latest, tables)
	if err != nil {
		return nil, err
	}
	if !same {
		return []side.Problem{{
			Text: fmt.Sprintf("the source is not the database in which an aborted migration left table %q, so the gateways will stop serving that migration's tables", tables[0].Name),
			Fix:  "give source.url that database, if this is to be its next wave", Warning: true,
		}}, nil
	}
	p.Settled = append(p.Settled, left...)
	return nil, nil
}

// sameSource reports whether a plan has the source of the latest one, which had these tables.
// If that one's URL no longer answers, as after a failover, a database that has one of those very tables has to be vouched for.
func (l *Leader) sameSource(ctx context.Context, p, latest *plan.Plan, tables []*record.Table) (same bool, err error) {
	if spec.SamePlace(latest.File.Source.URL, p.File.Source.URL) {
		return true, nil
	}
	var before map[string]string
	unanswered := l.askSource(ctx, latest, func(ctx context.Context, source *side.Capabilities) (err error) {
		if source.Holder != nil {
			before, err = source.Holder.Holdings(ctx)
		}
		return err
	})
	err = l.askSource(ctx, p, func(ctx context.Context, source *side.Capabilities) error {
		if unanswered == nil && source.Holder != nil {
			now, err := source.Holder.Holdings(ctx)
			same = maps.Equal(now, before)
			return err
		}
		found, _, err := source.Catalog.Describe(ctx, record.Names(tables))
		same = slices.ContainsFunc(found, func(t *record.Table) bool { return among(tables, t) })
		return err
	})
	if err != nil {
		return false, fmt.Errorf("ask the source whether it is the earlier migration's: %w", err)
	}
	if same && unanswered != nil {
		err = unlessVouchedFor(p, side.Source, unanswered)
	}
	return same, err
}

// askSource opens a plan's source for one question, as no migration.
func (l *Leader) askSource(ctx context.Context, p *plan.Plan, ask func(context.Context, *side.Capabilities) error) error {
	ctx, cancel := context.WithTimeout(ctx, holdingsTimeout)
	defer cancel()
	config := p.Config(side.Source)
	config.Migration, config.Tables = "", nil
	source, err := l.term.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	return ask(ctx, source.As)
}

// among reports whether one of some tables has the name and the identity of t.
func among(tables []*record.Table, t *record.Table) bool {
	return t.Identity != "" && slices.ContainsFunc(tables, func(other *record.Table) bool { return other.Name == t.Name && other.Identity == t.Identity })
}
