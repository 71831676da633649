package store

import (
	"cmp"
	"context"
	"encoding/binary"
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

// Query is a statement whose values bypass the driver's conversions.
type Query struct {
	SQL  string
	Args [][]byte
	// name, if set, has each connection prepare the statement once.
	name string
	// ArgTypes has the SQL for the type of each argument that was bound.
	ArgTypes []string
	// Within says with whose rights it runs.
	Within Confinement
	// Recurs says that the same SQL is sent again and again. It then may be run as the prepared statement that kept names.
	Recurs bool
	kept   string
	// ArgFormat is that of every argument.
	ArgFormat int16
	// Returns describes the result, and take is given each of its rows, which it
	// may keep. A query without them has its result dropped.
	Returns Projection
	Take    func(record.Row) error
	// Writer, if set, is given the xmin that follows each row's columns.
	Writer func(xid uint32)
	// families, if set, describes the result instead, and makes one row of each family.
	families *Families
	// Table, if set, is named in an error that will not pass.
	Table string
	// Writes is how many rows the statement must write, or else fail with ifFewer.
	Writes  int
	IfFewer error
	// Judge, if set, is called once the statement has succeeded. Its error wins over those of later statements.
	Judge func() error
	// IfAny stands for a judge that gives this error if the statement has found a row.
	IfAny error
	// IfNone, if set, is called if the statement has found no row.
	IfNone func()
	// Only is added to the condition by which an application's op finds its row.
	Only string
}

// FromState makes a query of one of package state's statements.
func FromState(s state.Statement) Query { return Query{SQL: s.SQL, Args: s.Args} }

// Bind adds a value as a text argument, and returns the SQL for it.
func (q *Query) Bind(column catalog.Column, v record.Value) (string, error) {
	var text []byte
	if v.State == record.Present {
		var err error
		if text, err = column.Codec.AppendText([]byte{}, v); err != nil {
			return "", fmt.Errorf("column %s: %w", column.SQL, err)
		}
	}
	q.Args, q.ArgTypes = append(q.Args, text), append(q.ArgTypes, column.BaseSQL)
	return fmt.Sprintf("$%d::%s", len(q.Args), column.BaseSQL), nil
}

// BindKey adds a key's values, and returns the SQL for each.
func (q *Query) BindKey(r *catalog.Relation, key record.Key) (parameters []string, err error) {
	values, err := r.Table.KeyValues(nil, key)
	for i := 0; i < len(values) && err == nil; i++ {
		var parameter string
		parameter, err = q.Bind(r.Columns[r.Table.Key[i]], values[i])
		parameters = append(parameters, parameter)
	}
	return parameters, err
}

// BindVectors adds some columns of many rows. It returns a FROM item that has a
// row for each, and the SQL for its columns.
func (q *Query) BindVectors(r *catalog.Relation, columns []int, vectors []value.Vector) (from string, values []string) {
	var calls, names []string
	for i, column := range columns {
		q.Args, q.ArgTypes = append(q.Args, vectors[i]), append(q.ArgTypes, "text[]")
		calls = append(calls, fmt.Sprintf("pg_catalog.unnest($%d::text[])", len(q.Args)))
		names = append(names, fmt.Sprint("c", i))
		values = append(values, value.FromText(fmt.Sprint("u.c", i), r.Columns[column].BaseSQL))
	}
	q.ArgFormat = value.BinaryFormat
	return "ROWS FROM (" + List(calls) + ") AS u (" + List(names) + ")", values
}

// BindKeys is bindVectors for keys. One that no row can have is null, and matches none.
func (q *Query) BindKeys(r *catalog.Relation, keys []record.Key) (from string, values []string) {
	return q.BindVectors(r, r.Table.Key, KeyVectors(r, keys))
}

// KeyVectors turns keys into one array for each column of the key.
func KeyVectors(r *catalog.Relation, keys []record.Key) []value.Vector {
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

// List joins pieces of SQL with commas.
func List(items []string) string { return strings.Join(items, ", ") }

// Projection is some of a relation's columns, in order, the key among them.
// In the rows that it decodes, the others are null.
type Projection struct {
	*catalog.Relation
	Chosen []int
	// restyles says that it is read in a session that has the application's settings.
	restyles bool
}

// Project leaves out the columns that are excluded from the target.
func Project(r *catalog.Relation, wanted func(column int) bool) Projection {
	return ProjectStored(r, func(column int) bool { return wanted(column) && !r.Table.Columns[column].Excluded })
}

// ProjectStored chooses the key and the wanted columns, as they are stored.
func ProjectStored(r *catalog.Relation, wanted func(column int) bool) Projection {
	p := Projection{Relation: r}
	for i := range r.Columns {
		if wanted(i) || slices.Contains(r.Table.Key, i) {
			p.Chosen = append(p.Chosen, i)
		}
	}
	return p
}

// Restyled returns the projection for replay's sessions and the gateway's.
func (p Projection) Restyled() Projection {
	p.restyles = true
	return p
}

// ProjectAll is what the gateway returns.
func ProjectAll(r *catalog.Relation) Projection {
	return ProjectStored(r, func(int) bool { return true }).Restyled()
}

// ProjectKey chooses the key's columns alone.
func ProjectKey(r *catalog.Relation) Projection { return Project(r, func(int) bool { return false }) }

// List returns the columns of the table named t.
func (p Projection) List() string {
	var columns []string
	for _, i := range p.Chosen {
		if column := p.Columns[i]; p.restyles && styledText(column) {
			columns = append(columns, value.Pinned("t."+column.SQL))
		} else if p.restyles { // a confined statement must give exactly the base types
			columns = append(columns, BaseColumn("t", column))
		} else {
			columns = append(columns, "t."+column.SQL)
		}
	}
	return List(columns)
}

func styledText(c catalog.Column) bool { return c.Styled && c.Codec.Format() == value.TextFormat }

func (p Projection) formats() (formats []int16) {
	for _, i := range p.Chosen {
		formats = append(formats, p.Columns[i].Codec.Format())
	}
	return formats
}

func (p Projection) decode(arena *value.Arena, wire [][]byte) (_ record.Row, err error) {
	sizeBytes := 10 * len(p.Columns)
	for _, b := range wire {
		sizeBytes += len(b)
	}
	row, next := record.Row(arena.Begin(sizeBytes)), 0
	for i := range p.Columns {
		if next == len(p.Chosen) || p.Chosen[next] != i {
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
func (p Projection) fits(fields []pgconn.FieldDescription) bool {
	for i, field := range fields[:min(len(fields), len(p.Chosen))] {
		if column := p.Columns[p.Chosen[i]]; field.DataTypeOID != column.BaseOID && (!styledText(column) || field.DataTypeOID != pgtype.TextOID) {
			return false
		}
	}
	return true
}

// Formats returns the wire format of each column of the result.
func (q *Query) Formats() []int16 {
	if q.families != nil {
		return q.families.formats()
	}
	if q.Writer != nil {
		return append(q.Returns.formats(), value.BinaryFormat)
	}
	return q.Returns.formats()
}

// Read passes a result's rows to q.take. The caller closes the result.
func (q *Query) Read(result *pgconn.ResultReader, arena *value.Arena) error {
	if q.families != nil {
		return q.families.read(result, arena, q.Take)
	} else if q.Take != nil && !q.Returns.fits(result.FieldDescriptions()) {
		return catalog.ErrChanged
	}
	for q.Take != nil && result.NextRow() {
		if q.Writer != nil {
			q.Writer(binary.BigEndian.Uint32(result.Values()[len(q.Returns.Chosen)]))
		}
		row, err := q.Returns.decode(arena, result.Values())
		if err == nil {
			err = q.Take(row)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (q *Query) verdict(tag pgconn.CommandTag) error {
	if q.IfNone != nil && tag.RowsAffected() == 0 {
		q.IfNone()
	}
	if q.Judge != nil {
		return q.Judge()
	}
	return ErrIf(tag.RowsAffected() > 0, q.IfAny)
}

// Run sends queries in one round trip. After one fails, the server skips the rest.
func Run(ctx context.Context, conn *pgxpool.Conn, queries ...Query) error {
	queries = confined(queries)
	var batch pgconn.Batch
	statements := PreparedOn(conn.Conn().PgConn())
	queries = statements.name(queries)
	for _, q := range queries {
		if q.name != "" {
			if _, err := conn.Conn().Prepare(ctx, q.name, q.SQL); err != nil {
				return err
			}
		}
		if name := cmp.Or(q.name, q.kept); name != "" {
			batch.ExecPrepared(name, q.Args, []int16{q.ArgFormat}, q.Formats())
		} else {
			batch.ExecParams(q.SQL, q.Args, nil, []int16{q.ArgFormat}, q.Formats())
		}
	}
	results := conn.Conn().PgConn().ExecBatch(ctx, &batch)
	var arena value.Arena
	var err error
	done := 0
	for err == nil && results.NextResult() {
		err = queries[done].Read(results.ResultReader(), &arena)
		tag, failure := results.ResultReader().Close()
		if failure != nil { // results.Close returns the same error
			break
		}
		if err == nil && tag.RowsAffected() < int64(queries[done].Writes) {
			err = queries[done].IfFewer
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
	if confine.Unframe(err); state.Code(err) == state.InvalidText && strings.Contains(err.Error(), OverflowText) {
		return record.ErrOverflow
	}
	if IsStalePlan(err) {
		clear(statements.names)
		return ErrStalePlan
	}
	err = lasting(last.Table, WithoutValues(err))
	if halt, ok := errors.AsType[*side.MigrationError](err); ok && last.Within.Owner != "" && state.Code(err) == state.InsufficientPrivilege {
		halt.WayOn = "grant the table's owner, " + last.Within.Owner + ", what it lacks"
	}
	return err
}

// A writing transaction first locks, in order, the stripes that its keys hash
// to. So two of them never deadlock, and a key with no row is locked too.
const (
	StripeLockClass = 0x74696465
	Stripes         = 1024
)

// OverflowText is read as a number if an add's sum is out of range, which fails. The server's own error would be the same for an overflow in a check.
const OverflowText = "tidemark: the sum is out of range"

// Unreplicated is the key of a connection's note that its wait for a synchronous standby was cancelled.
const Unreplicated = "unreplicated"

// noteCancelledWait hears the warning that alone tells such a commit from one that the standby has.
func noteCancelledWait(conn *pgconn.PgConn, notice *pgconn.Notice) {
	if notice.Routine == "SyncRepWaitForLSN" {
		conn.CustomData()[Unreplicated] = true
	}
}

// ErrIf returns err if the condition holds.
func ErrIf(condition bool, err error) error {
	if condition {
		return err
	}
	return nil
}
