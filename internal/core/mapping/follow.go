package mapping

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Follow returns the rules for the tables as they are now described. A migration's file
// is fixed, so a column's rule goes with it when it is renamed, and goes away when it is dropped.
func (r Rules) Follow(planned, described []*record.Table) Rules {
	followed := maps.Clone(r)
	for _, old := range planned {
		rule := r[old.Name]
		if len(rule.Columns) == 0 {
			continue
		}
		if i := slices.IndexFunc(described, func(t *record.Table) bool { return t.Name == old.Name }); i >= 0 {
			rule.Columns = followColumns(rule.Columns, old, described[i])
			followed[old.Name] = rule
		}
	}
	return followed
}

func followColumns(rules map[string]ColumnRule, old, t *record.Table) map[string]ColumnRule {
	followed := map[string]ColumnRule{}
	// Another table's numbers mean something else. An older plan knows its table by the revision alone.
	numbered := old.Identity != "" && t.Identity == old.Identity || t.Revision == old.Revision || slices.Contains(t.Alike, old.Revision)
	for name, rule := range rules {
		// A new column under an excluded one's name is excluded too.
		if t.ColumnIndex(name) >= 0 && rule.Exclude {
			followed[name] = rule
		}
	}
	for _, was := range old.Columns {
		rule, ruled := rules[cmp.Or(was.Named, was.Name)]
		if !ruled {
			continue
		}
		name := was.Name
		if numbered && was.Number != 0 {
			i := slices.IndexFunc(t.Columns, func(c record.Column) bool { return c.Number == was.Number })
			if i >= 0 {
				name = t.Columns[i].Name
			} else if t.ColumnIndex(name) < 0 && !strings.Contains(rule.Field, ".") { // a nested field cannot be removed alone
				continue
			}
		}
		rule.begun = true
		if rule.named = cmp.Or(was.Named, was.Name); rule.named == name {
			rule.named = ""
		}
		if _, excluded := followed[name]; !excluded || rule.Exclude {
			followed[name] = rule
		}
	}
	return followed
}
