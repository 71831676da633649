package state

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Shape is what replay has to know of a table's columns.
type Shape struct {
	// Version changes with the table's defaults, identities, sequences, foreign keys and columns' names.
	Version int64
	// Columns has their names, in order.
	Columns []string
	// Contested names those that the unique and exclusion indexes of the table and its partitions hold, or use in an expression or a condition.
	Contested []string
}

// Shapes returns one for each table. No version is newer than the rest of its shape, so a change in between shows.
func (s State) Shapes(ctx context.Context, tables []uint32) ([]Shape, error) {
	// The versions have a statement of their own, since a volatile function sees later commits than the statement that calls it.
	var versions []int64
	err := s.Pool.QueryRow(ctx, `
		SELECT array_agg(_tidemark.rules_version(ARRAY[t]) ORDER BY place)
		FROM pg_catalog.unnest($1::oid[]) WITH ORDINALITY AS given (t, place)`, tables).Scan(&versions)
	if err != nil {
		return nil, Translate(err)
	}
	rows, _ := s.Pool.Query(ctx, `
		SELECT ($2::int8[])[place],
		       ARRAY(SELECT attname::text FROM pg_catalog.pg_attribute WHERE attrelid = t AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
		       ARRAY(SELECT DISTINCT attname::text FROM pg_catalog.pg_index, LATERAL (
		                 SELECT attname FROM pg_catalog.pg_attribute
		                 WHERE attrelid = indrelid AND attnum > 0 AND NOT attisdropped AND (attnum = ANY (indkey::int2[]) OR EXISTS (
		                     SELECT FROM pg_catalog.pg_depend
		                     WHERE (classid, objid, refobjid) = ('pg_catalog.pg_class'::regclass, indexrelid, indrelid) AND refobjsubid = attnum OFFSET 0)) OFFSET 0) AS a
		             WHERE indrelid = ANY (members) AND (indisunique OR indisexclusion))
		FROM pg_catalog.unnest($1::oid[]) WITH ORDINALITY AS given (t, place),
		     LATERAL (SELECT array_agg(member) FROM _tidemark.members_of(ARRAY[t])) AS tree (members)
		ORDER BY place`, tables, versions)
	shapes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[Shape])
	return shapes, Translate(err)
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
