package serve

import (
	"fmt"
	"math"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/replay"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// operate makes q the statement of an application's op. It returns the row as it stands afterwards.
func operate(q *store.Query, op record.Op) error {
	r := q.Returns.Relation
	if op.Kind == record.Put || op.Kind == record.Insert {
		return insert(q, op)
	} else if op.By != nil {
		return lookUp(q, op.By)
	}
	key, err := q.BindKey(r, op.Key)
	if err != nil {
		return err
	}
	var assignments []string
	switch op.Kind {
	case record.Get, record.Expect:
	case record.Delete:
		q.SQL = fmt.Sprintf("DELETE FROM %s AS t WHERE %s", r.SQL, store.KeyEquals(r, key)+q.Only)
		q.Returns, q.Take = store.Projection{}, nil
		return nil
	case record.Update, record.Add:
		assignments, err = assign(q, op)
	default:
		err = fmt.Errorf("%w: operation %d", side.ErrInvalid, op.Kind)
	}
	if len(assignments) > 0 {
		q.SQL = fmt.Sprintf("UPDATE %s AS t SET %s WHERE %s RETURNING %s", r.SQL, store.List(assignments), store.KeyEquals(r, key)+q.Only, q.Returns.List())
		return err
	}
	q.SQL = fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s", q.Returns.List(), r.SQL, store.KeyEquals(r, key)+q.Only)
	return err
}

// onlyReads reports whether an op's statement is a SELECT.
func onlyReads(op record.Op) bool {
	if op.Kind != record.Update && op.Kind != record.Add {
		return op.Kind == record.Get || op.Kind == record.Expect
	}
	return !slices.ContainsFunc(op.Row.Values(nil, len(op.Table.Columns)), func(v record.Value) bool { return sets(op, v) })
}

// sets reports whether an update or an add sets the column for which it has v.
func sets(op record.Op, v record.Value) bool {
	return v.State == record.Present || v.State == record.Null && op.Kind == record.Update
}

func assign(q *store.Query, op record.Op) (assignments []string, err error) {
	r := q.Returns.Relation
	for i, v := range op.Row.Values(nil, len(r.Columns)) {
		column := r.Columns[i]
		if !sets(op, v) {
			continue
		}
		if r.Table.Columns[i].Generated || column.AlwaysIdentity {
			return nil, fmt.Errorf("%w: column %s is generated", side.ErrInvalid, column.SQL)
		}
		format := "%[1]s = %[2]s"
		if op.Kind == record.Add {
			format, column.BaseSQL = "%[1]s = "+sumFormat(r.Table.Columns[i].Type), "int8"
		}
		parameter, err := q.Bind(column, v)
		if err != nil {
			return nil, err
		}
		assignments = append(assignments, fmt.Sprintf(format, column.SQL, parameter))
	}
	return assignments, nil
}

// sumFormat formats a column and an amount as their sum. The text takes nothing from the amount or the column, but the planner cannot know that, and fail early.
func sumFormat(typ record.Type) string {
	const sum = "(coalesce(t.%[1]s, 0)::numeric OPERATOR(pg_catalog.+) %[2]s)"
	most := map[record.Type]int64{record.Int16: math.MaxInt16, record.Int32: math.MaxInt32, record.Int64: math.MaxInt64}[typ]
	return fmt.Sprintf(`CASE WHEN %[1]s OPERATOR(pg_catalog.>=) %[2]d AND %[1]s OPERATOR(pg_catalog.<=) %[3]d THEN %[1]s::bigint
		ELSE pg_catalog.textcat('%[4]s', pg_catalog.left(pg_catalog.textin(pg_catalog.numeric_out(%[1]s)), 0))::bigint END`, sum, -most-1, most, store.OverflowText)
}

func insert(q *store.Query, op record.Op) error {
	r := q.Returns.Relation
	if op.Row.Partial() {
		return fmt.Errorf("%w: the row is not whole", side.ErrInvalid)
	}
	values := op.Row.Values(nil, len(r.Columns))
	columns, names := replay.Writable(r)
	var parameters, assignments, key []string
	for _, i := range columns {
		column := r.Columns[i]
		parameter, err := q.Bind(column, values[i])
		if err != nil {
			return err
		}
		parameters = append(parameters, parameter)
		switch {
		case column.AlwaysIdentity:
		case !slices.Contains(r.Table.Key, i):
			assignments = append(assignments, column.SQL+" = excluded."+column.SQL)
		case len(columns) == len(r.Table.Key): // something has to be set for the row to be returned
			assignments = append(assignments, column.SQL+" = t."+column.SQL)
		}
	}
	for _, i := range r.Table.Key {
		key = append(key, r.Columns[i].SQL)
	}
	onConflict := "NOTHING"
	if op.Kind == record.Put && len(assignments) > 0 {
		onConflict = "UPDATE SET " + store.List(assignments) + " WHERE " + store.KeyEquals(r, store.KeyColumns(r, "excluded")) + q.Only
	}
	q.SQL = fmt.Sprintf("INSERT INTO %s AS t (%s) OVERRIDING SYSTEM VALUE VALUES (%s) ON CONFLICT (%s) DO %s RETURNING %s",
		r.SQL, store.List(names), store.List(parameters), store.List(key), onConflict, q.Returns.List())
	return nil
}
