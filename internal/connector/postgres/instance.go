package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Instance = (*Side)(nil)

// InstanceID knows a server by the microsecond at which it started. A restored copy would have the same system identifier.
func (s *Side) InstanceID(ctx context.Context) (id string, err error) {
	err = s.pools.control.QueryRow(ctx, `
		SELECT extract(epoch FROM pg_postmaster_start_time()) || '/' || oid
		FROM pg_database WHERE datname = current_database() AND NOT pg_is_in_recovery()`).Scan(&id)
	return id, err
}
