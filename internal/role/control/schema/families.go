package schema

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file follows changes to the tables that are embedded in one. No edit reaches into an array, so a
// child's definition may change only in ways under which every stored element reads as the same row.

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

// keepsElements reports whether a child has all its columns, and at most new ones that are null in its old rows.
func (s succession) keepsElements(was, now *record.Embedding) bool {
	if slices.Contains(s.places, gone) || !s.keepsKeys() || !slices.Equal(s.moved(was.Link), now.Link) || !slices.Equal(s.moved(was.OrderBy), now.OrderBy) {
		return false
	}
	kept := !slices.ContainsFunc(s.added(), func(i int) bool { return s.t.Columns[i].Fill != nil || s.t.Columns[i].NotNull })
	s.pairs(func(was, now *record.Column) {
		kept = kept && readsAs(*was, *now) && !rescaled(*was, *now) && slices.Equal(was.Field, now.Field)
		kept = kept && (!s.t.OmitNulls || !now.Nullable() || was.Default == nil) // as in ambiguousNull
	})
	return kept && (s.old.MoneyLocale == "" || s.old.MoneyLocale == s.t.MoneyLocale)
}

// followChildren returns the most that has been done to their rows.
func (s succession) followChildren(state *plan.State) (rows content) {
	s.eachChild(pair, func(_ int, child succession, readsAlike bool) {
		if !readsAlike || replaced(child.old, child.t) || child.widened() || !child.inherit() {
			rows = rewritten
			return
		}
		rows = max(rows, child.content(state))
		if child.keepDefaults(false); !child.tableRewritten() {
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

// carryChildren is followChildren for a new copy from a live target, which knows columns by their names, so that any change can be undone.
// It fails if the elements would not read the same.
func (d *liveDefinition) carryChildren(s succession) (err error) {
	named := func(old, t *record.Table) succession {
		return succession{old: old, t: t, places: pair(unnumbered(old), t).places}
	}
	s.eachChild(named, func(column int, child succession, readsAlike bool) {
		if !readsAlike || len(child.added()) > 0 && child.tableRewritten() { // which may have filled the new columns
			err = fmt.Errorf("its documents hold the rows of table %q under other columns", child.t.Name)
			return
		}
		child.keepDefaults(false)
		child.pairs(func(was, now *record.Column) {
			d.required = d.required || now.NotNull && !was.NotNull
			if (was.Number != now.Number || child.altered(*was, *now) || isRelabeled(*was, *now)) && !slices.Contains(d.converted, column) {
				d.converted = append(d.converted, column)
			}
		})
	})
	return err
}
