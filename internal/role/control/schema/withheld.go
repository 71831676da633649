package schema

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file deals with a column that comes while the target is live, with a default that an update such as $inc would miss. The running
// application's inserts lack the field, and no validator can tell that update from an insert that has it. So the field waits for the operator.

// withhold settles which of the columns that keepFields has marked are withheld.
func withhold(now schedule.Situation, t *record.Table) {
	for i, c := range t.Columns {
		t.Columns[i].Withheld = c.Withheld && now.Sides.NamesTakeovers && now.Sides.Target.Layout().Direct &&
			!t.ColumnTakeover(record.DefaultTakeover, c.Name).AcceptedBy(now.Sides.File.AcceptLost...) && mapping.NewCodec(t).MissesFill(i)
	}
}

// withholds reports whether a table has such a column, which a waiver may have freed.
func withholds(t *record.Table) bool {
	return slices.ContainsFunc(t.Columns, func(c record.Column) bool { return c.Withheld || c.Embeds != nil && withholds(c.Embeds.Table) })
}

// awaitsFilling reports whether a column's value can now be written out in the documents that lack it, and could not before.
func (s succession) awaitsFilling() bool {
	for i, c := range s.t.Columns {
		if was := slices.Index(s.places, i); c.Unfilled && !c.Withheld && (was < 0 || s.old.Columns[was].Withheld) {
			return true
		}
	}
	for _, child := range s.children() {
		if child.awaitsFilling() {
			return true
		}
	}
	return false
}
