package record

import "slices"

// Member is a table's place in a family, for those who deal in rows and not in families.
type Member struct {
	// Own is the table with its own columns alone, and Whole is the same with those that hold embedded rows.
	Own, Whole *Table
	// Parent and Embedding are nil for a root.
	Parent    *Member
	Embedding *Embedding
	// Children are in the order of their columns in Whole.
	Children []*Member
}

// Apart returns the tables with each family taken apart: its tables have only their own columns, a Member, and their root's collection.
func Apart(tables []*Table) (apart []*Table) {
	var add func(m *Member, collection string)
	add = func(m *Member, collection string) {
		own := *m.Whole
		own.Columns, own.Collection, own.Member = slices.Clip(own.Columns[:own.Own()]), collection, m
		m.Own, apart = &own, append(apart, &own)
		for _, c := range m.Whole.Columns[len(own.Columns):] {
			child := &Member{Whole: c.Embeds.Table, Parent: m, Embedding: c.Embeds}
			m.Children = append(m.Children, child)
			add(child, collection)
		}
	}
	for _, t := range tables {
		if t.Embeds() {
			add(&Member{Whole: t}, t.Collection)
		} else {
			apart = append(apart, t)
		}
	}
	return apart
}

// Root returns the member whose rows are documents.
func (m *Member) Root() *Member {
	for m.Parent != nil {
		m = m.Parent
	}
	return m
}

// IsChild reports whether m is embedded in another. It may be nil.
func (m *Member) IsChild() bool { return m != nil && m.Parent != nil }

// ParentKey returns the key that a child's row names, or nil if the row lacks some of it.
func (m *Member) ParentKey(row Row) Key {
	link := make([]Value, len(m.Embedding.Link))
	for i, column := range m.Embedding.Link {
		if link[i] = row.At(column); link[i].State != Present {
			return nil
		}
	}
	return m.Parent.Own.AppendKey(nil, link...)
}

// VisitEmbedded visits the own columns of each row that is embedded, at any level, in a row of t. A parent comes before its children.
func (t *Table) VisitEmbedded(values []Value, visit func(*Table, Row)) {
	for column := t.Own(); column < len(t.Columns); column++ {
		table := t.Columns[column].Embeds.Table
		for child := range t.Children(values, column) {
			visit(table, NewRow(child[:table.Own()]...))
			table.VisitEmbedded(child, visit)
		}
	}
}

// RowOfKey returns a row that has a key's values, and leaves the other columns Unchanged. A foreign key has none.
func (t *Table) RowOfKey(key Key) Row {
	values := slices.Repeat([]Value{{State: Unchanged}}, len(t.Columns))
	if parts, foreign := t.KeyValues(nil, key); foreign == nil {
		for i, column := range t.Key {
			values[column] = parts[i]
		}
	}
	return NewRow(values...)
}
