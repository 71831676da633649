package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// definitionToRecopy returns the definition under which a table is brought over again, or nil if that is the plan's.
func (s catalog) definitionToRecopy(ctx context.Context, now schedule.Situation, old *record.Table, request api.RecopyRequest) (t *record.Table, err error) {
	if request.Unshard && (now.State.Live == side.Target || len(request.Tables) == 0) {
		return nil, errors.New("--unshard needs the names of the tables, and a source that is live")
	}
	if t = s.tables[old.Name]; t != nil {
		err = refusePassing(now, old, t, request.ReuseFields)
	}
	if err == nil && now.State.Live == side.Target {
		t, err = s.liveDefinition(ctx, now, old, request)
	} else if t != nil {
		if t = mapping.ForNewCopy(t); !request.Unshard {
			t = keptSharded(now, old, t)
		}
	}
	if err != nil || t == nil || alike(t, old) {
		return nil, err
	}
	return t, nil
}

// liveDefinition is definitionToRecopy for a live target.
func (s catalog) liveDefinition(ctx context.Context, now schedule.Situation, old *record.Table, request api.RecopyRequest) (*record.Table, error) {
	t := s.tables[old.Name]
	// The numbers of a restored table were left out on purpose.
	paired := now.Sides.Table(old.Name).Columns[0].Number != 0
	if name := renumbered(old, t); name != "" && !request.ReuseFields {
		return nil, fmt.Errorf("table %q has column %q in another place than before, and an earlier release did not note whether it is the same table; "+
			"if it was made again, run recopy with --reuse-fields, which gives each column the values of its name; if columns were renamed or made again, undo that first", t.Name, name)
	} else if name != "" || replaced(old, t) {
		old, paired = unnumbered(old), false
	}
	if varied, err := pair(old, t).sampleFills(ctx, now.Sides.Source); err != nil {
		return nil, err
	} else if varied {
		return nil, changedMeaning(t.Name, errors.New("the source's rows got different values for a new column, and the documents have none"), "")
	}
	if err := ambiguousNull(now, old, t); err != nil {
		return nil, changedMeaning(t.Name, err, "")
	}
	r := migration.NewRevision()
	if followed, _ := follow(&r, now, old, t); followed && !pair(old, t).widened() && !pair(old, t).tableRewritten() { // a rewrite may have converted values
		return r.Define[t.Name], nil
	}
	d, err := carryOver(now, old, t)
	if err != nil {
		return nil, changedMeaning(t.Name, err, "")
	}
	if err := cmp.Or(refuseReuse(old, d.table, paired), pair(old, d.table).refuseReuseByChildren()); err != nil && !request.ReuseFields {
		return nil, err
	}
	if !request.AsStored {
		if err := d.check(ctx, now.Sides); err != nil {
			return nil, changedMeaning(t.Name, err, "; if the documents are right as they are stored, run recopy with --as-stored instead")
		}
	}
	return d.table, nil
}

// refuseForgetting keeps a table's exclusions in the plan until it has been brought over under its new name, if that is another planned table's.
func (s catalog) refuseForgetting(now schedule.Situation, old *record.Table, names []string) error {
	if old.Identity == "" || !old.Excludes() {
		return nil
	}
	for name, t := range s.tables {
		if planned := now.Sides.Table(name); t.Identity == old.Identity && planned != nil && replaced(planned, t) && !slices.Contains(names, name) {
			return fmt.Errorf("table %q has excluded columns and is now called %q; give recopy both names", old.Name, name)
		}
	}
	return nil
}

// replaced reports whether another table has taken the planned one's name.
func replaced(old, t *record.Table) bool { return old.Identity != "" && old.Identity != t.Identity }

// renumbered names a column that has another number in a table that may or may not be the planned one.
func renumbered(old, t *record.Table) string {
	if old.Identity != "" || old.Revision == t.Revision || slices.Contains(t.Alike, old.Revision) {
		return ""
	}
	for _, was := range old.Columns {
		if i := t.ColumnIndex(was.Name); i != gone && was.Number != 0 && t.Columns[i].Number != was.Number {
			return was.Name
		}
	}
	return ""
}

// unnumbered returns a table whose columns are known by their names alone, as those of its replacement are.
func unnumbered(t *record.Table) *record.Table {
	t = copyOf(t)
	for i := range t.Columns {
		t.Columns[i].Number = 0
	}
	t.Former = nil
	return t
}

// copyOf returns a table that may be changed.
func copyOf(described *record.Table) *record.Table {
	t := new(*described)
	t.Columns, t.Indexes, t.OtherRules = slices.Clone(t.Columns), slices.Clone(t.Indexes), slices.Clone(t.OtherRules)
	return t
}
