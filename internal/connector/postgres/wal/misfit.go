package wal

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/record/jsontext"
)

// misfitJSON gives a change that does not fit its table as the log has it: the old row's
// key, the new row, or both, with each value as PostgreSQL prints it.
func (l *layout) misfitJSON(old, row []record.Value) string {
	var members []string
	if len(old) > 0 {
		members = append(members, `"old":`+l.loggedJSON(old, func(c loggedColumn) bool { return c.identifies }))
	}
	if len(row) > 0 {
		members = append(members, `"new":`+l.loggedJSON(row, func(loggedColumn) bool { return true }))
	}
	return "{" + strings.Join(members, ",") + "}"
}

func (l *layout) loggedJSON(values []record.Value, wanted func(loggedColumn) bool) string {
	columns := l.table.Columns
	guarded := slices.ContainsFunc(columns, func(c record.Column) bool { return c.Excluded })
	text := []byte{'{'}
	for i, column := range l.logged[:min(len(l.logged), len(values))] {
		// A column that has another name or place than it had may be an excluded one.
		known := i < len(columns) && columns[i].Name == column.name && !columns[i].Excluded
		if guarded && !known || !wanted(column) || values[i].State == record.Unchanged {
			continue
		}
		if len(text) > 1 {
			text = append(text, ',')
		}
		if text = append(jsontext.AppendQuoted(text, []byte(column.name)), ':'); values[i].State == record.Present {
			text = jsontext.AppendQuoted(text, values[i].Bytes)
		} else {
			text = append(text, "null"...)
		}
	}
	return string(text) + "}"
}
