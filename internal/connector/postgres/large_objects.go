package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// largeObjectRisks names a database that has large objects. Any column may hold their numbers, as text does for some ORMs, so the catalogs cannot rule them out.
func (s *Side) largeObjectRisks(ctx context.Context) ([]side.Problem, error) {
	var exist bool
	if err := s.Pools.Control.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_catalog.pg_largeobject_metadata)").Scan(&exist); err != nil || !exist {
		return nil, err
	}
	return []side.Problem{{
		Lost: "large_objects",
		Text: "the database has large objects, which are not moved, and a column of any type may hold their numbers",
		Fix:  "put the content of those that the tables refer to in a bytea column, and remove them all with lo_unlink",
	}}, nil
}
