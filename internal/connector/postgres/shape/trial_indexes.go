package shape

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// An index limits the size of an entry once it is compressed, and only an index compresses so.
// A large entry is therefore put in one of its own, in a transaction that is rolled back.

// boundedIndex is an index that limits the size of its entries.
type boundedIndex struct {
	Method, Where string
	// Values are the expressions of an entry, of which the first Keys are searched.
	Values []string
	Keys   int
	// Storage has the clauses of an ALTER TABLE that has the columns c0, c1 and so on compressed as the index's are.
	Storage string
}

// boundedIndexesQuery takes as one the indexes that have the same entries, so that a table of many partitions needs few trials.
// A partition's bounds need the declared types and collations of the key's columns, $2.
const boundedIndexesQuery = `
	WITH RECURSIVE tree (member) AS (SELECT $1::oid UNION ALL SELECT inhrelid FROM tree JOIN pg_inherits ON inhparent = member)
	SELECT amname::text,
	       format('(SELECT %s FROM (SELECT %s) AS key)',
	              string_agg(format('(%s AND %s)', coalesce(CASE WHEN member <> $1 THEN pg_get_partition_constraintdef(member) END, 'true'),
	                                coalesce(pg_get_expr(indpred, indrelid), 'true')), ' OR '),
	              (SELECT string_agg(format('t.%1$I::%2$s%3$s AS %1$I', attname, format_type(atttypid, atttypmod), ' COLLATE ' || nullif(attcollation, 0)::regcollation::text), ', ')
	               FROM pg_attribute WHERE attrelid = $1 AND attname = ANY ($2::text[]))),
	       ARRAY(SELECT pg_get_indexdef(indexrelid, k, false) FROM generate_series(1, indnatts) AS k), indnkeyatts,
	       (SELECT coalesce(string_agg(format('ALTER c%s SET %s', attnum::int - 1, setting), ', '), '')
	        FROM pg_attribute, unnest(ARRAY[CASE attstorage WHEN 'e' THEN 'STORAGE EXTERNAL' WHEN 'p' THEN 'STORAGE PLAIN' END,
	                                        CASE attcompression WHEN 'l' THEN 'COMPRESSION lz4' WHEN 'p' THEN 'COMPRESSION pglz' END]) AS setting
	        WHERE attrelid = indexrelid AND attlen = -1 AND amname = 'btree' AND setting IS NOT NULL)
	FROM tree JOIN pg_index ON indrelid = member JOIN pg_class c ON c.oid = indexrelid JOIN pg_am am ON am.oid = c.relam
	WHERE indisready AND (member = $1 OR NOT c.relispartition)
	  AND (amname = 'btree' OR amname = 'gin' AND indclass::oid[] <@ ARRAY(SELECT oid FROM pg_opclass WHERE opcname = 'array_ops'))
	GROUP BY 1, 3, 4, 5`

// tryIndexes refuses the whole rows that are too large for an index of their table or partition.
func tryIndexes(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation, within store.Confinement, trials []*side.Trial, refuse func(*side.Trial, error) bool) error {
	var key []string
	for _, i := range r.Table.Key {
		key = append(key, r.Table.Columns[i].Name)
	}
	rows, _ := conn.Query(ctx, boundedIndexesQuery, r.OID, key)
	indexes, err := pgx.CollectRows(rows, pgx.RowToStructByPos[boundedIndex])
	if err != nil {
		return err
	}
	for _, trial := range trials {
		for i := 0; i < len(indexes) && trial.Err == nil; i++ {
			if err := indexes[i].try(ctx, conn, r, within, trial.Row); store.IsBadValue(err) {
				refuse(trial, err)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

func (ix boundedIndex) try(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation, within store.Confinement, row record.Row) error {
	q := store.Query{Within: within}
	from, err := bindRow(&q, r, row.Values(nil, len(r.Columns)))
	if err != nil {
		return err
	}
	var values, names, sizes []string
	for i, value := range ix.Values {
		values, names = append(values, fmt.Sprintf("%s AS c%d", value, i)), append(names, fmt.Sprint("c", i))
		sizes = append(sizes, fmt.Sprintf("coalesce(pg_catalog.pg_column_size(c%d), 0)", i))
	}
	// OFFSET keeps the server from working out the entry of a row that the index leaves out.
	entry := fmt.Sprintf("SELECT %s FROM (SELECT * FROM %s WHERE %s OFFSET 0) AS t", store.List(values), from, ix.Where)
	fits := false
	q.SQL, q.IfNone = fmt.Sprintf("SELECT FROM (%s) AS entry WHERE %s > %d", entry, strings.Join(sizes, " + "), record.SafeIndexBytes), func() { fits = true }
	if err := store.Run(ctx, conn, q); err != nil || fits {
		return err
	}
	kind, table := "UNLOGGED", fmt.Sprint("_tidemark.trial_", conn.Conn().PgConn().PID())
	if within.Owner != "" || store.IsRowsLogin(conn) {
		kind, table = "TEMPORARY", "pg_temp.trial"
	}
	q.SQL = "CREATE " + kind + " TABLE " + table + " AS " + entry
	index := fmt.Sprintf("CREATE INDEX ON %s USING %s (%s)", table, ix.Method, store.List(names[:ix.Keys]))
	if len(names) > ix.Keys {
		index += " INCLUDE (" + store.List(names[ix.Keys:]) + ")"
	}
	steps := []store.Query{{SQL: "BEGIN"}, {SQL: store.SilenceTriggers}, q}
	if ix.Storage != "" { // The entry is stored again, since the table has compressed it in the default way.
		q.SQL = "INSERT INTO " + table + " " + entry
		steps = append(steps, store.Query{SQL: "TRUNCATE " + table, Within: within}, store.Query{SQL: "ALTER TABLE " + table + " " + ix.Storage, Within: within}, q)
	}
	err = store.Run(ctx, conn, append(steps, store.Query{SQL: index, Within: within})...)
	return errors.Join(err, store.Run(ctx, conn, store.Query{SQL: "ROLLBACK"}))
}
