package state

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

// RulesVersion returns a number that changes with a table's defaults, identities, sequences, foreign keys and columns' names.
func (s State) RulesVersion(ctx context.Context, table uint32) (version int64, err error) {
	err = s.Pool.QueryRow(ctx, "SELECT _tidemark.rules_version(ARRAY[$1::oid])", table).Scan(&version)
	return version, Translate(err)
}

// ColumnNames returns those that a table now has, in order.
func (s State) ColumnNames(ctx context.Context, table uint32) (names []string, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = $1 AND attnum > 0 AND NOT attisdropped ORDER BY attnum)`, table).Scan(&names)
	return names, Translate(err)
}

// RequireRules returns a statement that fails with RulesChanged unless the tables' versions have this sum.
func RequireRules(tables []int64, versions int64) Statement {
	return statement("SELECT _tidemark.require_rules($1, $2)", ArrayText(tables), versions)
}

// DoubtGroup is the doubts about one end of a foreign key.
type DoubtGroup struct {
	ForeignKey uint32
	OfParent   bool
	// Signature and Anchor are the foreign key's when they were noted, or 0.
	Signature, Anchor int64
	// Count is how many there were.
	Count int64
}

// Doubts describes what replay has noted.
type Doubts struct {
	Groups []DoubtGroup
	// Tables are those of the migration.
	Tables []uint32
	// Sealed says that no more will come.
	Sealed bool
	// Missed names the tables that have misses.
	Missed []string
	// Snapshot sees the doubts that may be forgotten. Every batch that ran beside theirs has ended.
	Snapshot string
}

// Doubts waits for the batches under way, if a parent has been removed: one of
// them may have seen it and be about to commit a child.
func (s State) Doubts(ctx context.Context) (d Doubts, err error) {
	err = s.Pool.QueryRow(ctx, `
		SELECT step = $2, pg_current_snapshot()::text, ARRAY(SELECT root::oid FROM _tidemark.tables WHERE NOT released),
		       (SELECT coalesce(jsonb_agg(g), '[]') FROM (
		            SELECT foreign_key::int8 AS "ForeignKey", of_parent AS "OfParent", signature AS "Signature", anchor AS "Anchor", count(*) AS "Count"
		            FROM _tidemark.doubts GROUP BY 1, 2, 3, 4 ORDER BY 1, 2) AS g),
		       ARRAY(SELECT root::regclass::text FROM _tidemark.tables JOIN pg_class c ON c.oid = root WHERE root IN (SELECT root FROM _tidemark.misses))
		FROM _tidemark.current($1)`, s.Migration, int(side.Sealed)).Scan(&d.Sealed, &d.Snapshot, &d.Tables, &d.Groups, &d.Missed)
	if err != nil || d.Sealed || !slices.ContainsFunc(d.Groups, func(g DoubtGroup) bool { return g.OfParent }) {
		return d, Translate(err)
	}
	rows, _ := s.Pool.Query(ctx, "SELECT stream, lane FROM _tidemark.cursors")
	lanes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[side.Lane])
	for i := 0; i < len(lanes) && err == nil; i++ {
		err = s.ClaimLanes(ctx, func() error {
			return s.exec(ctx, `SELECT FROM set_config('lock_timeout', '1s', true), _tidemark.cursors c WHERE (stream, lane) = ($1, $2) FOR SHARE OF c`,
				lanes[i].Stream, lanes[i].Index)
		})
	}
	return d, err
}
