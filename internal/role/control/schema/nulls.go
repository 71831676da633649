package schema

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file keeps a null that omit_nulls leaves out from ever being taken for its column's default.

// writeNullsOfFilled has replay write out the nulls of each column that an edit fills in, since the edit goes by whether the field is missing.
func (s succession) writeNullsOfFilled() {
	s.pairs(func(was, now *record.Column) { now.NullWritten = was.NullWritten })
	for place, fill := range s.fills() {
		if fill != nil && s.t.OmitNulls {
			s.t.Columns[place].NullWritten = true
		}
	}
}

// ambiguousNull fails if a live target's application could leave out a null where older documents stand for a default.
func ambiguousNull(now schedule.Situation, old, t *record.Table) error {
	if !t.OmitNulls || now.State.Live != side.Target || !now.Sides.Target.Layout().Direct {
		return nil
	}
	const cause = "under omit_nulls a missing field would stand both for null and for the default of column %q, "
	places := pair(old, t).places
	for place, c := range t.Columns {
		switch i := slices.Index(places, place); {
		case !c.Nullable() || c.Excluded:
		case i < 0 && c.Fill != nil:
			return fmt.Errorf(cause+"so make it NOT NULL, or add it without a default", c.Name)
		case i >= 0 && (old.Columns[i].Default != nil || old.Columns[i].Unfilled):
			return fmt.Errorf(cause+"which has to stay NOT NULL", c.Name)
		}
	}
	return nil
}
