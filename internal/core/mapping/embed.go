package mapping

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// maxLevels of tables may lie under a root. A validator nests several of its own levels for each, and MongoDB bounds those.
const maxLevels = 8

const unembed = "Remove the table's embed, so that it gets a collection of its own."

// EmbedRule puts a table's rows into the documents of their parents.
type EmbedRule struct {
	In string `json:"in"`
	// Field is a dotted path. Empty is the table's name.
	Field string `json:"field,omitempty"`
	// Via names the foreign key, if there are several to the parent.
	Via     string   `json:"via,omitempty"`
	OrderBy []string `json:"order_by,omitempty"`
	One     bool     `json:"one,omitempty"`
}

// RootOf returns the table whose documents hold a table's rows, and how many levels down those are. In a cycle it gives up past maxLevels.
func (r Rules) RootOf(table string) (root string, levels int) {
	for ; r[table].Embed != nil && levels <= maxLevels; levels++ {
		table = r[table].Embed.In
	}
	return table, levels
}

// families maps the tables that are embedded.
type families struct {
	rules     Rules
	described map[string]*record.Table
	// children has the names of those, in order, by their parent's.
	children map[string][]string
}

// newFamilies also returns the problems of the embedded tables that lead to no root.
func newFamilies(tables []*record.Table, rules Rules) (f families, problems []side.Problem) {
	f = families{rules: rules, described: map[string]*record.Table{}, children: map[string][]string{}}
	for _, t := range tables {
		f.described[t.Name] = t
	}
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		embed := rules[name].Embed
		switch root, levels := rules.RootOf(name); {
		case embed == nil:
		case levels > maxLevels:
			problems = append(problems, side.Problem{Table: name, Fix: unembed,
				Text: fmt.Sprintf("it is embedded in itself, by way of other tables or not, or lies more than %d levels down", maxLevels)})
		case f.described[root] == nil:
			problems = append(problems, side.Problem{Table: name, Fix: "Correct the name after in, or add that table to tables.",
				Text: fmt.Sprintf("it is embedded in table %q, which is not in the migration", root)})
		default:
			f.children[embed.In] = append(f.children[embed.In], name)
		}
	}
	return f, problems
}

// embedChildren gives the table a column for each child. A child's problems become the table's own, since no part of a family moves alone.
func (m *mapper) embedChildren() {
	t := &m.table
	for _, name := range m.children[t.Name] {
		if m.described[name] == nil {
			m.refuse("Bring that table into the migration, or remove its embed.", "it embeds table %q, which is not in the migration", name)
			continue
		}
		rule, child := m.rules[name], mapper{families: m.families, table: *m.described[name]}
		if child.link(t, rule.Embed); child.embedding != nil {
			child.refuseUnembeddable(rule)
			child.apply(rule)
		}
		for _, p := range child.problems {
			m.refuse(p.Fix, "table %q cannot be embedded in it: %s", name, p.Text)
		}
		if len(child.problems) > 0 {
			continue
		}
		c := record.Column{Name: name, Type: record.Rows, Embeds: child.embedding}
		m.setField(&c, rule.Embed.Field, false)
		for t.ColumnIndex(c.Name) >= 0 {
			c.Name += "[]"
		}
		t.Columns = append(t.Columns, c)
	}
	columns := 0
	for _, member := range t.Family() {
		columns += member.Own()
	}
	if t.Embeds() && columns > record.MaxColumns {
		m.refuse("Embed fewer tables in it.", "it has %d columns with those of its embedded tables, and one query can read %d", columns, record.MaxColumns)
	}
}

// link finds the foreign key to the parent, and with it the embedding.
func (m *mapper) link(parent *record.Table, rule *EmbedRule) {
	t, key := &m.table, parent.KeyNames()
	found := slices.DeleteFunc(slices.Clone(t.References), func(r record.Reference) bool {
		return r.Parent != parent.Name || r.Name != cmp.Or(rule.Via, r.Name) ||
			!slices.Equal(slices.Sorted(slices.Values(r.ParentColumns)), slices.Sorted(slices.Values(key)))
	})
	switch {
	case len(found) == 0 && rule.Via != "":
		m.refuse("Correct the name after via.", "it has no foreign key %q to the primary key of table %q", rule.Via, parent.Name)
	case len(found) == 0:
		m.refuse("Add such a foreign key, which may be deferred or cascade. The built-in row store has none.", "it has no foreign key to the primary key of table %q", parent.Name)
	case len(found) > 1:
		m.refuse(fmt.Sprintf("Choose one in the table's embed, such as via: %q.", found[0].Name), "it has %d foreign keys to table %q", len(found), parent.Name)
	default:
		m.embedding = &record.Embedding{Table: t, Via: found[0].Name, Enforcement: found[0].Enforcement, One: rule.One}
		for _, name := range key {
			m.embedding.Link = append(m.embedding.Link, found[0].Columns[slices.Index(found[0].ParentColumns, name)])
		}
		m.refuseLink(parent)
		for _, fault := range found[0].Faults {
			m.refuse(fault.Fix, "%s", fault.Text)
		}
		m.setOrder(rule.OrderBy)
	}
}

// refuseLink refuses one whose bytes need not be those of its parent's key.
func (m *mapper) refuseLink(parent *record.Table) {
	t, e := &m.table, m.embedding
	for i, column := range e.Link {
		c, key := &t.Columns[column], &parent.Columns[parent.Key[i]]
		alike := c.Type == key.Type && (c.Type == record.UUID || c.Type == record.Text && c.Width == key.Width)
		if !alike && (!c.Type.IsInteger() || !key.Type.IsInteger()) || slices.Contains(e.Link[:i], column) {
			m.refuse(unembed, "column %q and the parent's %q, which it alone must refer to, are not both integers, UUIDs or text of one width", c.Name, key.Name)
		}
	}
	withinLink := func(columns []int) bool {
		return !slices.ContainsFunc(columns, func(i int) bool { return !slices.Contains(e.Link, i) })
	}
	if e.One && !withinLink(t.Key) && !slices.ContainsFunc(t.Indexes, func(ix record.Index) bool { return ix.Unique && ix.Where == nil && withinLink(ix.Columns) }) {
		m.refuse("Remove one from the table's embed, or add a unique index on the columns of that foreign key.", "nothing keeps two of its rows from having the same parent by %q", e.Via)
	}
}

func (m *mapper) setOrder(names []string) {
	t, e := &m.table, m.embedding
	if e.One && len(names) > 0 {
		m.refuse("Remove order_by or one from the table's embed.", "a single row has no order")
	}
	for _, name := range names {
		switch column := t.ColumnIndex(name); {
		case column < 0:
			m.refuse("Correct the name in order_by.", "order_by names column %q, which the table lacks", name)
		case !t.Columns[column].Type.Ordered():
			m.refuse("List only numbers, times, text, UUIDs, bytes and booleans in order_by.", "order_by names column %q, whose order only the source knows", name)
		default:
			e.OrderBy = append(e.OrderBy, column)
		}
	}
}

func (m *mapper) refuseUnembeddable(rule TableRule) {
	t := &m.table
	if rule.Collection != "" || len(rule.ShardKey) > 0 {
		m.refuse("Remove the table's collection and shard_key.", "it has no collection of its own to name or to shard")
	}
	if rule.EveryVersion || m.rules[rule.Embed.In].EveryVersion {
		m.refuse("Remove every_version from both tables.", "embedded rows are read as they stand, so every_version cannot be kept")
	}
	for i, c := range t.Columns {
		switch own := rule.Columns[c.Name]; {
		case c.Generated:
			m.refuse(unembed, "column %q is generated", c.Name)
		case own.Exclude:
			m.refuse("Remove the column's exclude, or the table's embed.", "column %q is excluded, and a row that moves to another parent would lose it", c.Name)
		case slices.Contains(m.embedding.Link, i) && !own.shared && (own.Field != "" || own.As != ""):
			m.refuse("Remove the column's field and as.", "column %q names the parent, so it has no field", c.Name)
		}
	}
}

// inID reports whether a column lives in _id. An embedded row has none, and has its key in plain fields.
func (m *mapper) inID(column int) bool {
	return m.embedding == nil && slices.Contains(m.table.Key, column)
}

// leaveCollection takes from a child what only a collection has, and notes the rules that go with that.
func (m *mapper) leaveCollection() {
	t, e := &m.table, m.embedding
	t.Collection, t.OtherRules = "", slices.Clone(t.OtherRules)
	for _, column := range e.Link {
		t.Columns[column].Field, t.Columns[column].Default = nil, nil
	}
	for _, ix := range append([]record.Index{{Name: t.NameOfKey(), Columns: t.Key, Unique: true}}, t.Indexes...) {
		if ix.Unique && !ix.HoldsUnder(e.Link) {
			t.Lose(record.Rule{Name: ix.Name, Reason: fmt.Sprintf("table %q is embedded, and rows of different parents are not compared", t.Name), Collides: true})
		}
	}
	t.Takeovers = slices.DeleteFunc(slices.Clone(t.Takeovers), func(takeover record.Takeover) bool {
		return takeover.Kind == record.ForeignKeyTakeover && takeover.Name == e.Via || slices.Contains(e.Link, t.ColumnIndex(takeover.Column))
	})
}
