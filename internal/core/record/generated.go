package record

import (
	"bytes"
	"slices"
)

// HasGenerated reports whether the source computes any of the columns.
func (t *Table) HasGenerated() bool {
	return slices.ContainsFunc(t.Columns, func(c Column) bool { return c.Generated })
}

// WithoutStale returns the row that the op has made of old, with what a side that computes nothing should hold in the generated columns.
// One that still has its old value gets null if a column that it is computed from has changed, and one that had a value keeps it if none has.
// If trusted, the columns that the op names are left as it has them.
func (op Op) WithoutStale(old, row Row, trusted bool) Row {
	t := op.Table
	if old == nil || row == nil || op.Kind == Get || !t.HasGenerated() {
		return row
	}
	before, after, given := old.Values(nil, len(t.Columns)), row.Values(nil, len(t.Columns)), op.Row.Values(nil, len(t.Columns))
	changed := func(i int) bool {
		return before[i].State != after[i].State || !bytes.Equal(before[i].Bytes, after[i].Bytes)
	}
	for i, generated := range t.Columns {
		if len(generated.Inputs) == 0 || trusted && given[i].State != Unchanged {
			continue
		}
		outdated := false
		for input, c := range t.Columns {
			outdated = outdated || slices.Contains(generated.Inputs, c.Number) && changed(input)
		}
		if outdated && !changed(i) {
			after[i] = Value{}
		} else if !outdated && before[i].State == Present {
			after[i] = before[i]
		}
	}
	return NewRow(after...)
}
