package store

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/postgres/wal"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// fewestProcesses are a control node, a worker and a gateway.
	fewestProcesses = 3
	// A process has at most mostConnections, and needs usualConnections while it copies.
	// A gateway has its own in place of a worker's reads.
	mostConnections  = controlConnections + ReadConnections
	usualConnections = 1 + ReadConnections
	// sharedConnections are those of replay and of the log's helpers, and what a busy gateway has beyond mostConnections.
	sharedConnections = ReplayConnections + wal.Helpers + GatewayConnections - ReadConnections
)

// freeConnections gives the connections that this user could have under the tightest limit, and the way to raise that.
// Its own are counted as free, since they are the migration's.
const freeConnections = `
	WITH others AS (SELECT * FROM pg_stat_activity WHERE datid IS NOT NULL AND usesysid IS NOT NULL
	                AND (usename, application_name) IS DISTINCT FROM (session_user, 'tidemark')),
	me AS (SELECT * FROM pg_roles WHERE rolname = session_user)
	SELECT current_setting('max_connections')::int - current_setting('superuser_reserved_connections')::int
	       - coalesce(current_setting('reserved_connections', true), '0')::int - (SELECT count(*) FROM others),
	       'raise max_connections and restart the server, or run fewer workers'
	UNION ALL
	SELECT rolconnlimit - (SELECT count(*) FROM others WHERE usesysid = me.oid), format('ALTER ROLE %I CONNECTION LIMIT -1; -- or run fewer workers', rolname)
	FROM me WHERE rolconnlimit >= 0 AND NOT rolsuper
	UNION ALL
	SELECT datconnlimit - (SELECT count(*) FROM others WHERE datid = d.oid), format('ALTER DATABASE %I CONNECTION LIMIT -1; -- or run fewer workers', d.datname)
	FROM pg_database d, me WHERE d.datname = current_database() AND datconnlimit >= 0 AND NOT rolsuper
	ORDER BY 1 LIMIT 1`

// CheckConnections refuses a server that lacks the connections which the cluster
// will use, and warns if it lacks those that it could.
func (s *Store) CheckConnections(ctx context.Context) ([]side.Problem, error) {
	var free int
	var fix string
	if err := s.Pools.Control.QueryRow(ctx, freeConnections).Scan(&free, &fix); err != nil {
		return nil, err
	}
	processes := max(s.Config.Processes, fewestProcesses)
	needed, most := processes*usualConnections+ReplayConnections, processes*mostConnections+sharedConnections
	if free >= most {
		return nil, nil
	}
	return []side.Problem{{
		Text: fmt.Sprintf("the server has %d connections to spare, and a migration by %d processes needs %d and may use %d", max(free, 0), processes, needed, most),
		Fix:  fix, Warning: free >= needed,
	}}, nil
}
