package primary

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark/tidemark/internal/connector/postgres/state"
)

// claimPrefix and a number name the schema by which an operator says that a server is the real primary.
const claimPrefix = "tidemark_primary_"

// sightingQuery has two statements, because some services withhold the functions of the second.
const sightingQuery = `
	SET LOCAL search_path = pg_catalog;
	SELECT concat_ws(' ', NOT pg_is_in_recovery(), extract(epoch FROM pg_postmaster_start_time()), coalesce(max(substring(nspname, '[0-9]+')::int), 0))
	FROM pg_namespace WHERE nspname ~ '^` + claimPrefix + `[0-9]{1,9}$' AND pg_has_role(nspowner, session_user, 'MEMBER');
	SELECT concat_ws(' ', system_identifier, CASE WHEN pg_is_in_recovery() THEN (pg_control_recovery()).min_recovery_end_timeline
	                                              ELSE concat('x', left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int8 END)
	FROM pg_control_system()`

// sighting is what a server says of itself. Two addresses of one server give the same.
type sighting struct {
	primary bool
	started string
	// system and timeline are 0 where they are withheld.
	system          int64
	claim, timeline uint64
}

func sight(ctx context.Context, conn *pgconn.PgConn) (s sighting, err error) {
	results, err := conn.Exec(ctx, sightingQuery).ReadAll()
	if err != nil && (state.Transient(err) || len(results) < 2 || len(results[1].Rows) == 0) {
		return s, err
	}
	history := "0 0"
	if err == nil {
		history = string(results[2].Rows[0][0])
	}
	_, err = fmt.Sscan(string(results[1].Rows[0][0])+" "+history, &s.primary, &s.started, &s.claim, &s.system, &s.timeline)
	return s, err
}

// A reign orders the primaries of one system: by the operator's claim, and then by timeline. Its lowest
// bit says that Tidemark has followed that primary, which rules out the earlier ones. Until then they are only in doubt.
const (
	followed   = 1
	claimShift = 33
)

func (s sighting) reign() uint64 { return s.claim<<claimShift | s.timeline<<1 }

// wayOn says how to settle which primary is the real one, given the latest reign.
func wayOn(latest uint64) string {
	return fmt.Sprintf("run `CREATE SCHEMA %s%d` in its database, as the migration's user", claimPrefix, latest>>claimShift+1)
}

func twoPrimaries(one, other *server, latest uint64) error {
	if one.seen.reign() > other.seen.reign() {
		one, other = other, one
	}
	return fmt.Errorf("%w: both %s (timeline %d) and %s (timeline %d) take writes (fix: if the application has failed over to the second, "+
		"stop the first or make it a standby; to go on with either beside the other, %s)",
		ErrDisputed, one.address, one.seen.timeline, other.address, other.seen.timeline, wayOn(max(latest, other.seen.reign())))
}

func deposed(s *server, latest uint64) error {
	return fmt.Errorf("%w: %s takes writes on timeline %d, but another server has been made the primary since, and is out of reach "+
		"(fix: bring that one back; if this one is the real primary, %s)", ErrDisputed, s.address, s.seen.timeline, wayOn(latest))
}
