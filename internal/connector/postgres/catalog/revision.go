package catalog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/record"
)

// collidesSuffix ends the revision of a table whose rows can collide in a way
// that record.Table has no words for. It is in the revision so that every
// process picks lanes from the same plan, and none from a later catalog.
const collidesSuffix = "+collides"

// Collides reports whether rows of t with different keys can exclude each other.
func Collides(t *record.Table) bool {
	return t.HasUniqueIndex() || strings.HasSuffix(t.Revision, collidesSuffix)
}

// revision digests all that changes a table's content without a row in the log.
// A plain column appended with no default adds nothing to it.
func (f *facts) revision(t *tableFacts, collides bool) string {
	marks := []string{fmt.Sprint("table ", t.OID)}
	var filled []string
	for _, m := range t.members {
		filled = append(filled, m.FilledColumns...)
		if m.Origin != "" {
			marks = append(marks, "partition "+m.Origin)
		}
	}
	for _, a := range t.attributes {
		if a.Dropped || a.Generated != "" || a.Identity != "" || slices.Contains(filled, a.Name) {
			marks = append(marks, fmt.Sprint("column ", a.Number, a.Dropped, a.Expression))
		}
		f.visitTypes(a.Type, func(part typeFacts) {
			if part.Kind == "e" || part.Kind == "c" {
				marks = append(marks, "type "+part.Definition)
			}
		})
	}
	for _, c := range t.unlogged {
		marks = append(marks, c.Change)
	}
	revision := fmt.Sprintf("%016x", xxh3.HashString(strings.Join(marks, "\x00")))
	if collides {
		revision += collidesSuffix
	}
	return revision
}
