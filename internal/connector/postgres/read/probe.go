package read

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Probe implements side.Prober, with an empty statement.
func (s *Reader) Probe(ctx context.Context) error { return s.Pools.Control.Ping(ctx) }

// Activity implements side.Prober. It counts the sessions that hold a snapshot, because only a
// privileged user may see the state of another's session. One that waits for its commit holds none.
func (s *Reader) Activity(ctx context.Context) (side.Activity, error) {
	activity := side.Activity{ScansApart: s.Pools.Standbys.Any(ctx)}
	err := s.Pools.Control.QueryRow(ctx, `
		SELECT count(*), (pg_current_wal_insert_lsn() - '0/0')::int8 FROM pg_stat_activity
		WHERE usename <> session_user AND datid IS NOT NULL AND backend_xmin IS NOT NULL`).Scan(&activity.Statements, &activity.LogBytes)
	return activity, err
}
