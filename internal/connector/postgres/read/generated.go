package read

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
)

// The log lacks virtual columns, and before PostgreSQL 18 all generated ones. The table has them only for a
// row's latest version. So for a table with every version, the server works out those of the earlier ones.

// Generation says how a column is computed.
type Generation struct {
	Column, Expression string
	// Inputs are the columns that the expression names, and Collations the clause that gives each its own.
	Inputs, Collations []string
	// NotNull is in no plan, since a document may lack a generated value.
	NotNull bool
}

// GenerationsQuery lists the generated columns of a table, with their SQL.
// A cast cuts a text or a bit string short where storing it fails. So those go through their type's input function, by way of JSON.
const GenerationsQuery = `
	SELECT a.attname::text, format(
		CASE WHEN a.atttypid <> 'text'::regtype AND EXISTS (SELECT FROM pg_type own JOIN pg_type part ON part.oid IN (own.oid, own.typelem) WHERE own.oid = a.atttypid AND part.typcategory IN ('S', 'V'))
		THEN '(SELECT v FROM pg_catalog.json_to_record(pg_catalog.json_build_object(''v'', (%s)::pg_catalog.text)) AS assigned (v %s))' ELSE '(%s)::%s' END,
		pg_get_expr(adbin, adrelid), format_type(a.atttypid, a.atttypmod)), coalesce(names, '{}'), coalesce(collations, '{}'), a.attnotnull
	FROM pg_attribute a JOIN pg_attrdef d ON (adrelid, adnum) = (a.attrelid, a.attnum), LATERAL (
		SELECT array_agg(attname::text ORDER BY attnum), array_agg(coalesce(' COLLATE ' || nullif(attcollation, 0)::regcollation::text, '') ORDER BY attnum)
		FROM pg_attribute WHERE attrelid = adrelid AND attnum <> adnum AND attnum IN (
			SELECT refobjsubid FROM pg_depend WHERE (classid, objid, refclassid, refobjid) = (d.tableoid, d.oid, 'pg_class'::regclass, adrelid))
	) AS inputs (names, collations)
	WHERE a.attrelid = $1 AND a.attgenerated <> ''`

// Generations returns how a table's generated columns are computed.
func Generations(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation) ([]Generation, error) {
	rows, _ := conn.Query(ctx, GenerationsQuery, r.OID)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[Generation])
}

// generate returns logged rows with their generated values. Each key now holds the row at its place in present, if any.
func (s *Reader) generate(ctx context.Context, t *record.Table, logged, present []record.Row) ([]record.Row, error) {
	r, err := s.Relation(ctx, t)
	if err != nil {
		return nil, err
	}
	versions := make([]version, len(logged))
	for i := range logged {
		versions[i] = newVersion(t, logged[i], present[i])
	}
	// Replay's sessions have the application's settings, such as the search path that its functions need.
	err = s.Pools.Replay.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		generations, err := Generations(ctx, conn, r)
		for i := 0; i < len(generations) && err == nil; i++ {
			err = generations[i].fill(ctx, conn, r, versions)
		}
		return err
	})
	whole := make([]record.Row, len(versions))
	for i, v := range versions {
		whole[i] = record.NewRow(v.values...)
	}
	return whole, err
}

// version is a row as it was logged, as its key now holds it, and as it will be given.
type version struct{ logged, present, values []record.Value }

// newVersion gives each value that the log lacks the present row's, or else null.
func newVersion(t *record.Table, logged, present record.Row) version {
	v := version{logged: logged.Values(nil, len(t.Columns)), values: logged.Values(nil, len(t.Columns))}
	if present != nil {
		v.present = present.Values(nil, len(t.Columns))
	}
	for i, column := range t.Columns {
		if column.Generated && v.unchanged(i) {
			if v.values[i] = (record.Value{}); present != nil {
				v.values[i] = v.present[i]
			}
		}
	}
	return v
}

func (v version) unchanged(column int) bool { return v.logged[column].State == record.Unchanged }

func (v version) outdated(column int) bool {
	return v.present == nil || v.logged[column].State != v.present[column].State || !bytes.Equal(v.logged[column].Bytes, v.present[column].Bytes)
}

// fill computes the column for the versions whose inputs are all known, and are not the present row's. It stays as it was where they all do.
func (g Generation) fill(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation, versions []version) error {
	column, inputs := r.Place(g.Column), make([]int, len(g.Inputs))
	for i, name := range g.Inputs {
		inputs[i] = r.Place(name)
	}
	if slices.ContainsFunc(append(inputs, column), func(i int) bool { return i < 0 || r.Table.Columns[i].Excluded }) {
		return nil
	}
	var due []version
	for _, v := range versions {
		switch logged := slices.DeleteFunc(slices.Clone(inputs), v.unchanged); {
		case !v.unchanged(column):
		case len(logged) == len(inputs) && (v.present == nil || slices.ContainsFunc(inputs, v.outdated)):
			due = append(due, v)
		case len(logged) == 0 && len(inputs) > 0:
			v.values[column] = v.logged[column]
		}
	}
	if len(due) == 0 {
		return nil
	}
	// A virtual column is not computed when its row is written, so a version may have no value for it.
	_, err := store.Bisect(due, func(some []version) error { return g.compute(ctx, conn, r, column, inputs, some) }, func(version, error) bool { return true })
	if halt := state.Lasting(r.Table.Name, err); halt != nil { // as for a function that may not be called. The log keeps the version meanwhile.
		halt.Cause = fmt.Sprintf("an earlier version of a row needs the generated column %q, and %s", g.Column, halt.Cause)
		return halt
	}
	return err
}

func (g Generation) compute(ctx context.Context, conn *pgxpool.Conn, r *catalog.Relation, column int, inputs []int, versions []version) (err error) {
	// The key's first column makes a row for each version, even with no input.
	columns := append(slices.Clone(inputs), r.Table.Key[0])
	vectors := make([]value.Vector, len(columns))
	for _, v := range versions {
		for i, input := range columns {
			if vectors[i], err = vectors[i].Append(r.Columns[input].Codec, v.values[input]); err != nil {
				return err
			}
		}
	}
	q := store.Query{Table: r.Table.Name, Returns: store.Projection{Relation: r, Chosen: []int{column}}.Restyled(), Take: func(row record.Row) error {
		versions[0].values[column], versions = row.Values(nil, len(r.Columns))[column], versions[1:]
		return nil
	}}
	from, casts := q.BindVectors(r, columns, vectors)
	var named []string
	for i, input := range inputs {
		named = append(named, casts[i]+g.Collations[i]+" AS "+r.Columns[input].SQL)
	}
	q.SQL = fmt.Sprintf("SELECT %s FROM (SELECT %s AS %s FROM (SELECT %s FROM %s) AS t) AS t", q.Returns.List(), g.Expression, r.Columns[column].SQL, store.List(named), from)
	if q.Within, err = store.ConfinementOf(ctx, conn, r); err != nil {
		return err
	}
	return store.Run(ctx, conn, q)
}
