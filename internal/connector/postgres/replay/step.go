package replay

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// step is part of a batch: it deletes its changes' keys from one table, or writes their rows.
type step struct {
	table   *replayed
	changes []side.Change
	inserts bool
	// fresh has the step refuse a key that has a row, where it would otherwise update that.
	fresh bool
	// later has the table's changes that follow those which the step writes.
	later []side.Change
	// ifChanged, if set, has the step delete only the rows that differ from their changes in one of these columns.
	ifChanged []int
	// marks, if set, has the step only note for this lane the sequences' numbers that the rows bring.
	marks *side.Lane
	// repairs says that none of those rows comes from the log.
	repairs bool
	// expects has the step only note a miss if one of the keys has no row.
	expects bool
	// onlyInserts has the step fail unless it needs to update or delete no row.
	onlyInserts bool
}

func (s step) deletes() bool { return !s.inserts && !s.expects && s.marks == nil }

// queries returns the statements for some of the step's changes. Running them adds to movements.
func (s step) queries(changes []side.Change, movements *[]movement) ([]store.Query, error) {
	if s.marks != nil {
		return s.table.markSequences(*s.marks, s.repairs, changes)
	}
	r := s.table.Relation
	keys := make([]record.Key, len(changes))
	for i, change := range changes {
		keys[i] = change.Key
	}
	moved := func(row record.Row, inserted bool) {
		if len(s.table.links) > 0 {
			*movements = append(*movements, movement{s.table, row, inserted})
		}
	}
	linked, removed := store.ProjectStored(r, s.table.linked), func(row record.Row) error { moved(row, false); return nil }
	switch {
	case s.expects:
		return []store.Query{noteMiss(r, keys)}, nil
	case s.deletes() && s.onlyInserts:
		q := store.Query{Table: r.Table.Name, IfAny: store.ErrOnlyInserts}
		from, values := q.BindKeys(r, keys)
		q.SQL = fmt.Sprintf("SELECT FROM %s JOIN %s AS t ON %s LIMIT 1", from, r.SQL, store.KeyJoins(r, values))
		return []store.Query{q}, nil
	case s.deletes():
		q, err := deleteRows(r, keys, changes, s.ifChanged)
		if q.Within = s.table.within(); len(s.table.links) > 0 {
			returning(&q, linked, removed)
		}
		return []store.Query{q}, err
	}
	var queries []store.Query
	if len(s.table.links) > 0 && s.table.upsert == "" && !s.onlyInserts && !s.fresh {
		old := store.Query{Table: r.Table.Name, Returns: linked.Restyled(), Take: removed}
		from, values := old.BindKeys(r, keys)
		old.SQL = fmt.Sprintf("SELECT %s FROM %s JOIN %s AS t ON %s", old.Returns.List(), from, r.SQL, store.KeyJoins(r, values))
		queries = append(queries, old)
	}
	write := store.Query{Table: r.Table.Name, Within: s.table.within()}
	alters := func(column int) bool { return r.Columns[column].Alters && !r.Table.Columns[column].Generated }
	columns, _ := Writable(r)
	if compares := slices.ContainsFunc(columns, alters); compares || len(s.table.links) > 0 {
		compare := func(record.Row) error { return nil }
		if compares {
			compare = compareStored(store.Project(r, alters), changes)
		}
		write.Returns = store.ProjectStored(r, func(column int) bool { return alters(column) || s.table.linked(column) }).Restyled()
		write.Take = func(row record.Row) error { moved(row, true); return compare(row) }
	}
	err := putRows(&write, s, changes)
	return slices.Concat(queries, []store.Query{write}, s.table.checkDeferrable(keys)), err
}

// deleteRows deletes some keys. Given columns, it spares the rows that have their changes' values in all of them.
func deleteRows(r *catalog.Relation, keys []record.Key, changes []side.Change, ifChanged []int) (store.Query, error) {
	q := store.Query{Table: r.Table.Name}
	vectors, err := rowVectors(r, ifChanged, changes)
	from, values := q.BindVectors(r, slices.Concat(r.Table.Key, ifChanged), append(store.KeyVectors(r, keys), vectors...))
	q.SQL = fmt.Sprintf("DELETE FROM %s AS t USING %s WHERE %s", r.SQL, from, store.KeyJoins(r, values))
	if len(ifChanged) > 0 {
		q.SQL += " AND " + differs(r, ifChanged, values[len(r.Table.Key):])
	}
	return q, err
}

// differs returns the condition that some columns of the table named t do not hold exactly these values.
func differs(r *catalog.Relation, columns []int, values []string) string {
	var stored []string
	for _, i := range columns {
		stored = append(stored, "t."+r.Columns[i].SQL+"::"+r.Columns[i].BaseSQL)
	}
	return fmt.Sprintf("pg_catalog.record_image_ne(ROW(%s), ROW(%s))", store.List(stored), store.List(values))
}

func returning(q *store.Query, p store.Projection, take func(record.Row) error) {
	q.SQL, q.Returns, q.Take = q.SQL+" RETURNING "+p.Restyled().List(), p, take
}

// Writable returns the columns that are not generated, and their names.
func Writable(r *catalog.Relation) (columns []int, names []string) {
	for i, column := range r.Table.Columns[:len(r.Columns)] {
		if !column.Generated {
			columns, names = append(columns, i), append(names, r.Columns[i].SQL)
		}
	}
	return columns, names
}

// rowVectors returns some columns of the changes' rows.
func rowVectors(r *catalog.Relation, columns []int, changes []side.Change) (vectors []value.Vector, err error) {
	vectors = make([]value.Vector, len(columns))
	var values []record.Value
	for n := 0; n < len(changes) && len(columns) > 0; n++ {
		if _, foreign := changes[n].Key.Foreign(); foreign {
			return vectors, fmt.Errorf("the key: %w", value.ErrFormat)
		}
		values = changes[n].Row.Values(values[:0], len(r.Columns))
		for i, column := range columns {
			if vectors[i], err = vectors[i].Append(r.Columns[column].Codec, values[column]); err != nil {
				return vectors, fmt.Errorf("column %s: %w", r.Columns[column].SQL, err)
			}
		}
	}
	return vectors, nil
}

// putRows makes q the statement that updates the rows which exist, if the step may, and inserts the others. It returns q.returns of each.
func putRows(q *store.Query, s step, changes []side.Change) error {
	t, onlyInserts := s.table, s.onlyInserts
	r := t.Relation
	columns, names := Writable(r)
	vectors, err := rowVectors(r, columns, changes)
	from, casts := q.BindVectors(r, columns, vectors)
	insert := fmt.Sprintf("INSERT INTO %s AS t (%s) OVERRIDING SYSTEM VALUE SELECT %s FROM ", r.SQL, store.List(names), store.List(casts))
	if s.fresh || t.upsert != "" && !onlyInserts {
		q.Writes, q.IfFewer = len(changes), &store.BadValueError{Code: state.UniqueViolation, Reason: "another row's key compares equal to its own"}
		if q.SQL = insert + from; !s.fresh {
			q.SQL += t.upsert
		}
		if q.Take != nil {
			q.SQL += " RETURNING " + q.Returns.List()
		}
		return err
	}
	key := make([]string, len(r.Table.Key))
	var assignments []string
	for i, column := range columns {
		if place := slices.Index(r.Table.Key, column); place >= 0 {
			key[place] = casts[i]
		}
		if !r.Columns[column].AlwaysIdentity && !onlyInserts { // A key is set too, since 1.00 may have taken the place of 1.0.
			assignments = append(assignments, names[i]+" = "+assigned(q, t, column, fmt.Sprint("u.c", i), casts[i]))
		}
	}
	if onlyInserts {
		q.SQL = insert + from + fmt.Sprintf(" WHERE NOT EXISTS (SELECT FROM %s AS t WHERE %s AND NOT %s)", r.SQL, store.KeyJoins(r, key), differs(r, columns, casts))
		if q.Take != nil {
			returning(q, q.Returns, q.Take)
		}
		return err
	}
	returned, kept := "NULL", []string{"c"}
	if q.Take != nil {
		returned, kept = q.Returns.List(), nil
		for i := range q.Returns.Chosen {
			kept = append(kept, fmt.Sprint("c", i))
		}
	}
	update := fmt.Sprintf("SELECT u.n, %s FROM u JOIN %s AS t ON %s", returned, r.SQL, store.KeyJoins(r, key))
	if len(assignments) > 0 {
		update = fmt.Sprintf("UPDATE %s AS t SET %s FROM u WHERE %s RETURNING u.n, %s", r.SQL, store.List(assignments), store.KeyJoins(r, key), returned)
	}
	// The insert reads all that the update returns before it writes, so it may take a value that the update frees.
	given := fmt.Sprintf("WITH u AS MATERIALIZED (SELECT u.*, pg_catalog.row_number() OVER () AS n FROM %s), updated (n, %s) AS (%s)", from, store.List(kept), update)
	insert += "u WHERE u.n NOT IN (SELECT n FROM updated)"
	if q.SQL = given + " " + insert; q.Take != nil {
		q.SQL = fmt.Sprintf("%s, inserted AS (%s RETURNING %s) SELECT %s FROM updated UNION ALL SELECT * FROM inserted", given, insert, returned, store.List(kept))
	}
	return err
}

// assigned returns what an UPDATE of a whole row sets a column to. An old value that stays is not put to its domain's checks again.
// A new one gets the domain's type from the row's, since a cast would need the right to use the domain's schema.
func assigned(q *store.Query, t *replayed, column int, text, cast string) string {
	c := t.Table.Columns[column]
	if !c.MayBreakDomain {
		return cast
	}
	var typed string
	name := t.Columns[column].SQL
	if c.Type == record.JSON || c.Type == record.JSONB { // json_populate_record would read those as strings
		fields := make([]string, len(t.Columns))
		for i, other := range t.Columns {
			fields[i] = "t." + other.SQL
		}
		fields[column] = cast
		typed = fmt.Sprintf("(ROW(%s)::%s).%s", store.List(fields), t.SQL, name)
	} else {
		q.Args, q.ArgTypes = append(q.Args, []byte(c.Name)), append(q.ArgTypes, "text")
		typed = fmt.Sprintf("(pg_catalog.json_populate_record(t.*, pg_catalog.json_build_object($%d::text, %s))).%s", len(q.Args), text, name)
	}
	return fmt.Sprintf("CASE WHEN %s THEN %s ELSE t.%s END", differs(t.Relation, []int{column}, []string{cast}), typed, name)
}

// compareStored checks that the rows which a statement returns are those that it was given.
func compareStored(p store.Projection, changes []side.Change) func(record.Row) error {
	rows := make(map[string]record.Row, len(changes))
	for _, change := range changes {
		rows[string(change.Key)] = change.Row
	}
	altered := func(columns ...int) error {
		var names []string
		for _, i := range columns {
			if p.Columns[i].Alters || len(columns) == 1 {
				names = append(names, p.Columns[i].SQL)
			}
		}
		return &store.BadValueError{Code: "22000", Reason: fmt.Sprintf("column %s would round, trim, pad or reword its value", strings.Join(names, " or "))}
	}
	var given, stored []record.Value
	var key []byte
	return func(row record.Row) error {
		key = p.Table.AppendKeyOf(key[:0], row)
		sent, ok := rows[string(key)]
		if !ok {
			return altered(p.Table.Key...)
		}
		given, stored = sent.Values(given[:0], len(p.Columns)), row.Values(stored[:0], len(p.Columns))
		for _, i := range p.Chosen {
			if !bytes.Equal(given[i].Bytes, stored[i].Bytes) {
				return altered(i)
			}
		}
		return nil
	}
}
