package record

import "slices"

// Mark returns the partial row which says that the rows embedded in one column have changed. The key must be one of t's.
func (t *Table) Mark(key Key, column int) Row {
	values := slices.Repeat([]Value{{State: Unchanged}}, len(t.Columns))
	parts, _ := t.KeyValues(nil, key)
	for i, part := range parts {
		values[t.Key[i]] = part
	}
	values[column] = Value{}
	return NewRow(values...)
}

// AppendMarks appends a byte for each column, which is 1 if the row marks it. It appends nothing for a row with no marks.
func (t *Table) AppendMarks(dst []byte, row Row) []byte {
	if row == nil || !t.Embeds() {
		return dst
	}
	start := len(dst)
	for i := range t.Columns {
		var v Value
		if v, row = row.Next(); v.State == Null && t.Columns[i].Embeds != nil {
			dst = append(dst, 1)
		} else {
			dst = append(dst, 0)
		}
	}
	if !slices.Contains(dst[start:], 1) {
		return dst[:start]
	}
	return dst
}

// Levels returns how many of them there are under t.
func (t *Table) Levels() (levels int) {
	for _, c := range t.Columns[t.Own():] {
		levels = max(levels, 1+c.Embeds.Table.Levels())
	}
	return levels
}
