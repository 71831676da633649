package read

import (
	"context"
)

// Holdings knows a server by the microsecond at which it started, since a restored copy would have the same system identifier. It fails on a standby.
func (s *Reader) Holdings(ctx context.Context) (map[string]string, error) {
	var name, id string
	err := s.Pools.Control.QueryRow(ctx, `
		SELECT datname, extract(epoch FROM pg_postmaster_start_time()) || '/' || oid
		FROM pg_database WHERE datname = current_database() AND NOT pg_is_in_recovery()`).Scan(&name, &id)
	return map[string]string{name: id}, err
}
