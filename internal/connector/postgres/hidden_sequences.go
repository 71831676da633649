package postgres

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/rules"
	"github.com/tidemark/tidemark/internal/core/record"
)

// drawing is one way in which a column has drawn on a sequence.
type drawing struct {
	table       uint32
	column, way string
}

// hiddenSequences returns the columns whose sequence a rollback cannot move. It tries each default once, since a switch's pause has no time for that.
func (s *Side) hiddenSequences(ctx context.Context, r *catalog.Relation) (takeovers []record.Takeover, err error) {
	for _, column := range slices.Sorted(maps.Keys(r.Drawn)) {
		key := drawing{r.OID, column, r.Drawn[column]}
		counted, known := s.counted.Load(key)
		if !known {
			counters, err := rules.Counters(ctx, s.pools.control, r)
			if err != nil {
				return nil, err
			}
			counted = slices.ContainsFunc(counters, func(c rules.Counter) bool { return c.Column == r.Place(column) })
			s.counted.Store(key, counted)
		}
		if !counted.(bool) {
			takeovers = append(takeovers, r.Table.Takeover(record.SequenceTakeover, column))
		}
	}
	return takeovers, nil
}
