package catalog

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/core/record"
)

func digest(marks []string, collides bool) string {
	revision := fmt.Sprintf("%016x", xxh3.HashString(strings.Join(marks, "\x00")))
	if collides {
		revision += record.CollidesSuffix
	}
	return revision
}

// setRevisions digests all that changes the content of a table, or of one column, without a row in the log.
func (f *facts) setRevisions(t *tableFacts, table *record.Table, collides bool) {
	table.Revision = digest(t.marks(nil), collides)
	table.Unlogged = digest(t.marksBesideRewrites(), false)
	former := t.marks(f.formerColumnMarks(t))
	table.Alike = []string{digest(t.marks(nil), !collides), digest(former, true), digest(former, false)}
	table.Parts, table.KeyOrder = t.parts(), f.keyOrder(t)
	for i, c := range table.Columns {
		a := t.attributes[c.Number-1]
		table.Columns[i].Revision = f.columnRevision(a, math.MaxUint32)
		table.Columns[i].Volatile = a.Volatile
		table.Columns[i].Converted = slices.ContainsFunc(t.members, func(m memberFacts) bool { return slices.Contains(m.IndexVersions, a.Version) })
		var values []uint32 // later ones have higher OIDs
		var renames []string
		f.visitTypes(a.Type, func(part typeFacts) { values, renames = append(values, part.Values...), append(renames, part.Renames) })
		if len(values) > 0 {
			table.Columns[i].Touched, table.Columns[i].Narrower = digest(renames, false), f.narrower(a, values)
		}
	}
}

// narrower returns a test of whether a column had a revision before some of its enums' values were added.
func (f *facts) narrower(a attributeFacts, values []uint32) func(revision string) bool {
	slices.Sort(values)
	slices.Reverse(values)
	return func(revision string) bool {
		return slices.ContainsFunc(values, func(oid uint32) bool { return f.columnRevision(a, oid-1) == revision })
	}
}

func (t *tableFacts) parts() (parts []record.Part) {
	if t.Kind != "p" {
		return nil
	}
	for _, m := range t.members {
		rewritten := m.File != 0 && m.File != m.OID
		parts = append(parts, record.Part{ID: m.OID, File: m.File, Link: m.Link, Bytes: m.Bytes, Unused: m.Empty && !rewritten, Rewritten: rewritten})
	}
	return parts
}

func (f *facts) keyOrder(t *tableFacts) record.KeyOrder {
	key := t.keyIndex()
	collations := f.ownOrder(t)
	for _, number := range key.Attributes {
		if oid := t.attributes[number-1].Collation; oid != 0 {
			collations = append(collations, fmt.Sprint(oid, " ", f.collations[oid].Actual))
		}
	}
	if collations == nil {
		return record.KeyOrder{Rule: key.Rule, File: key.File}
	}
	return record.KeyOrder{Collations: digest(collations, false), Rule: key.Rule, File: key.File}
}

func (t *tableFacts) marks(columns []string) []string {
	return slices.Concat([]string{fmt.Sprint("table ", t.OID)}, columns, t.changes())
}

// changes are those that the log does not show.
func (t *tableFacts) changes() (changes []string) {
	for _, c := range t.unlogged {
		changes = append(changes, c.Change)
	}
	for _, m := range t.members {
		if m.Detaching {
			changes = append(changes, fmt.Sprint("detaching partition ", m.OID))
		}
	}
	return changes
}

// marksBesideRewrites are the unlogged changes that no rewrite of the table makes.
func (t *tableFacts) marksBesideRewrites() []string {
	return slices.DeleteFunc(t.changes(), func(change string) bool { return strings.HasPrefix(change, "rewritten ") })
}

// columnRevision leaves out the enum values with an OID past lastValue. It is empty for most columns.
func (f *facts) columnRevision(a attributeFacts, lastValue uint32) string {
	marks := f.typeMarks(a, lastValue)
	if len(marks) == 0 && a.Expression == "" {
		return ""
	}
	return digest(append(marks, fmt.Sprint(a.Number, a.Expression)), false)
}

func (f *facts) typeMarks(a attributeFacts, lastValue uint32) (marks []string) {
	f.visitTypes(a.Type, func(part typeFacts) {
		if part.Kind == "e" || part.Kind == "c" {
			marks = append(marks, "type "+part.definitionUpTo(lastValue))
		}
	})
	return marks
}

// formerColumnMarks are what a table's revision had of its columns in plans whose columns have no numbers.
func (f *facts) formerColumnMarks(t *tableFacts) (marks []string) {
	for _, a := range t.attributes {
		if _, filled := t.fill(a.Name); filled || a.Dropped || a.Generated != "" || a.Identity != "" {
			marks = append(marks, fmt.Sprint("column ", a.Number, a.Dropped, a.Expression))
		}
		marks = append(marks, f.typeMarks(a, math.MaxUint32)...)
	}
	return marks
}

// fill returns the value that old rows got, with no write, when a column was added. It is the text of an array of that one value.
func (t *tableFacts) fill(column string) (text string, filled bool) {
	for _, m := range t.members {
		if text, filled = m.Fills[column]; filled {
			break
		}
	}
	return text, filled
}

// definitionUpTo cuts an enum's definition, {"(oid,label)",...}{}, after a value.
// Quotes within a label are escaped, so none can pass for the start of a value.
func (t typeFacts) definitionUpTo(lastValue uint32) string {
	i := slices.IndexFunc(t.Values, func(oid uint32) bool { return oid > lastValue })
	if i < 0 {
		return t.Definition
	}
	kept, _, _ := strings.Cut(t.Definition, fmt.Sprintf(`,"(%d,`, t.Values[i]))
	return kept + "}{}"
}
