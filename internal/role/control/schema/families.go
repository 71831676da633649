package schema

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file follows changes to the tables that are embedded in one. An edit can fill in a field
// of their elements, but not move one. So a live target's elements keep the fields of renamed and dropped
// columns, as its documents do, and a target that stands by gets a new copy.

// eachChild visits how each table that is embedded in s.t, at any depth, has come from the plan's. Each may then be changed.
func (s succession) eachChild(by func(old, t *record.Table) succession, visit func(column int, child succession, readsAlike bool)) {
	for i := s.old.Own(); i < len(s.old.Columns); i++ {
		was, column := s.old.Columns[i].Embeds, s.places[i]
		now := new(*s.t.Columns[column].Embeds)
		now.Table, s.t.Columns[column].Embeds = copyOf(now.Table), now
		child := by(was.Table, now.Table)
		visit(column, child, child.keepsElements(was, now))
		child.eachChild(by, func(_ int, under succession, readsAlike bool) { visit(column, under, readsAlike) })
	}
}

// keepsElements reports whether the columns that a child still has read as they did, and the catalog says what its old rows have in the new ones.
func (s succession) keepsElements(was, now *record.Embedding) bool {
	order := slices.DeleteFunc(s.moved(was.OrderBy), func(place int) bool { return place == gone })
	if !s.keepsKeys() || !slices.Equal(s.moved(was.Link), now.Link) || !slices.Equal(order, now.OrderBy) {
		return false
	}
	kept := len(s.added()) == 0 || !s.tableRewritten()
	s.pairs(func(was, now *record.Column) {
		kept = kept && readsAs(*was, *now) && !rescaled(*was, *now)
		kept = kept && (!s.t.OmitNulls || !now.Nullable() || was.Default == nil && !was.Unfilled) // as in ambiguousNull
	})
	return kept && (s.old.MoneyLocale == "" || s.old.MoneyLocale == s.t.MoneyLocale)
}

// movesFields reports whether the elements have a field that t's have not.
func (s succession) movesFields() bool {
	moves := slices.Contains(s.places, gone) || len(s.old.Retired) > 0
	s.pairs(func(was, now *record.Column) { moves = moves || !slices.Equal(was.Field, now.Field) })
	return moves
}

// followChildren returns the most that has been done to their rows.
func (s succession) followChildren(now schedule.Situation) (rows content) {
	state := now.State
	s.eachChild(pair, func(_ int, child succession, readsAlike bool) {
		if !readsAlike || replaced(child.old, child.t) || child.widened() || ambiguousNull(now, child.old, child.t) != nil || !child.inherit() {
			rows = rewritten
			return
		}
		rows = max(rows, child.content(state))
		if child.keepDefaults(takesEdits(now)); state.Live == side.Target {
			child.keepFields()
			withhold(now, child.t)
		}
		if state.Live == side.Source && child.movesFields() || len(reusedFields(child.old, child.t)) > 0 {
			rows = rewritten
			return
		}
		if child.writeNullsOfFilled(); !child.tableRewritten() {
			child.keepVersions()
		}
		switch {
		case len(child.added()) == 0 || state.Live == side.Target:
		case state.Unsettled()(s.old.Name): // its stubs hold children by the places of their columns
			rows = rewritten
		default: // the column may have been written before the log's start, and a quick copy have left it out
			rows = max(rows, doubtful)
		}
	})
	return rows
}

// children yields how each table that is embedded right in s.t has come from the plan's, with its column.
func (s succession) children() iter.Seq2[int, succession] {
	return func(yield func(int, succession) bool) {
		for i := s.old.Own(); i < len(s.old.Columns); i++ {
			if column := s.places[i]; column != gone && !yield(column, pair(s.old.Columns[i].Embeds.Table, s.t.Columns[column].Embeds.Table)) {
				return
			}
		}
	}
}

// carryChildren is followChildren for a new copy from a live target, which knows columns by their names, so that any change can be undone.
// It fails if the elements would not read the same.
func (d *liveDefinition) carryChildren(now schedule.Situation, s succession) (err error) {
	named := func(old, t *record.Table) succession {
		return succession{old: old, t: t, places: pair(unnumbered(old), t).places}
	}
	s.eachChild(named, func(column int, child succession, readsAlike bool) {
		if !readsAlike || slices.Contains(child.places, gone) { // by its name, a column that is gone may have been renamed
			err = fmt.Errorf("its documents hold the rows of table %q under other columns", child.t.Name)
			return
		}
		required := func(i int) bool { return child.t.Columns[i].NotNull && child.t.Columns[i].Fill == nil }
		d.required = d.required || slices.ContainsFunc(child.added(), required)
		err = cmp.Or(err, ambiguousNull(now, child.old, child.t))
		child.keepDefaults(false)
		child.giveWay()
		child.keepFields()
		withhold(now, child.t)
		child.pairs(func(was, now *record.Column) {
			d.required = d.required || now.NotNull && !was.NotNull
			if (was.Number != now.Number || child.altered(*was, *now) || isRelabeled(*was, *now)) && !slices.Contains(d.converted, column) {
				d.converted = append(d.converted, column)
			}
		})
	})
	return err
}

// refuseReuseByChildren is refuseReuse for the tables that are embedded in s.t, at any depth.
func (s succession) refuseReuseByChildren() (err error) {
	for _, child := range s.children() {
		if fields := reusedFields(unnumbered(child.old), child.t); len(fields) > 0 {
			return fmt.Errorf("the embedded table %q could get old values back: its fields %q are those of a column that has been dropped, and another column would now be read from them; "+
				"give the new column another name, or give recopy --reuse-fields if it is the dropped one and is to have its values back", child.t.Name, fields)
		}
		err = cmp.Or(err, child.refuseReuseByChildren())
	}
	return err
}
