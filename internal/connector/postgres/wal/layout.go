package wal

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/connector/postgres/value"
	"github.com/tidemark/tidemark/internal/core/record"
)

// layout says how a relation's logged rows become records, until its next Relation message.
type layout struct {
	// own marks Tidemark's table of cursors.
	own bool
	// table is nil for a relation that is not in the migration.
	table *record.Table
	// root and link are set for a table that is embedded.
	root *record.Table
	link []int
	// problem is set if the rows do not fit the table.
	problem  string
	relation *catalog.Relation
	// sources has each column's place in a logged row, or one of the constants below.
	sources []int
	// codecs read each column that has such a place.
	codecs []value.Codec
	// logged has the columns of a logged row.
	logged []loggedColumn
}

const (
	notYetAdded = -1
	notLogged   = -2 // a generated column
)

type loggedColumn struct {
	identifies bool
	name       string
	typeOID    uint32
}

// readLayout reads a Relation message, past its id, in the transaction that has this commit.
func (s Source) readLayout(oid uint32, commit uint64, m *message) *layout {
	schema, table := m.string(), m.string()
	m.byte() // the kind of replica identity
	logged := make([]loggedColumn, m.uint16())
	for i := range logged {
		logged[i] = loggedColumn{identifies: m.byte()&1 != 0, name: m.string(), typeOID: m.uint32()}
		m.uint32() // the type's modifier
	}
	name := catalog.Name(schema, table)
	// Tables may have swapped names and back, so the name alone does not say whose rows follow.
	identity := catalog.Identity(oid)
	if r := s.Relations[name]; r != nil && cmp.Or(r.Table.Identity, catalog.Identity(r.OID)) == identity {
		l := s.layoutOf(r.Table, logged, "")
		l.relation = r
		l.problem = l.match(logged, commit)
		return l
	}
	var namesake *record.Table
	for _, t := range s.Tables {
		if r := s.Relations[t.Name]; t.Name == name {
			namesake = t
		} else if t.Identity == identity || t.Identity == "" && r != nil && r.OID == oid {
			return s.layoutOf(t, logged, fmt.Sprintf("the table was renamed to %q", name))
		}
	}
	if namesake != nil {
		return s.layoutOf(namesake, logged, catalog.ErrChanged.Error())
	}
	return &layout{own: schema == state.Schema}
}

// wholeOf returns the table that has a partition in the plan, or nil.
func (s Source) wholeOf(partition uint32) *record.Table {
	for _, t := range s.Tables {
		if slices.ContainsFunc(t.Parts, func(part record.Part) bool { return part.ID == partition }) {
			return t
		}
	}
	return nil
}

// match sets sources, or says why the logged columns are not those that the table has or once had.
func (l *layout) match(logged []loggedColumn, commit uint64) (problem string) {
	t, last := l.table, -1
	l.sources = slices.Repeat([]int{notYetAdded}, t.Own())
	l.codecs = make([]value.Codec, len(t.Columns))
	for source, column := range logged {
		number, former := t.Former[column.name]
		i := slices.IndexFunc(t.Columns[:t.Own()], func(c record.Column) bool { return c.Name == column.name || former && c.Number == number })
		switch {
		case i < 0 && former && commit <= cmp.Or(t.FormerUntil[column.name], commit): // it has since been dropped
			continue
		case i < 0:
			return fmt.Sprintf("column %q was added or renamed", column.name)
		case i <= last:
			return fmt.Sprintf("column %q was moved", column.name)
		}
		codec, reads := l.relation.Columns[i].CodecFor(column.typeOID)
		switch {
		case !reads:
			return fmt.Sprintf("column %q changed its type", column.name)
		case !column.identifies && slices.Contains(t.Key, i):
			return fmt.Sprintf("the replica identity does not cover the key column %q", column.name)
		case !column.identifies && slices.Contains(l.link, i):
			return fmt.Sprintf("the replica identity does not cover column %q, which names the parent", column.name)
		}
		l.sources[i], l.codecs[i], last = source, codec, i
	}
	for i, c := range t.Columns[:t.Own()] {
		switch {
		case l.sources[i] != notYetAdded:
		case c.Generated:
			l.sources[i] = notLogged
		case i < last || l.places(i):
			return fmt.Sprintf("column %q was dropped", c.Name)
		}
	}
	return ""
}

// appendRow converts a logged row. With keyOnly, the columns that do not place it are left null.
func (l *layout) appendRow(row record.Row, logged []record.Value, keyOnly bool) (_ record.Row, err error) {
	if len(logged) != len(l.logged) {
		return nil, errMalformed
	}
	for i, source := range l.sources {
		switch {
		case l.table.Columns[i].Excluded || keyOnly && !l.places(i):
			row = row.Append(record.Value{})
		case source == notYetAdded:
			fill, _ := l.table.Columns[i].Fill.Next()
			row = row.Append(fill)
		case source == notLogged:
			row = row.Append(record.Value{State: record.Unchanged})
		case logged[source].State != record.Present:
			row = row.Append(logged[source])
		default:
			if row, err = l.codecs[i].AppendParsed(row, logged[source].Bytes); err != nil {
				return nil, unreadable(l.table.Name, fmt.Errorf("column %q: %w", l.table.Columns[i].Name, err))
			}
		}
	}
	return row, nil
}

// places reports whether a column says where a row is stored: it is in the key, or names the parent.
func (l *layout) places(column int) bool {
	return slices.Contains(l.table.Key, column) || slices.Contains(l.link, column)
}

// hasKey reports whether a logged row has every such column. An old row lacks
// them when a partition's replica identity is not its table's.
func (l *layout) hasKey(logged []record.Value) bool {
	lacks := func(column int) bool { return logged[l.sources[column]].State != record.Present }
	return len(logged) == len(l.logged) && !slices.ContainsFunc(l.table.Key, lacks) && !slices.ContainsFunc(l.link, lacks)
}
