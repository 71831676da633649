package plan

import (
	"slices"
	"strings"
)

// Columns limits a repair that nobody has asked for to what a change explains. It may add a row, and
// overwrite one that differs in these columns alone, and deletes none. The zero value sets no limit.
type Columns string

// No name has columnEnd in it.
const columnEnd = "\x00"

// ColumnsOf returns a limit, also if there are no names.
func ColumnsOf(names ...string) Columns {
	return Columns(strings.Join(names, columnEnd) + columnEnd)
}

func (c Columns) names() []string { return strings.Split(string(c), columnEnd) }

// Has reports whether a limit names a column.
func (c Columns) Has(name string) bool { return slices.Contains(c.names(), name) }

// Or allows what either does.
func (c Columns) Or(other Columns) Columns {
	if c == "" || other == "" {
		return ""
	}
	return ColumnsOf(slices.Compact(slices.Sorted(slices.Values(append(c.names(), other.names()...))))...)
}
