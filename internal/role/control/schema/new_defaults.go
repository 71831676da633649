package schema

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file deals with record.NewDefaultTakeover. The running application is left as it is, and the new field waits for the operator.

// noteNewDefaults gives a described table a takeover for each column that is new to a live target with drivers of its own, or is still withheld.
func (s catalog) noteNewDefaults(now schedule.Situation, old *record.Table) {
	t := s.tables[old.Name]
	if t == nil || !now.Sides.NamesTakeovers || now.Sides.Target.As.Editor == nil || takesEdits(now) {
		return
	}
	if replaced(old, t) {
		old = unnumbered(old)
	}
	places := pair(old, t).places
	for i, c := range t.Columns {
		if was := slices.Index(places, i); was < 0 || old.Columns[was].Withheld {
			t.Takeovers = append(slices.Clip(t.Takeovers), t.Takeover(record.NewDefaultTakeover, c.Name))
		}
	}
}

// withhold marks those of them in which an update would miss the default, unless the file accepts that.
func withhold(now schedule.Situation, t *record.Table) {
	for i, c := range t.Columns {
		takeover := t.Takeover(record.NewDefaultTakeover, c.Name)
		t.Columns[i].Withheld = slices.Contains(t.Takeovers, takeover) && !takeover.AcceptedBy(now.Sides.File.AcceptLost...) && mapping.NewCodec(t).MissesFill(i)
	}
}

// awaitsFilling reports whether a column's value can now be written out in the documents that lack it, and could not before.
func (s succession) awaitsFilling() bool {
	for i, c := range s.t.Columns {
		if was := slices.Index(s.places, i); c.Unfilled && !c.Withheld && (was < 0 || s.old.Columns[was].Withheld) {
			return true
		}
	}
	return false
}
