package state

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/side"
)

// ReleaseExcluded takes some tables out of the fence of a side that is about to be closed for good. It waits for their users.
func (s State) ReleaseExcluded(ctx context.Context, excluded Planned) error {
	if len(excluded.Names) == 0 {
		return nil
	}
	if fence, err := s.Fence(ctx); errors.Is(err, side.ErrNotPrepared) {
		return nil
	} else if err != nil || fence.Step != side.Retired {
		return err
	}
	tables, err := collect[uint32](ctx, s, `
		SELECT t.root::oid FROM _tidemark.tables t JOIN _tidemark.planned($1, $2) p ON (p.root, p.name) = (t.root::oid, t.name)
		WHERE NOT t.released AND t.root NOT IN (SELECT member FROM _tidemark.row_security)`, excluded.Schemas, excluded.Names)
	if err != nil {
		return err
	}
	return s.eachTable(ctx, tables, users, "SELECT _tidemark.release($2::oid, $3) FROM _tidemark.migration WHERE id = $1")
}
