package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Probe implements side.Prober, with an empty statement.
func (s *Side) Probe(ctx context.Context) error { return s.pools.control.Ping(ctx) }

// Activity implements side.Prober. It counts the sessions that hold a snapshot, because only a
// privileged user may see the state of another's session. One that waits for its commit holds none.
func (s *Side) Activity(ctx context.Context) (side.Activity, error) {
	activity := side.Activity{ScansApart: s.pools.standbys.Any(ctx)}
	err := s.pools.control.QueryRow(ctx, `
		SELECT count(*), (pg_current_wal_insert_lsn() - '0/0')::int8 FROM pg_stat_activity
		WHERE usename <> session_user AND datid IS NOT NULL AND backend_xmin IS NOT NULL`).Scan(&activity.Statements, &activity.LogBytes)
	return activity, err
}
