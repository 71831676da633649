package mapping

import (
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Overlap reports whether two dotted paths are the same, or one lies within the other.
func Overlap(a, b string) bool {
	return strings.HasPrefix(a+".", b+".") || strings.HasPrefix(b+".", a+".")
}

// leaves returns the last of the codec's sub-documents on a path, and the name by which the path goes on from it.
func (c *Codec) leaves(path string) (parent *field, name string) {
	names, parent := strings.Split(path, "."), c.root
	for ; len(names) > 1; names = names[1:] {
		i, known := parent.byName[names[0]]
		if !known || parent.children[i].role != holdsFields {
			break
		}
		parent = parent.children[i]
	}
	return parent, names[0]
}

// Vacated returns what has to go with a field that no column has: the outermost sub-document around it that holds no column, or else the field itself.
func (c *Codec) Vacated(path string) string {
	parent, name := c.leaves(path)
	return parent.pathOf(name)
}

// passOverRetired lets documents have the fields of dropped columns. Those come before the ignored ones, as in the validators of earlier releases.
func (c *Codec) passOverRetired() {
	for _, path := range slices.Backward(c.table.Retired) {
		if parent, name := c.leaves(path); !slices.Contains(parent.retired, name) {
			parent.retired = slices.Insert(parent.retired, 0, name)
		}
	}
}

// Retiring returns the edits that remove the fields of dropped columns, but for any that has come to be in use again.
func (c *Codec) Retiring() (edits []side.Edit) {
	spared := slices.Clone(c.table.Ignored)
	for i, col := range c.columns {
		if spared = append(spared, c.Fields(i)...); col.rows != nil {
			edits = append(edits, c.Within(i, col.rows.Retiring())...)
		}
	}
	for _, path := range c.table.Retired {
		if path = c.Vacated(path); !slices.ContainsFunc(spared, func(other string) bool { return Overlap(path, other) }) {
			edits, spared = append(edits, side.Edit{From: path}), append(spared, path)
		}
	}
	return edits
}
