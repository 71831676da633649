package serve

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// fenceOfMoved returns a fence's refusal if a refused transaction names a table that an earlier wave has moved.
// Outside a migration only the latest wave's fence is asked, and the others' refusals look like a lack of rights.
func (s *Server) fenceOfMoved(ctx context.Context, txn side.Txn) error {
	var tables []uint32
	for _, op := range txn {
		r, err := s.Relation(ctx, op.Table)
		if err != nil {
			return s.refusal(err)
		}
		tables = append(tables, r.OID)
	}
	var moved bool
	if err := s.Pools.Gateway.QueryRow(ctx, "SELECT $1::oid[] && ARRAY("+state.MovedTables+")", tables).Scan(&moved); err != nil {
		return fmt.Errorf("%w: look for moved tables: %s", side.ErrUnavailable, err.Error())
	}
	if moved {
		return &side.FencedError{Fence: side.Fence{Step: side.Retired}}
	}
	return nil
}
