package postgres

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/record"
)

// replayed is a table with the rules that replay has to make up for.
type replayed struct {
	*catalog.Relation
	// version is that of the rules. Each batch checks it while it holds the table's lock.
	version  int64
	links    []*link
	counters []rules.Counter
}

// replayedAs returns what is known of a table, and reads it if nothing is.
func (s *Side) replayedAs(ctx context.Context, t *record.Table) (*replayed, error) {
	if known, ok := s.replayed.Load(t); ok {
		return known.(*replayed), nil
	}
	r, err := s.relation(ctx, t)
	if err != nil {
		return nil, err
	}
	version, err := s.state.RulesVersion(ctx, r.OID)
	if err != nil {
		return nil, err
	}
	set, err := rules.Load(ctx, s.pools.control, r)
	if err != nil {
		return nil, err
	}
	table := &replayed{Relation: r, version: version, links: linksOf(r, set.ForeignKeys), counters: set.Counters}
	s.replayed.Store(t, table)
	return table, nil
}

// linked reports whether a column is part of a foreign key, at either end.
func (t *replayed) linked(column int) bool {
	return slices.ContainsFunc(t.links, func(l *link) bool { return slices.Contains(l.columns, column) })
}
