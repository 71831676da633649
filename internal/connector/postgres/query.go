package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgtype"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/confine"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// query is a statement whose values bypass the driver's conversions.
type query struct {
	sql  string
	args [][]byte
	// name, if set, has each connection prepare the statement once.
	name string
	// argTypes has the SQL for the type of each argument that was bound.
	argTypes []string
	// within says with whose rights it runs.
	within confinement
	// recurs says that the same SQL is sent again and again. It then may be run as the prepared statement that kept names.
	recurs bool
	kept   string
	// argFormat is that of every argument.
	argFormat int16
	// returns describes the result, and take is given each of its rows, which it
	// may keep. A query without them has its result dropped.
	returns projection
	take    func(record.Row) error
	// families, if set, describes the result instead, and makes one row of each family.
	families *families
	// table, if set, is named in an error that will not pass.
	table string
	// writes is how many rows the statement must write, or else fail with ifFewer.
	writes  int
	ifFewer error
	// judge, if set, is called once the statement has succeeded. Its error wins over those of later statements.
	judge func() error
	// ifAny stands for a judge that gives this error if the statement has found a row.
	ifAny error
	// ifNone, if set, is called if the statement has found no row.
	ifNone func()
	// only is added to the condition by which an application's op finds its row.
	only string
}

func fromState(s state.Statement) query { return query{sql: s.SQL, args: s.Args} }

// bind adds a value as a text argument, and returns the SQL for it.
func (q *query) bind(column catalog.Column, v record.Value) (string, error) {
	var text []byte
	if v.State == record.Present {
		var err error
		if text, err = column.Codec.AppendText([]byte{}, v); err != nil {
			return "", fmt.Errorf("column %s: %w", column.SQL, err)
		}
	}
	q.args, q.argTypes = append(q.args, text), append(q.argTypes, column.BaseSQL)
	return fmt.Sprintf("$%d::%s", len(q.args), column.BaseSQL), nil
}

// bindKey adds a key's values, and returns the SQL for each.
func (q *query) bindKey(r *catalog.Relation, key record.Key) (parameters []string, err error) {
	values, err := r.Table.KeyValues(nil, key)
	for i := 0; i < len(values) && err == nil; i++ {
		var parameter string
		parameter, err = q.bind(r.Columns[r.Table.Key[i]], values[i])
		parameters = append(parameters, parameter)
	}
	return parameters, err
}

// bindVectors adds some columns of many rows. It returns a FROM item that has a
// row for each, and the SQL for its columns.
func (q *query) bindVectors(r *catalog.Relation, columns []int, vectors []value.Vector) (from string, values []string) {
	var calls, names []string
	for i, column := range columns {
		q.args, q.argTypes = append(q.args, vectors[i]), append(q.argTypes, "text[]")
		calls = append(calls, fmt.Sprintf("pg_catalog.unnest($%d::text[])", len(q.args)))
		names = append(names, fmt.Sprint("c", i))
		values = append(values, value.FromText(fmt.Sprint("u.c", i), r.Columns[column].BaseSQL))
	}
	q.argFormat = value.BinaryFormat
	return "ROWS FROM (" + list(calls) + ") AS u (" + list(names) + ")", values
}

// bindKeys is bindVectors for keys. One that no row can have is null, and matches none.
func (q *query) bindKeys(r *catalog.Relation, keys []record.Key) (from string, values []string) {
	return q.bindVectors(r, r.Table.Key, keyVectors(r, keys))
}

func keyVectors(r *catalog.Relation, keys []record.Key) []value.Vector {
	vectors := make([]value.Vector, len(r.Table.Key))
	var parts []record.Value
	for _, key := range keys {
		var foreign error
		if parts, foreign = r.Table.KeyValues(parts[:0], key); foreign != nil {
			parts = make([]record.Value, len(r.Table.Key))
		}
		for i, column := range r.Table.Key {
			vectors[i], _ = vectors[i].Append(r.Columns[column].Codec, parts[i])
		}
	}
	return vectors
}

func list(items []string) string { return strings.Join(items, ", ") }

// projection is some of a relation's columns, in order, the key among them.
// In the rows that it decodes, the others are null.
type projection struct {
	*catalog.Relation
	chosen []int
	// restyles says that it is read in a session that has the application's settings.
	restyles bool
}

// project leaves out the columns that are excluded from the target.
func project(r *catalog.Relation, wanted func(column int) bool) projection {
	return projectStored(r, func(column int) bool { return wanted(column) && !r.Table.Columns[column].Excluded })
}

func projectStored(r *catalog.Relation, wanted func(column int) bool) projection {
	p := projection{Relation: r}
	for i := range r.Columns {
		if wanted(i) || slices.Contains(r.Table.Key, i) {
			p.chosen = append(p.chosen, i)
		}
	}
	return p
}

// restyled returns the projection for replay's sessions and the gateway's.
func (p projection) restyled() projection {
	p.restyles = true
	return p
}

// projectAll is what the gateway returns.
func projectAll(r *catalog.Relation) projection {
	return projectStored(r, func(int) bool { return true }).restyled()
}

func projectKey(r *catalog.Relation) projection { return project(r, func(int) bool { return false }) }

// list returns the columns of the table named t.
func (p projection) list() string {
	var columns []string
	for _, i := range p.chosen {
		if column := p.Columns[i]; p.restyles && styledText(column) {
			columns = append(columns, value.Pinned("t."+column.SQL))
		} else if p.restyles { // a confined statement must give exactly the base types
			columns = append(columns, baseColumn("t", column))
		} else {
			columns = append(columns, "t."+column.SQL)
		}
	}
	return list(columns)
}

func styledText(c catalog.Column) bool { return c.Styled && c.Codec.Format() == value.TextFormat }

func (p projection) formats() (formats []int16) {
	for _, i := range p.chosen {
		formats = append(formats, p.Columns[i].Codec.Format())
	}
	return formats
}

func (p projection) decode(arena *value.Arena, wire [][]byte) (_ record.Row, err error) {
	sizeBytes := 10 * len(p.Columns)
	for _, b := range wire {
		sizeBytes += len(b)
	}
	row, next := record.Row(arena.Begin(sizeBytes)), 0
	for i := range p.Columns {
		if next == len(p.chosen) || p.chosen[next] != i {
			row = row.Append(record.Value{})
			continue
		}
		if row, err = p.Columns[i].Codec.AppendResult(row, wire[next]); err != nil {
			return nil, fmt.Errorf("column %s: %w", p.Columns[i].SQL, err)
		}
		next++
	}
	return arena.Keep(row), nil
}

// fits reports whether a result's first fields have the types of the chosen columns.
func (p projection) fits(fields []pgconn.FieldDescription) bool {
	for i, field := range fields[:min(len(fields), len(p.chosen))] {
		if column := p.Columns[p.chosen[i]]; field.DataTypeOID != column.BaseOID && (!styledText(column) || field.DataTypeOID != pgtype.TextOID) {
			return false
		}
	}
	return true
}

func (q *query) formats() []int16 {
	if q.families != nil {
		return q.families.formats()
	}
	return q.returns.formats()
}

// read passes a result's rows to q.take. The caller closes the result.
func (q *query) read(result *pgconn.ResultReader, arena *value.Arena) error {
	if q.families != nil {
		return q.families.read(result, arena, q.take)
	} else if q.take != nil && !q.returns.fits(result.FieldDescriptions()) {
		return catalog.ErrChanged
	}
	for q.take != nil && result.NextRow() {
		row, err := q.returns.decode(arena, result.Values())
		if err == nil {
			err = q.take(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (q *query) verdict(tag pgconn.CommandTag) error {
	if q.ifNone != nil && tag.RowsAffected() == 0 {
		q.ifNone()
	}
	if q.judge != nil {
		return q.judge()
	}
	return errIf(tag.RowsAffected() > 0, q.ifAny)
}

// run sends queries in one round trip. After one fails, the server skips the rest.
func run(ctx context.Context, conn *pgxpool.Conn, queries ...query) error {
	queries = confined(queries)
	var batch pgconn.Batch
	statements := preparedOn(conn.Conn().PgConn())
	queries = statements.name(queries)
	for _, q := range queries {
		if q.name != "" {
			if _, err := conn.Conn().Prepare(ctx, q.name, q.sql); err != nil {
				return err
			}
		}
		if name := cmp.Or(q.name, q.kept); name != "" {
			batch.ExecPrepared(name, q.args, []int16{q.argFormat}, q.formats())
		} else {
			batch.ExecParams(q.sql, q.args, nil, []int16{q.argFormat}, q.formats())
		}
	}
	results := conn.Conn().PgConn().ExecBatch(ctx, &batch)
	var arena value.Arena
	var err error
	done := 0
	for err == nil && results.NextResult() {
		err = queries[done].read(results.ResultReader(), &arena)
		tag, failure := results.ResultReader().Close()
		if failure != nil { // results.Close returns the same error
			break
		}
		if err == nil && tag.RowsAffected() < int64(queries[done].writes) {
			err = queries[done].ifFewer
		}
		if err == nil {
			if verdict := queries[done].verdict(tag); verdict != nil {
				_ = results.Close() // The caller rolls back.
				return verdict
			}
		}
		done++
	}
	last, err := queries[min(done, len(queries)-1)], errors.Join(err, results.Close())
	if confine.Unframe(err); state.Code(err) == state.InvalidText && strings.Contains(err.Error(), overflowText) {
		return record.ErrOverflow
	}
	if isStalePlan(err) {
		clear(statements.names)
		return errStalePlan
	}
	err = lasting(last.table, withoutValues(err))
	if halt, ok := errors.AsType[*side.MigrationError](err); ok && last.within.owner != "" && state.Code(err) == state.InsufficientPrivilege {
		halt.WayOn = "grant the table's owner, " + last.within.owner + ", what it lacks"
	}
	return err
}
