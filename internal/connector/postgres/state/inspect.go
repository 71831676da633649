package state

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/side"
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
		       bool_or(pages > 0 AND NOT (reltuples > 0 AND relpages > 0))
		FROM (`+membersQuery+`) AS m JOIN pg_class c ON c.oid = member, pg_relation_size(c.oid) AS heap,
		     div(heap, current_setting('block_size')::int) AS pages
		GROUP BY root`, tables)
	sizes := map[uint32]Size{}
	var table uint32
	var size Size
	_, err := pgx.ForEachRow(rows, []any{&table, &size.Rows, &size.Bytes, &size.Pages, &size.Guessed}, func() error {
		sizes[table] = size
		return nil
	})
	return sizes, err
}

// Settle waits until every commit to these tables that is in the log is visible.
// A transaction keeps its locks until it is, so Settle waits for each present
// writer to end, or to be seen waiting for its client, and so not committing.
func (s State) Settle(ctx context.Context, tables []uint32) error {
	var writers []string
	first := true
	return Poll(ctx, settlePollGap, func() (bool, error) {
		now, err := collect[string](ctx, s, `
			SELECT l.virtualtransaction FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid)
			WHERE l.relation IN (SELECT member FROM (`+membersQuery+`) AS m) AND l.granted
			  AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
			  AND l.mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND a.state IS DISTINCT FROM 'idle in transaction'`, tables)
		writers = slices.DeleteFunc(now, func(writer string) bool { return !first && !slices.Contains(writers, writer) })
		first = false
		return len(writers) == 0, err
	})
}

// StuckGrants describes the grants through which users can read or write these tables, and which closing the side could not revoke.
func (s State) StuckGrants(ctx context.Context, tables []uint32, users []string) ([]side.Problem, error) {
	members, err := collect[uint32](ctx, s, "SELECT member FROM ("+membersQuery+") AS m", tables)
	if err != nil {
		return nil, err
	}
	rows, _ := s.Pool.Query(ctx, `
		SELECT DISTINCT '', format('%s lets %s use the tables, and the fence could not revoke that: %s', name, who, CASE obstacle
		           WHEN 'not owner' THEN 'the migration''s user does not own it' ELSE 'it was not granted by the owner' END),
		       CASE obstacle WHEN 'not owner' THEN format('GRANT its owner TO %I, or REVOKE ALL ON %s %s FROM %s', current_user, kind, name, who)
		           ELSE format('revoke it as its grantor, and then as the owner: GRANT %s ON %s TO %s', array_to_string(privileges, ', '), name, who) END, false
		FROM (`+appGrantsQuery+`) AS g,
		LATERAL (SELECT CASE kind WHEN 'TABLE' THEN object::regclass::text ELSE object::regprocedure::text END,
		                CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END) AS names (name, who)
		-- The standing checks name the owners of the tables themselves.
		WHERE obstacle IS NOT NULL AND NOT (obstacle = 'not owner' AND kind = 'TABLE' AND object = ANY ($1::oid[])) ORDER BY 2`, members, users)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[side.Problem])
}

// Problems runs a query whose rows are a problem's text, its fix, and whether it
// is a warning. The query may use the table members and the array $2 of users.
func (s State) Problems(ctx context.Context, query string, tables []uint32, users []string) ([]side.Problem, error) {
	rows, _ := s.Pool.Query(ctx, "WITH members AS ("+membersQuery+") SELECT '', * FROM ("+query+") AS problems", tables, users)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[side.Problem])
}
