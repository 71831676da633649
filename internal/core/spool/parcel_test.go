package spool

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestStoredFamilyIsReadUnderItsTablesAsTheyAreNow(t *testing.T) {
	// Each level has a key and then its new columns, which come before the embedded rows.
	family := func(added ...record.Column) (table *record.Table) {
		for _, name := range []string{"fees", "goods", "carts"} {
			columns := slices.Concat([]record.Column{{Number: 1, Type: record.Int64}}, added)
			if table != nil {
				columns = append(columns, record.Column{Type: record.Rows, Embeds: &record.Embedding{Table: table}})
			}
			table = &record.Table{Name: name, Key: []int{0}, Columns: columns}
		}
		return table
	}
	rowWith := func(added ...record.Value) (row record.Row) {
		for id := range int64(3) {
			values := slices.Concat([]record.Value{record.IntValue(id)}, added)
			if row != nil {
				values = append(values, record.ValueOf(record.Pack(nil).Append(row).Append(row)))
			}
			row = record.NewRow(values...)
		}
		return row
	}
	was, now := family(), family(record.Column{Number: 2, Type: record.Int64, Fill: record.NewRow(record.IntValue(7))})
	data, err := encode([]side.Change{{Kind: side.Put, Table: was, Key: was.AppendKey(nil, record.IntValue(2)), Row: rowWith()}}, 0)
	if err != nil {
		t.Fatal(err)
	}
	changes, err := decode(data, []*record.Table{now})
	if want := rowWith(record.IntValue(7)); err != nil || !slices.Equal(changes[0].Row, want) {
		t.Errorf("the family is read as %+v (%v), want %q", changes, err, want)
	}
}
