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

// Rules holds the departures from the default mapping, by table name.
type Rules map[string]TableRule

// TableRule maps one table. Its zero value is the default.
type TableRule struct {
	Collection string `json:"collection,omitempty"`
	// ShardKey names the columns that pick a document's shard.
	ShardKey     []string              `json:"shard_key,omitempty"`
	EveryVersion bool                  `json:"every_version,omitempty"`
	Columns      map[string]ColumnRule `json:"columns,omitempty"`
	// OmitNulls leaves out the field of a null, which makes a sparse row's document several times smaller. KeyFields repeats the key's columns beside _id, where
	// an application's queries look for them. They are off because a missing field then no longer gets a nullable column's default, and because each
	// insert has to write the key twice and keep one more index. Turn them on for an application that expects that shape. See journal/document-shapes.md.
	OmitNulls bool `json:"omit_nulls,omitempty"`
	KeyFields bool `json:"key_fields,omitempty"`
	// IgnoreFields are those that a document may have and no row does. An empty list, unlike nil, overrides that of AllTables.
	IgnoreFields []string   `json:"ignore_fields,omitzero"`
	Embed        *EmbedRule `json:"embed,omitempty"`
	// Claims says whether claims may keep the uniqueness rules that no shard key can. It is off because every plain driver then has to take claims as it writes.
	// Turn it on for a table that is too large for one shard, and has no other key to be sharded on. See journal/claims.md.
	Claims  bool        `json:"claims,omitempty"`
	Indexes []IndexRule `json:"indexes,omitempty"`
	// planned is the table as a migration under way has it.
	planned *record.Table
}

// ColumnRule maps one column. Its zero value is the default.
type ColumnRule struct {
	// Field is a dotted path.
	Field string `json:"field,omitempty"`
	As    string `json:"as,omitempty"`
	// Exclude keeps the column from the target.
	Exclude bool `json:"exclude,omitempty"`
	// named is what the file calls a column that has since been renamed.
	named string
	// begun marks the rule of a column that a migration under way has mapped.
	begun bool
	// guessed marks an exclusion that rests on the names of the columns alone.
	guessed bool
	// shared marks a rule of AllTables.
	shared bool
}

// The representations that a column can have besides its default.
const (
	AsString  = "string"  // the value's text
	AsMicros  = "micros"  // a timestamp as int64 microseconds since 1970
	AsDecimal = "decimal" // an integer as a Decimal128
)

// Representations lists what As may be for a column. An array's As applies to its elements.
func Representations(c *record.Column, inKey bool) []string {
	if formOf(c, inKey) == formArrayText {
		return nil
	}
	switch cmp.Or(c.Element, c.Type) {
	case record.Timestamp, record.LocalTimestamp:
		return []string{AsMicros, AsString}
	case record.Int16, record.Int32:
		return []string{AsDecimal}
	case record.Int64, record.Decimal:
		return []string{AsDecimal, AsString}
	case record.JSON:
		if inKey { // two keys must not come to one _id
			return nil
		}
		return []string{record.AsDocument}
	case record.UUID, record.Date, record.JSONB:
		return []string{AsString}
	default:
		return nil
	}
}

// Apply returns mapped copies of the tables, in the same order. One that is embedded is only in a column of its parent.
// They must not be used if there are problems. Each planned table keeps its collection, even if it is gone from the source.
func Apply(tables []*record.Table, rules Rules, planned ...*record.Table) ([]*record.Table, []side.Problem) {
	families, problems := newFamilies(tables, rules)
	mapped := make([]*record.Table, 0, len(tables))
	unused := maps.Clone(rules)
	maps.DeleteFunc(unused, func(_ string, rule TableRule) bool { return rule.Embed != nil })
	owners := map[string]string{}
	holders := map[string][]*record.Table{}
	for _, t := range planned {
		holders[t.Collection] = append(holders[t.Collection], t)
	}
	for _, t := range tables {
		if rules[t.Name].Embed != nil {
			continue
		}
		m := mapper{families: families, table: *t}
		m.apply(rules[t.Name])
		held := holders[m.table.Collection] // a plan of an earlier release may have two
		if other := slices.IndexFunc(held, func(p *record.Table) bool { return p.Name != t.Name }); other >= 0 {
			m.yieldTo(held[other])
		} else if owner, taken := owners[m.table.Collection]; taken && held == nil {
			m.refuse("Give one of the two tables another collection.",
				"collection %q already holds table %q", m.table.Collection, owner)
		}
		owners[m.table.Collection] = t.Name
		delete(unused, t.Name)
		mapped, problems = append(mapped, &m.table), append(problems, m.problems...)
	}
	for _, name := range slices.Sorted(maps.Keys(unused)) {
		problems = append(problems, side.Problem{
			Table: name,
			Text:  "the mapping names a table that is not in the migration",
			Fix:   "Correct the name under mapping (table in the schema public, schema.table elsewhere), or add the table to tables.",
		})
	}
	return mapped, problems
}

// mapper maps one table.
type mapper struct {
	families
	table record.Table
	// embedding is set if the table is a child.
	embedding *record.Embedding
	problems  []side.Problem
}

func (m *mapper) refuse(fix, format string, args ...any) {
	m.problems = append(m.problems, side.Problem{Table: m.table.Name, Text: fmt.Sprintf(format, args...), Fix: fix})
}

// yieldTo keeps the table out of a planned one's collection. If it is that one under a new name, the old name must not pass for a table that is gone.
func (m *mapper) yieldTo(holder *record.Table) {
	m.refuse(fmt.Sprintf("Rename it, or take table %q out of the migration first.", holder.Name), "collection %q already holds table %q", holder.Collection, holder.Name)
	if holder.Identity != "" && holder.Identity == m.table.Identity {
		m.problems = append(m.problems, side.Problem{
			Table: holder.Name, Text: fmt.Sprintf("it is now called %q, and its collection cannot serve both names", m.table.Name),
			Fix: "While the target is live, give it its old name again, and rename it after a rollback.",
		})
	}
}

func (m *mapper) apply(rule TableRule) {
	t := &m.table
	t.Columns, t.EveryVersion = slices.Clone(t.Columns), rule.EveryVersion
	t.RuleIDs = maps.Clone(t.RuleIDs)
	maps.DeleteFunc(t.RuleIDs, func(name string, _ uint32) bool {
		return !t.EveryVersion || !slices.ContainsFunc(t.Indexes, func(ix record.Index) bool { return ix.Unique && ix.Name == name })
	})
	t.Collection = cmp.Or(rule.Collection, defaultCollection(t.Name))
	if fault := collectionFault(rule.Collection); fault != "" {
		m.refuse("Choose another collection.", "collection %q %s", rule.Collection, fault)
	}
	if len(t.Key) == 0 {
		m.refuse("Add a primary key, or leave the table out.", "the table has no primary key to become _id")
	}
	for _, name := range slices.Sorted(maps.Keys(rule.Columns)) {
		if t.ColumnIndex(name) < 0 {
			m.refuse("Correct the name under columns, or remove it. Once started, the mapping is fixed: restore the column, or abort.",
				"the mapping names column %q, which the table lacks", name)
		}
	}
	for i := range t.Columns {
		c := &t.Columns[i]
		c.Named = rule.Columns[c.Name].named
		m.setField(c, rule.Columns[c.Name].Field, m.inID(i) && !rule.KeyFields)
		m.setRepresentation(c, rule.Columns[c.Name], m.inID(i))
	}
	m.setShardKey(rule.ShardKey)
	for i, c := range t.Columns {
		if rule.Columns[c.Name].Exclude {
			m.exclude(i, rule.Columns[c.Name])
		}
	}
	setDropsZeros(t, rule.planned == nil || !mayHavePaddedStrings(rule.planned))
	m.declareIndexes(rule.Indexes, rule.planned)
	m.requireRuledFields()
	if t.OmitNulls = rule.OmitNulls; t.OmitNulls {
		m.dropNullableDefaults()
	}
	if m.embedChildren(); m.embedding != nil {
		m.leaveCollection()
	}
	m.ignore(rule.IgnoreFields)
	if m.refuseOverlaps(); len(m.problems) == 0 && m.embedding != nil {
		m.keepElementRules()
	} else if len(m.problems) == 0 && len(t.Checks) > 0 {
		m.keepChecks(NewCodec(t))
	}
	m.claimRules(rule)
	if len(m.problems) == 0 && m.embedding == nil && t.HasUniqueIndex() {
		t.OtherRules = slices.Clone(t.OtherRules)
		for _, lost := range NewCodec(t).PlanIndexes().Lost {
			t.Lose(lost)
		}
	}
}

func (m *mapper) setField(c *record.Column, field string, inKey bool) {
	c.Field = nil
	switch {
	case inKey && field != "":
		m.refuse("Remove the column's field, or give the table key_fields: true.", "column %q is in the primary key, which lives in _id", c.Name)
	case field != "":
		c.Field = strings.Split(field, ".")
		if fault := fieldFault(c.Field); fault != "" {
			m.refuse("Choose another field.", "field %q of column %q %s", field, c.Name, fault)
		}
	case !inKey:
		c.Field = []string{defaultField(c.Name)}
	}
}

func (m *mapper) setRepresentation(c *record.Column, rule ColumnRule, inKey bool) {
	c.As = rule.As
	// The mapping of a migration under way is fixed, and may have an as from before its column was in the key, or from v0.4.0.
	allowed := Representations(c, inKey && !rule.begun)
	if c.As == "" || slices.Contains(allowed, c.As) {
		if t := &m.table; c.As == record.AsDocument {
			t.OtherRules = append(slices.Clip(t.OtherRules), t.SpellingOf(c))
		}
		return
	}
	fix := "Remove the column's as."
	if formOf(c, inKey) == formArrayText {
		m.refuse(fix, "column %q is an array in the primary key, which is stored as its JSON text and takes no as", c.Name)
		return
	}
	if len(allowed) > 0 {
		fix = "Remove the column's as, or use " + strings.Join(allowed, " or ") + "."
	}
	m.refuse(fix, "%q is not a lossless representation of column %q, whose type is %s", c.As, c.Name, c.Type)
}

func (m *mapper) setShardKey(names []string) {
	t := &m.table
	t.ShardKey = nil
	for _, name := range names {
		switch column := t.ColumnIndex(name); {
		case column < 0:
			m.refuse("Correct the name in shard_key.", "the shard key names column %q, which the table lacks", name)
		case !slices.Contains(t.Key, column) && !t.Columns[column].NotNull:
			m.refuse("List only NOT NULL columns in shard_key.", "shard key column %q can be null", name)
		case !slices.Contains(t.Key, column) && new(newColumn(t.Columns[column], false)).holdsArrays():
			m.refuse("Choose other columns for shard_key.", "shard key column %q can hold an array, which MongoDB does not allow", name)
		case slices.Contains(t.ShardKey, column):
			m.refuse("List each column once in shard_key.", "shard key column %q is listed twice", name)
		default:
			t.ShardKey = append(t.ShardKey, column)
		}
	}
}

// refuseOverlaps finds columns whose path is, or lies within, another's.
func (m *mapper) refuseOverlaps() {
	columns := slices.DeleteFunc(slices.Clone(m.table.Columns), func(c record.Column) bool { return c.Field == nil })
	slices.SortStableFunc(columns, func(a, b record.Column) int { return slices.Compare(a.Field, b.Field) })
	for i := 1; i < len(columns); i++ {
		outer, inner := columns[i-1], columns[i]
		if len(outer.Field) <= len(inner.Field) && slices.Equal(outer.Field, inner.Field[:len(outer.Field)]) {
			m.refuse("Give one of the two columns another field.",
				"columns %q and %q both need field %q", outer.Name, inner.Name, strings.Join(outer.Field, "."))
		}
	}
}
