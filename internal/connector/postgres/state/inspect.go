package state

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

// The functions here only read, and need no state to be installed.

const settlePollGap = 50 * time.Millisecond

// Size is a table's size with its partitions.
type Size struct {
	side.Size
	// Pages leaves out large values, which are stored apart.
	Pages int64
	// Guessed says that no statistics give the rows in a page.
	Guessed bool
}

// Sizes estimates tables from their files.
func (s State) Sizes(ctx context.Context, tables []uint32) (map[uint32]Size, error) {
	rows, _ := s.Pool.Query(ctx, `
		SELECT root, coalesce(sum(pages * CASE WHEN reltuples > 0 AND relpages > 0 THEN reltuples / relpages ELSE 40 END), 0)::int8,
		       coalesce(sum(heap + coalesce(pg_relation_size(nullif(reltoastrelid, 0)), 0)), 0)::int8, coalesce(sum(pages), 0)::int8,
		       bool_or(pages > 0 AND NOT (reltuples > 0 AND relpages > 0)), sum(pg_stat_get_tuples_inserted(c.oid))::int8,
		       sum(pg_stat_get_tuples_updated(c.oid) + pg_stat_get_tuples_deleted(c.oid))::int8
		FROM (`+membersQuery+`) AS m JOIN pg_class c ON c.oid = member, pg_relation_size(c.oid) AS heap,
		     div(heap, current_setting('block_size')::int) AS pages
		GROUP BY root`, tables)
	sizes := map[uint32]Size{}
	var table uint32
	var size Size
	_, err := pgx.ForEachRow(rows, []any{&table, &size.Rows, &size.Bytes, &size.Pages, &size.Guessed, &size.Inserts, &size.Updates}, func() error {
		sizes[table] = size
		return nil
	})
	return sizes, err
}

// Settle waits until every commit to these tables that is in the log is visible.
// A transaction keeps its locks until it is, so Settle waits for each present
// writer to end, or to be seen waiting for its client, and so not committing.
func (s State) Settle(ctx context.Context, tables []uint32) error {
	return s.outlast(ctx, tables, "l.mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND a.state IS DISTINCT FROM 'idle in transaction'")
}

// outlast returns once each transaction that now has a lock l on the tables, in a session a, has been seen not to meet a condition.
func (s State) outlast(ctx context.Context, tables []uint32, condition string) error {
	var holders []string
	first := true
	return Poll(ctx, settlePollGap, func() (bool, error) {
		now, err := collect[string](ctx, s, `
			SELECT l.virtualtransaction FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid)
			WHERE l.relation IN (SELECT member FROM (`+membersQuery+`) AS m) AND l.granted
			  AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database()) AND `+condition, tables)
		holders = slices.DeleteFunc(now, func(holder string) bool { return !first && !slices.Contains(holders, holder) })
		first = false
		return len(holders) == 0, err
	})
}

// StuckGrants describes the grants on these tables that closing the side could not revoke.
// Its fix has the owner grant first, so that nobody is without the right for a moment and nothing cascades.
func (s State) StuckGrants(ctx context.Context, tables []uint32, readers []string) ([]side.Problem, error) {
	members, err := collect[uint32](ctx, s, "SELECT member FROM ("+membersQuery+") AS m", tables)
	if err != nil {
		return nil, err
	}
	rows, _ := s.Pool.Query(ctx, `
		SELECT '', format('%s has passed %s on %s to %s, and the fence can revoke only what the owner has granted', giver, rights, name, who),
		       format('GRANT %s ON %s TO %s%s; SET ROLE %s; REVOKE %1$s ON %2$s FROM %3$s; RESET ROLE',
		              rights, name, who, CASE WHEN grantable THEN ' WITH GRANT OPTION' END, giver), false
		FROM (`+fencedGrantsQuery+`) AS g LEFT JOIN pg_attribute a ON (a.attrelid, a.attnum) = (object, g.attnum),
		LATERAL (SELECT object::regclass, passed_on_by::regrole, CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
		                string_agg(concat(privilege, ' (' || quote_ident(attname) || ')'), ', ')
		         FROM pg_catalog.unnest(privileges) AS privilege) AS names (name, giver, who, rights)
		WHERE passed_on_by IS NOT NULL ORDER BY 2`, members, readers)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[side.Problem])
}

// Problems runs a query whose rows are a problem's text, its fix, and whether it is a warning.
// The query may use the tables members, app_users, readers and shared_readers, and service, which has a row if one manages the server's settings.
func (s State) Problems(ctx context.Context, query string, tables []uint32, config side.Config) ([]side.Problem, error) {
	rows, _ := s.Pool.Query(ctx, `
		WITH members AS (`+membersQuery+`),
		     app_users (name) AS (SELECT pg_catalog.unnest($3::text[])), readers (name) AS (SELECT pg_catalog.unnest($2::text[])),
		     shared_readers AS (`+sharedReadersQuery+`),
		     service AS (SELECT WHERE current_setting('allow_alter_system', true) = 'off'
		                 OR EXISTS (SELECT FROM pg_roles WHERE rolname IN ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin')))
		SELECT '', * FROM (`+query+`) AS problems`, tables, config.Readers, config.AppUsers)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[side.Problem])
}
