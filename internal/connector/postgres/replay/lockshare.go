package replay

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// turnFor is turnAt for the tables of some changes, followed by requireUnexposed.
func (s *Receiver) turnFor(ctx context.Context, changes []side.Change) ([]store.Query, error) {
	if len(changes) == 0 {
		return nil, nil
	}
	var tables []*catalog.Relation
	seen := map[*record.Table]bool{}
	for i := range changes {
		if t := changes[i].Table; !seen[t] {
			table, err := s.replayedAs(ctx, t)
			if err != nil {
				return nil, err
			}
			seen[t], tables = true, append(tables, table.Relation)
		}
	}
	turn, err := s.reader.TurnAt(ctx, tables...)
	return append(turn, s.RequireUnexposed(tables)), err
}
