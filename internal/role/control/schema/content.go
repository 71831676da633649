package schema

import (
	"bytes"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file keeps one rule. A table is proven only for the partitions and the order of keys that its plan has.
// A plan takes others only together with a sweep or a copy.

// sweptBytes is the most that new partitions may hold for a sweep to bring their rows over.
const sweptBytes = 64 << 20

// content is what a change has done to a table's rows with nothing in the log, from least to most.
type content int

const (
	intact content = iota
	// doubtful rows are most likely as they were, which a sweep shows.
	doubtful
	// refiled rows are in new files, with no sign of a conversion. A standby target is copied again, and a live one compared.
	refiled
	rewritten
)

func (s succession) content(state *plan.State) content {
	switch rows := max(s.values(), s.storage()); {
	case s.spoilsCopy(state), state.Live == side.Source && s.respellsDecimals():
		return rewritten
	case rows == refiled && state.Live == side.Target, rows == intact && s.reordered() && (state.Live == side.Source || s.t.KeyOrder.Collations != ""):
		return doubtful
	default:
		return rows
	}
}

// respellsDecimals reports whether a column would read its stored numbers with fewer zeros, or must now have some of them as strings.
func (s succession) respellsDecimals() bool {
	for i, place := range s.places {
		if place != gone && (mapping.LosesZeros(s.old.Columns[i], s.t.Columns[place]) || mapping.Padded(s.t, place) && !mapping.Padded(s.old, i)) {
			return true
		}
	}
	return false
}

// values is what the changes to the columns and their types have done.
func (s succession) values() (rows content) {
	s.pairs(func(was, now *record.Column) {
		if was.Number != 0 && was.Revision != now.Revision {
			rows = max(rows, doubtful) // a new value may have been used and then renamed
			if !extends(*was, *now) {
				rows = rewritten
			}
		}
		// A driver may have written a number with fewer digits than its row has, and only a scale pads it.
		if was.Touched != "" && was.Touched != now.Touched || was.Scale != nil && now.Scale == nil {
			rows = max(rows, doubtful)
		}
	})
	if s.skipped() { // the log knows columns by name, and one that came and went may have had a new one's
		rows = max(rows, doubtful)
	}
	if slices.ContainsFunc(s.added(), func(i int) bool { return s.t.Columns[i].Generated }) {
		return rewritten
	}
	return rows
}

// extends reports whether a column's types have only gained values.
func extends(was, now record.Column) bool { return now.Narrower != nil && now.Narrower(was.Revision) }

// storage is what the changes to the table's files and partitions have done.
func (s succession) storage() content {
	parts := s.parts()
	switch {
	case s.old.Unlogged != "" && s.old.Unlogged != s.t.Unlogged, parts.gainedBytes > sweptBytes:
		return rewritten
	case s.widened() && s.altersKey():
		return refiled
	case s.widened(): // the source has rewritten the table, if only to store the same numbers in more bytes
		return doubtful
	case parts.unknown && renumbered(s.old, s.t) == "":
		return doubtful
	case s.tableRewritten() && (s.old.Unlogged == "" || s.converts()):
		return rewritten
	case s.tableRewritten():
		return refiled
	case parts.gained, parts.lost:
		return doubtful
	}
	return intact
}

// altersKey reports whether a column of the key has been altered, other than by a widening. A rewrite may then have given the rows other keys.
func (s succession) altersKey() (alters bool) {
	s.pairs(func(was, now *record.Column) {
		alters = alters || was.Type == now.Type && was.Version != now.Version && now.Converted && slices.Contains(s.t.Key, s.t.ColumnIndex(now.Name))
	})
	return alters
}

// converts reports whether a rewrite was meant to give a column new values. No proof rests on it: without it the rows are compared.
func (s succession) converts() (converts bool) {
	s.pairs(func(was, now *record.Column) {
		// Any rewrite alters a column that was added with a default.
		converts = converts || !sameType(*was, *now) || was.Version != now.Version && now.Converted && was.Fill == nil
	})
	return converts || slices.ContainsFunc(s.added(), func(i int) bool {
		c := s.t.Columns[i]
		return c.Converted && (c.Default == nil || !bytes.Equal(c.Fill, c.Default))
	})
}

// onlyCovers reports whether a revision changes nothing but the partitions and the order of keys that the proof covers.
func onlyCovers(now schedule.Situation, r migration.Revision) bool {
	for name, t := range r.Define {
		old := now.Sides.Table(name)
		if old == nil || t == nil || alike(old, t) {
			return false
		}
		rest := *t
		rest.Pin = old.Pin // a first one keeps the table where it is
		rest.Columns = slices.Clone(t.Columns)
		for i := range min(len(old.Columns), len(t.Columns)) {
			if old.Columns[i].NativeID == 0 { // an earlier release's plan has none
				rest.Columns[i].NativeID = 0
			}
		}
		if rest.Parts, rest.KeyOrder, rest.FormerUntil = old.Parts, old.KeyOrder, old.FormerUntil; !alike(old, &rest) {
			return false
		}
	}
	return !r.Restart && now.State.MissedRevision() == 0
}

// partChanges is how a table's partitions differ from the plan's.
type partChanges struct {
	// unknown says that the plan is of a release that did not list them, and whose revision cannot be compared.
	unknown bool
	// gained leaves out those that were still unused. All their rows will be in the log.
	gained      bool
	gainedBytes int64
	lost        bool
	rewritten   bool
}

func (s succession) parts() (changes partChanges) {
	if s.old.Parts == nil {
		return partChanges{unknown: s.t.Parts != nil}
	}
	planned := map[uint32]record.Part{}
	for _, part := range s.old.Parts {
		planned[part.ID] = part
	}
	for _, part := range s.t.Parts {
		if was, known := planned[part.ID]; known {
			changes.rewritten = changes.rewritten || was.File != part.File || was.Link != part.Link
		} else if !part.Unused {
			changes.gained, changes.gainedBytes = true, changes.gainedBytes+part.Bytes
			changes.rewritten = changes.rewritten || part.Rewritten
		}
		delete(planned, part.ID)
	}
	changes.lost = len(planned) > 0
	return changes
}

// tableRewritten reports whether any of the rows that the plan knows may have been written anew.
func (s succession) tableRewritten() bool {
	return s.old.Revision != s.t.Revision && !slices.Contains(s.t.Alike, s.old.Revision) || s.parts().rewritten
}

// reordered reports whether a pass over the table may have skipped rows. That holds for a plan that did not note the order.
func (s succession) reordered() bool { return !s.t.KeyOrder.Since(s.old.KeyOrder) }

// widened reports whether a column has got a larger type.
func (s succession) widened() (widened bool) {
	s.pairs(func(was, now *record.Column) {
		widened = widened || was.Number != 0 && (was.Type != now.Type || was.Element != now.Element)
	})
	return widened
}
