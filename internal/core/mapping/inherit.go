package mapping

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Inherit returns the rules for a migration that is under way, and has the planned tables. It drops those
// of tables that are gone. A new table that may be another's renaming or copy gets that one's exclusions.
func (r Rules) Inherit(planned, described []*record.Table) Rules {
	if len(r) == 0 || len(planned) == 0 {
		return r
	}
	exists, known, forebears := map[string]bool{}, map[string]*record.Table{}, []forebear{}
	for _, t := range described {
		exists[t.Name] = true
	}
	for _, t := range planned {
		known[t.Name] = t
		var f forebear
		for _, c := range t.Columns {
			f.columns = append(f.columns, heirloom{namesOf(t, c), c.Excluded, c.Added})
		}
		if !slices.ContainsFunc(t.OtherRules, func(r record.Rule) bool { return r.Guessed }) {
			f.identity = t.Identity
		}
		if t.Excludes() {
			forebears = append(forebears, f)
		}
	}
	for name, rule := range r {
		if !exists[name] && known[name] == nil { // only the file still says what columns it had
			var f forebear
			for column, c := range rule.Columns {
				f.columns = append(f.columns, heirloom{names: []string{column}, excluded: c.Exclude})
			}
			forebears = append(forebears, f)
		}
	}
	all := Rules{}
	for name, rule := range r {
		if root, levels := r.RootOf(name); levels > 0 && exists[root] { // which must not go on without it
			all[name] = rule
		}
	}
	for _, t := range described {
		if rule, mapped := r[t.Name]; mapped {
			all[t.Name] = rule
		} else if columns := inherited(t, known[t.Name], forebears); len(columns) > 0 {
			all[t.Name] = TableRule{Columns: columns}
		}
	}
	return all
}

// KeepExcluded returns the rules with every column excluded that the plan excludes, whatever it and its table are now called.
func (r Rules) KeepExcluded(planned, described []*record.Table) Rules {
	byIdentity, kept := map[string]*record.Table{}, maps.Clone(r)
	for _, t := range described {
		byIdentity[t.Identity] = t
	}
	for _, old := range planned {
		t := byIdentity[old.Identity]
		for _, was := range old.Columns {
			if !was.Excluded || t == nil || old.Identity == "" {
				continue
			}
			for _, c := range t.Columns {
				namesake := t.Name != old.Name && (c.Name == was.Name || c.Name == was.Named)
				if rule := kept[t.Name]; (c.Number == was.Number || namesake) && !rule.Columns[c.Name].Exclude {
					columns := map[string]ColumnRule{}
					maps.Copy(columns, rule.Columns)
					columns[c.Name], rule.Columns = ColumnRule{Exclude: true}, columns
					kept[t.Name] = rule
				}
			}
		}
	}
	return kept
}

// forebear is the columns by which a table is recognized under another name.
type forebear struct {
	columns []heirloom
	// identity is set if the exclusions are known to be that table's.
	identity string
}

// heirloom is a column of a forebear, with every name that it is known to have had.
type heirloom struct {
	names           []string
	excluded, added bool
}

func namesOf(t *record.Table, c record.Column) []string {
	names := []string{c.Name, c.Named}
	for name, number := range t.Former {
		if number == c.Number {
			names = append(names, name)
		}
	}
	return names
}

// in returns the names that a table has it under.
func (h heirloom) in(t *record.Table) []string {
	return slices.DeleteFunc(slices.Clone(h.names), func(name string) bool { return t.ColumnIndex(name) < 0 })
}

// resembles reports whether t may be a copy of the forebear, as that was at some time during the migration.
func (f forebear) resembles(t *record.Table) bool {
	return !slices.ContainsFunc(f.columns, func(h heirloom) bool { return !h.added && len(h.in(t)) == 0 })
}

// MarkAdded sets Added in the tables that have excluded columns.
func MarkAdded(tables, planned []*record.Table) {
	for _, t := range tables {
		if !t.Excludes() {
			continue
		}
		at := slices.IndexFunc(planned, func(old *record.Table) bool { return old.Name == t.Name && old.Identity == t.Identity })
		for i, c := range t.Columns {
			t.Columns[i].Added = at >= 0 && !slices.ContainsFunc(planned[at].Columns, func(was record.Column) bool { return was.Number == c.Number && !was.Added })
		}
	}
}

// inherited returns the exclusions of a table that the file does not map. Once it is planned, they stay as they are.
func inherited(t, planned *record.Table, forebears []forebear) map[string]ColumnRule {
	columns := map[string]ColumnRule{}
	if planned != nil {
		for _, c := range planned.Columns {
			if c.Excluded {
				columns[cmp.Or(c.Named, c.Name)] = ColumnRule{Exclude: true, guessed: slices.Contains(planned.OtherRules, guessOf(planned, c))}
			}
		}
		return columns
	}
	for _, f := range forebears {
		for _, h := range f.columns {
			if !h.excluded || !f.resembles(t) {
				continue
			}
			for _, name := range h.in(t) {
				if rule := columns[name]; !rule.Exclude || rule.guessed {
					columns[name] = ColumnRule{Exclude: true, guessed: f.identity == "" || f.identity != t.Identity}
				}
			}
		}
	}
	return columns
}

// guessOf returns the loss that the operator has to accept, since nothing tells a copy from an unrelated table.
func guessOf(t *record.Table, c record.Column) record.Rule {
	return record.Rule{Name: t.Name + "." + cmp.Or(c.Named, c.Name), Reason: "its table has all the column names of one that excludes it, and may be a copy", Guessed: true}
}
