package mapping

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// ignore lets documents have some fields that no row does. The columns have their fields by now.
func (m *mapper) ignore(fields []string) {
	const fix = "Remove it from ignore_fields. A table's own list replaces that of \"*\"."
	t := &m.table
	t.Ignored = append([]string(nil), fields...)
	for _, name := range fields {
		column := slices.IndexFunc(t.Columns, func(c record.Column) bool { return c.Field != nil && c.Field[0] == name })
		switch fault := fieldFault([]string{name}); {
		case m.embedding != nil && name == idField: // An embedded row has its key in plain fields.
		case strings.Contains(name, "."):
			m.refuse(fix, "ignored field %q has a dot, and only a field at the top of a document can be ignored, with all that it holds", name)
		case fault != "":
			m.refuse(fix, "ignored field %q %s", name, fault)
		case column >= 0:
			m.refuse(fix+" Once started, the mapping is fixed: rename the column.", "ignored field %q is that of column %q", name, t.Columns[column].Name)
		}
	}
}

// ignores reports whether a dotted path is, or lies within, an ignored field.
func (c *Codec) ignores(path []byte) bool {
	name, _, _ := strings.Cut(string(path), ".")
	return slices.Contains(c.table.Ignored, name)
}
