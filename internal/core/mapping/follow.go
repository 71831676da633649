package mapping

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Follow returns the rules for the tables as they are now described. A migration's file
// is fixed, so a column's rule goes with it when it is renamed, and goes away when it is dropped.
func (r Rules) Follow(planned, described []*record.Table) Rules {
	followed, byName := maps.Clone(r), map[string]*record.Table{}
	for _, t := range described {
		byName[t.Name] = t
	}
	for _, old := range planned {
		if rule := followed[old.Name]; len(rule.Columns) > 0 && byName[old.Name] != nil {
			rule.Columns = followColumns(rule.Columns, old, byName[old.Name])
			followed[old.Name] = rule
		}
		for _, c := range old.Columns[old.Own():] {
			name := c.Embeds.Table.Name
			if rule := followed[name]; rule.Embed != nil && byName[name] != nil {
				rule.Embed = followOrder(*rule.Embed, c.Embeds, byName[name])
				followed[name] = rule
			}
		}
	}
	return followed
}

// followOrder gives order_by the names that its columns have now, and leaves out those that have been dropped.
func followOrder(rule EmbedRule, planned *record.Embedding, t *record.Table) *EmbedRule {
	rule.OrderBy = nil
	for _, column := range planned.OrderBy {
		was := planned.Table.Columns[column]
		if i := slices.IndexFunc(t.Columns, func(c record.Column) bool { return c.Number == was.Number }); i >= 0 && was.Number != 0 && numberedAlike(planned.Table, t) {
			was = t.Columns[i]
		} else if numberedAlike(planned.Table, t) && was.Number != 0 && t.ColumnIndex(was.Name) < 0 {
			continue
		}
		rule.OrderBy = append(rule.OrderBy, was.Name)
	}
	return &rule
}

// numberedAlike reports whether t is the planned table. Another's numbers mean something else. An older plan knows its table by the revision alone.
func numberedAlike(old, t *record.Table) bool {
	return old.Identity != "" && t.Identity == old.Identity || t.Revision == old.Revision || slices.Contains(t.Alike, old.Revision)
}

func followColumns(rules map[string]ColumnRule, old, t *record.Table) map[string]ColumnRule {
	followed := map[string]ColumnRule{}
	for name, rule := range rules {
		// A new column under an excluded one's name is excluded too. One that was dropped by mistake finds its values again.
		if t.ColumnIndex(name) >= 0 && (rule.Exclude || old.ColumnIndex(name) < 0 && slices.Contains(old.Retired, rule.Field)) {
			followed[name] = rule
		}
	}
	for _, was := range old.Columns {
		rule, ruled := rules[cmp.Or(was.Named, was.Name)]
		if !ruled {
			continue
		}
		name := was.Name
		if numberedAlike(old, t) && was.Number != 0 {
			i := slices.IndexFunc(t.Columns, func(c record.Column) bool { return c.Number == was.Number })
			if i >= 0 {
				name = t.Columns[i].Name
			} else if t.ColumnIndex(name) < 0 {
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
