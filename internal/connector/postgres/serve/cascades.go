package serve

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
)

// unlessCascaded returns a further condition for a read of r, which is false if a delete from one of some tables can cascade to it.
func (s *Server) unlessCascaded(ctx context.Context, r *catalog.Relation, deleted []*record.Table) (string, error) {
	if len(deleted) == 0 {
		return "", nil
	}
	var oids []string
	for _, t := range deleted {
		parent, err := s.Relation(ctx, t)
		if err != nil {
			return "", err
		}
		oids = append(oids, fmt.Sprint(parent.OID))
	}
	return fmt.Sprintf(` AND NOT EXISTS (WITH RECURSIVE above (oid, own) AS (SELECT %d::pg_catalog.oid, true UNION
		SELECT confrelid, false FROM above JOIN pg_catalog.pg_constraint ON conrelid OPERATOR(pg_catalog.=) above.oid AND confdeltype OPERATOR(pg_catalog.=) 'c')
		SELECT FROM above WHERE NOT own AND oid OPERATOR(pg_catalog.=) ANY ('{%s}'))`, r.OID, store.List(oids)), nil
}
