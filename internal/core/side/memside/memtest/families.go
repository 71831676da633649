package memtest

import (
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side/memside"
)

// Embed gives the table a column with so many levels of embedded rows.
func (p *Pair) Embed(levels int) {
	for t := p.Table; levels > 0; levels-- {
		e := &record.Embedding{Table: &record.Table{Name: t.Name + "_parts"}}
		t.Columns, t = append(t.Columns, record.Column{Name: "parts", Type: record.Rows, Embeds: e}), e.Table
	}
}

// Family returns a whole row with so many bytes of embedded rows, into which the core never looks.
func (p *Pair) Family(id int64, size int) record.Row {
	return p.Row(id, 0).Append(record.ValueOf(make([]byte, size)))
}

// PutFamily commits one on the source.
func (p *Pair) PutFamily(id int64, size int) {
	p.t.Helper()
	p.Do(record.Op{Kind: record.Put, Table: p.Table, Key: p.Key(id), Row: p.Family(id, size)})
}

// FamilySize returns that of the one which a store holds.
func (p *Pair) FamilySize(store *memside.Store, id int64) (size int) {
	for _, version := range store.History(p.Table, p.Key(id)) {
		size = len(version.Row.At(p.Table.Own()).Bytes)
	}
	return size
}
