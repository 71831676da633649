package postgres

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// step is part of a batch: it deletes its changes' keys from one table, or inserts their rows.
type step struct {
	table   *replayed
	changes []side.Change
	inserts bool
	// marks, if set, has the step only note for this lane the sequences' numbers that the rows bring.
	marks *side.Lane
	// expects has the step only note a miss if one of the keys has no row.
	expects bool
}

func (s step) deletes() bool { return !s.inserts && !s.expects && s.marks == nil }

// queries returns the statements for some of the step's changes. Running them adds to movements.
func (s step) queries(changes []side.Change, movements *[]movement) ([]query, error) {
	if s.marks != nil {
		return s.table.markSequences(*s.marks, changes)
	}
	r := s.table.Relation
	moved := func(row record.Row) {
		if len(s.table.links) > 0 {
			*movements = append(*movements, movement{s.table, row, s.inserts})
		}
	}
	keys := make([]record.Key, len(changes))
	for i, change := range changes {
		keys[i] = change.Key
	}
	if s.expects {
		return []query{noteMiss(r, keys)}, nil
	} else if s.deletes() {
		q := query{table: r.Table.Name}
		from, values := q.bindKeys(r, keys)
		q.sql = fmt.Sprintf("DELETE FROM %s AS t USING %s WHERE %s", r.SQL, from, keyEquals(r, values))
		if len(s.table.links) > 0 {
			q.returning(projectStored(r, s.table.linked), func(row record.Row) error { moved(row); return nil })
		}
		return []query{q}, nil
	}
	insert, err := insertRows(r, changes)
	insert.sql, insert.table = insert.sql+s.table.upsert, r.Table.Name
	alters := func(column int) bool { return r.Columns[column].Alters && !r.Table.Columns[column].Generated }
	if columns, _ := writable(r); len(s.table.links) > 0 || slices.ContainsFunc(columns, alters) {
		compare := compareStored(project(r, alters), changes)
		insert.returning(projectStored(r, func(column int) bool { return alters(column) || s.table.linked(column) }),
			func(row record.Row) error { moved(row); return compare(row) })
	}
	return append([]query{insert}, s.table.checkDeferrable(keys)...), err
}

func (q *query) returning(p projection, take func(record.Row) error) {
	q.sql, q.returns, q.take = q.sql+" RETURNING "+p.restyled().list(), p, take
}

// writable returns the columns that are not generated, and their names.
func writable(r *catalog.Relation) (columns []int, names []string) {
	for i, column := range r.Table.Columns {
		if !column.Generated {
			columns, names = append(columns, i), append(names, r.Columns[i].SQL)
		}
	}
	return columns, names
}

func insertRows(r *catalog.Relation, changes []side.Change) (q query, err error) {
	columns, names := writable(r)
	vectors := make([]value.Vector, len(columns))
	var values []record.Value
	for _, change := range changes {
		if _, foreign := change.Key.Foreign(); foreign {
			return q, fmt.Errorf("the key: %w", value.ErrFormat)
		}
		values = change.Row.Values(values[:0], len(r.Columns))
		for i, column := range columns {
			if vectors[i], err = vectors[i].Append(r.Columns[column].Codec, values[column]); err != nil {
				return q, fmt.Errorf("column %s: %w", names[i], err)
			}
		}
	}
	from, casts := q.bindVectors(r, columns, vectors)
	q.sql = fmt.Sprintf("INSERT INTO %s AS t (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM %s", r.SQL, list(names), list(casts), from)
	return q, nil
}

// compareStored checks that the rows which an INSERT returns are those that it was given.
// They come in the order given; if they did not, the batch would be refused, not misjudged.
func compareStored(p projection, changes []side.Change) func(record.Row) error {
	var given, stored []record.Value
	return func(row record.Row) error {
		given, stored = changes[0].Row.Values(given[:0], len(p.Columns)), row.Values(stored[:0], len(p.Columns))
		changes = changes[1:]
		for _, i := range p.chosen {
			if !bytes.Equal(given[i].Bytes, stored[i].Bytes) {
				return &badValueError{"22000", fmt.Sprintf("column %s would round, trim, pad or reword its value", p.Columns[i].SQL)}
			}
		}
		return nil
	}
}
