package mapping

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Retiring returns the edits that remove the fields of dropped columns, but for any that has come to be in use again.
func (c *Codec) Retiring() (edits []side.Edit) {
	used := slices.Clone(c.table.Ignored)
	for i, col := range c.columns {
		if used = append(used, c.Fields(i)...); col.rows != nil {
			edits = append(edits, c.Within(i, col.rows.Retiring())...)
		}
	}
	for _, path := range c.table.Retired {
		overlaps := func(other string) bool {
			return strings.HasPrefix(other+".", path+".") || strings.HasPrefix(path, other+".")
		}
		if !slices.ContainsFunc(used, overlaps) {
			edits = append(edits, side.Edit{From: path})
		}
	}
	return edits
}
