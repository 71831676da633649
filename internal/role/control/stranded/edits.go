package stranded

import (
	"bytes"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// edit is what a transaction does to one of the source's own rows. Either version is nil if there is none.
type edit struct {
	table         *record.Table
	key           record.Key
	before, after record.Row
}

// editing takes a transaction's families apart. An embedded row that goes to another parent is one edit.
type editing struct {
	// apart has each table by its name, with its own columns alone.
	apart map[string]*record.Table
	// ranks is from rankByReferences.
	ranks map[string]int
	byRow map[side.RowID]*edit
	edits []*edit
}

func apartByName(tables []*record.Table) map[string]*record.Table {
	apart := map[string]*record.Table{}
	for _, t := range record.Apart(tables) {
		apart[t.Name] = t
	}
	return apart
}

func (e *editing) replace(t *record.Table, before, after record.Row) {
	e.each(t, before, func(of *edit, row record.Row) { of.before = row })
	e.each(t, after, func(of *edit, row record.Row) { of.after = row })
}

func (e *editing) each(t *record.Table, whole record.Row, visit func(*edit, record.Row)) {
	if whole == nil {
		return
	}
	one := func(t *record.Table, row record.Row) {
		t = e.apart[t.Name]
		key := t.AppendKeyOf(nil, row)
		id := side.IDOf(t, key)
		if e.byRow[id] == nil {
			e.byRow[id] = &edit{table: t, key: key}
			e.edits = append(e.edits, e.byRow[id])
		}
		visit(e.byRow[id], row)
	}
	values := whole.Values(nil, len(t.Columns))
	one(t, record.NewRow(values[:t.Own()]...))
	t.VisitEmbedded(values, one)
}

// ops returns, by kind, those that put each row in the place of the other and fail for any third.
// The log has no order between shards, so parents are inserted first and deleted last.
func (e *editing) ops() map[record.OpKind]side.Txn {
	byKind := map[record.OpKind]side.Txn{}
	for _, one := range e.edits {
		add := func(kind record.OpKind, row record.Row) {
			byKind[kind] = append(byKind[kind], record.Op{Kind: kind, Table: one.table, Key: one.key, Row: row})
		}
		if one.before == nil {
			add(record.Insert, one.after)
		} else if add(record.Expect, one.before); one.after == nil {
			add(record.Delete, nil)
		} else if changed := one.changedColumns(); changed != nil {
			add(record.Update, changed)
		}
	}
	slices.SortStableFunc(byKind[record.Insert], func(a, b record.Op) int { return e.ranks[a.Table.Name] - e.ranks[b.Table.Name] })
	slices.SortStableFunc(byKind[record.Delete], func(a, b record.Op) int { return e.ranks[b.Table.Name] - e.ranks[a.Table.Name] })
	return byKind
}

// rankByReferences numbers tables so that each comes after those that its foreign keys name, as far as they make no cycle.
func rankByReferences(tables []*record.Table) map[string]int {
	unseen, ranks := map[string]*record.Table{}, map[string]int{}
	for _, t := range tables {
		unseen[t.Name] = t
	}
	var place func(name string)
	place = func(name string) {
		if t := unseen[name]; t != nil {
			delete(unseen, name)
			for _, r := range t.References {
				place(r.Parent)
			}
			ranks[name] = len(ranks)
		}
	}
	for _, t := range tables {
		place(t.Name)
	}
	return ranks
}

// changedColumns returns the row of an update, or nil if it would set nothing.
func (e *edit) changedColumns() record.Row {
	t, changes := e.table, false
	was, values := e.before.Values(nil, len(t.Columns)), e.after.Values(nil, len(t.Columns))
	for i, c := range t.Columns {
		if c.Generated || c.Excluded || slices.Contains(t.Key, i) || values[i].State == was[i].State && bytes.Equal(values[i].Bytes, was[i].Bytes) {
			values[i] = record.Value{State: record.Unchanged}
		} else {
			changes = true
		}
	}
	if !changes {
		return nil
	}
	return record.NewRow(values...)
}
