package serve

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// forgetFormerIdentities has a table described anew if a transaction would pass over a column that is no longer an identity.
// The server tells of a new identity by refusing the statement, and of a dropped one not at all.
func (s *Server) forgetFormerIdentities(ctx context.Context, txn side.Txn) error {
	var seen []*record.Table
	for _, op := range txn {
		if op.Kind != record.Put && op.Kind != record.Update && op.Kind != record.Add || slices.Contains(seen, op.Table) {
			continue
		}
		seen = append(seen, op.Table)
		known, err := s.Relation(ctx, op.Table)
		if err != nil {
			return err
		}
		spared := identitiesOutsideKey(known)
		if len(spared) == 0 {
			continue
		}
		if now, err := known.Refreshed(ctx, s.Pools.Gateway); err != nil {
			return err
		} else if !slices.Equal(identitiesOutsideKey(now), spared) {
			s.forget(side.Txn{op})
		}
	}
	return nil
}

func identitiesOutsideKey(r *catalog.Relation) (columns []int) {
	for i := range r.Columns {
		if r.Columns[i].AlwaysIdentity && !slices.Contains(r.Table.Key, i) {
			columns = append(columns, i)
		}
	}
	return columns
}
