package record

import (
	"bytes"
	"slices"
)

// HasGenerated reports whether the source computes any of the columns.
func (t *Table) HasGenerated() bool {
	return slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Generated })
}

// changes returns a test for the columns in which a whole row differs from old. All do if there is none.
func (t *Table) changes(old, row Row) func(column int) bool {
	if old == nil {
		return func(int) bool { return true }
	}
	before, after := old.Values(nil, len(t.Columns)), row.Values(nil, len(t.Columns))
	return func(i int) bool {
		return before[i].State != after[i].State || !bytes.Equal(before[i].Bytes, after[i].Bytes)
	}
}

// anyInput reports whether a test holds for any of the columns that a generated one is computed from.
func (t *Table) anyInput(generated int, test func(column int) bool) bool {
	for i, c := range t.Columns {
		if slices.Contains(t.Columns[generated].Inputs, c.Number) && test(i) {
			return true
		}
	}
	return false
}

// Computable reports whether a column is generated, and the target has it with all its inputs.
func (t *Table) Computable(column int) bool {
	excluded := func(i int) bool { return t.Columns[i].Excluded }
	return t.Columns[column].Generated && !excluded(column) && !t.anyInput(column, excluded)
}

// NeedsComputing reports whether a write that makes a whole row of old gives any generated column a value that only the source knows.
func (t *Table) NeedsComputing(old, row Row) bool {
	if !t.HasGenerated() {
		return false
	}
	changed := t.changes(old, row)
	for i := range t.Columns {
		if t.Computable(i) && (changed(i) || t.anyInput(i, changed)) {
			return true
		}
	}
	return false
}

// WithoutStale returns the row that the op has made of old, with what a side that computes nothing should hold in the generated columns.
// One that still has its old value gets null if a column that it is computed from has changed, and one that had a value keeps it if none has.
// An identity that is generated always keeps its value. If trusted, the columns that the op names are left as it has them.
func (op Op) WithoutStale(old, row Row, trusted bool) Row {
	t := op.Table
	if old == nil || row == nil || op.Kind == Get || !t.KeepsValues() {
		return row
	}
	before, after, given := old.Values(nil, len(t.Columns)), row.Values(nil, len(t.Columns)), op.Row.Values(nil, len(t.Columns))
	changed := t.changes(old, row)
	for i, c := range t.Columns {
		if len(c.Inputs) == 0 && !c.AlwaysIdentity || trusted && given[i].State != Unchanged {
			continue
		}
		if outdated := t.anyInput(i, changed); outdated && !changed(i) {
			after[i] = Value{}
		} else if !outdated && before[i].State == Present {
			after[i] = before[i]
		}
	}
	return NewRow(after...)
}

// KeepsValues reports whether a put may leave some of the old row's values, since they are not the application's to set.
func (t *Table) KeepsValues() bool {
	return slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Generated || c.AlwaysIdentity })
}
