package mapping

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// AllTables is the entry of Rules whose settings are every table's, but for those that a table has itself.
const AllTables = "*"

// Switches returns the settings of a rule that are true or false. A table's own rule starts from those of AllTables, since it could not show later which of them it has set.
func (r TableRule) Switches() TableRule {
	r.Collection, r.Embed, r.ShardKey, r.IgnoreFields, r.Columns, r.Indexes = "", nil, nil, nil, nil, nil
	return r
}

// Map is Apply for a migration file's rules. Planned are the tables of a migration that is under way, embedded ones too.
func (r Rules) Map(planned, described []*record.Table) ([]*record.Table, []side.Problem) {
	shared, own, known := r[AllTables], maps.Clone(r), map[string]*record.Table{}
	if _, ok := r[AllTables]; ok {
		own[AllTables] = shared.Switches() // or its columns would be taken for those of a table that is gone
	}
	for _, old := range planned {
		known[old.Name] = old
	}
	rules := Rules{}
	maps.Copy(rules, own.Inherit(planned, described))
	delete(rules, AllTables)
	for _, t := range described {
		rule := rules[t.Name]
		if _, named := own[t.Name]; !named {
			rule = shared.Switches()
			rule.Columns = rules[t.Name].Columns
		}
		rules[t.Name] = shared.complete(rule, known[t.Name], t)
	}
	rules = rules.Follow(planned, described)
	for _, t := range described {
		rule := shared.coverNewColumns(rules[t.Name], known[t.Name], t)
		rule.planned = known[t.Name]
		rules[t.Name] = rule
	}
	tables, problems := Apply(described, rules.KeepExcluded(planned, described), planned...)
	if len(planned) == 0 {
		problems = append(problems, shared.unmatched(described)...)
	}
	return tables, problems
}

// complete gives a table's rule the lists that it lacks, and the rules of its planned columns.
// What is planned without one of r's settings stays so, whatever it has since been renamed to.
func (r TableRule) complete(rule TableRule, old, t *record.Table) TableRule {
	if rule.IgnoreFields == nil {
		rule.IgnoreFields = slices.DeleteFunc(slices.Clone(r.IgnoreFields), func(name string) bool { return name == idField && rule.Embed == nil })
	}
	if rule.ShardKey == nil && rule.Embed == nil && (old == nil && hasColumns(t, r.ShardKey...) || old != nil && len(old.ShardKey) > 0) {
		rule.ShardKey = r.ShardKey
	}
	if old == nil {
		return rule
	}
	for _, c := range old.Columns {
		name := cmp.Or(c.Named, c.Name)
		if shared, ok := r.Columns[name]; ok && shared.As == c.As && (shared.Field == "" || shared.Field == strings.Join(c.Field, ".")) {
			rule = rule.withColumn(name, shared)
		}
	}
	return rule
}

// coverNewColumns gives r's rules to the columns that are not yet planned, and its exclusions to all.
func (r TableRule) coverNewColumns(rule TableRule, old, t *record.Table) TableRule {
	for _, c := range t.Columns {
		same := func(was record.Column) bool { return was.Number == c.Number && (c.Number != 0 || was.Name == c.Name) }
		if shared, ok := r.Columns[c.Name]; ok && (shared.Exclude || old == nil || !slices.ContainsFunc(old.Columns, same)) {
			rule = rule.withColumn(c.Name, shared)
		}
	}
	return rule
}

// withColumn adds a rule of AllTables, unless the column has its own.
func (r TableRule) withColumn(name string, rule ColumnRule) TableRule {
	rule.shared = true
	columns := map[string]ColumnRule{name: rule}
	maps.Copy(columns, r.Columns)
	r.Columns = columns
	return r
}

func hasColumns(t *record.Table, names ...string) bool {
	return !slices.ContainsFunc(names, func(name string) bool { return t.ColumnIndex(name) < 0 })
}

// unmatched refuses the settings that would apply to no table, as a misspelled name would.
func (r TableRule) unmatched(tables []*record.Table) (problems []side.Problem) {
	need := func(setting string, names ...string) {
		if len(names) > 0 && !slices.ContainsFunc(tables, func(t *record.Table) bool { return hasColumns(t, names...) }) {
			problems = append(problems, side.Problem{
				Text: fmt.Sprintf("the mapping of %q names the columns %q, and no table has those", AllTables, names),
				Fix:  fmt.Sprintf("Correct the name under %s, or remove it.", setting),
			})
		}
	}
	need("shard_key", r.ShardKey...)
	for _, name := range slices.Sorted(maps.Keys(r.Columns)) {
		need("columns", name)
	}
	return problems
}
