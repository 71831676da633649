package docstore

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// liveWith starts a live store whose table has a key and these columns, numbered from 2.
func liveWith(t *testing.T, rules map[string]mapping.ColumnRule, columns ...record.Column) *fixture {
	t.Parallel()
	columns = slices.Insert(columns, 0, record.Column{Name: "id", Type: record.Int64})
	for i := range columns {
		columns[i].Number = i + 1
	}
	tables, problems := mapping.Apply([]*record.Table{{Name: "t", Key: []int{0}, Columns: columns}}, mapping.Rules{"t": {Columns: rules}})
	if problems != nil {
		t.Fatal(problems)
	}
	f := startMapped(t, 2, 1, tables)
	f.fence(side.Fence{Attempt: 1, Step: side.Live})
	return f
}

// answers runs an op on the key 1, which must then have and return these values after its key.
func (f *fixture) answers(table *record.Table, kind record.OpKind, row record.Row, want ...record.Value) {
	f.t.Helper()
	one := record.IntValue(1)
	op := record.Op{Kind: kind, Table: table, Key: table.AppendKey(nil, one), Row: row}
	got := f.Execute(f.ctx, 1, []side.Txn{{op, {Kind: record.Get, Table: table, Key: op.Key}}})[0]
	whole := record.NewRow(slices.Insert(want, 0, one)...)
	if got.Err != nil || !bytes.Equal(got.Rows[0], whole) || !bytes.Equal(got.Rows[1], whole) {
		f.t.Fatalf("op %d of %q gave %q, want %q (%v)", kind, row, got.Rows, whole, got.Err)
	}
}

func TestAddCountsOnWhatAMissingFieldStandsFor(t *testing.T) {
	f := liveWith(t, nil, record.Column{Name: "n", Type: record.Int64})
	n, null, unchanged := record.IntValue, record.Value{}, record.Value{State: record.Unchanged}
	wider := *f.tables[0]
	wider.Columns = append(slices.Clip(wider.Columns), record.Column{Name: "credit", Type: record.Int32, Unfilled: true, Fill: record.NewRow(n(100))})
	add := record.NewRow(unchanged, unchanged, n(1))
	f.answers(f.tables[0], record.Put, record.NewRow(n(1), n(5)), n(5))
	f.answers(&wider, record.Add, add, n(5), n(101))
	f.answers(&wider, record.Add, add, n(5), n(102))
	f.answers(&wider, record.Update, record.NewRow(unchanged, unchanged, null), n(5), null)
	f.answers(&wider, record.Add, add, n(5), n(1))
}

func TestWriteOfAnExcludedColumnIsRefused(t *testing.T) {
	f := liveWith(t, map[string]mapping.ColumnRule{"tries": {Exclude: true}},
		record.Column{Name: "n", Type: record.Int64, Native: "bigint"}, record.Column{Name: "tries", Type: record.Int64, Native: "bigint"})
	table, n, null := f.tables[0], record.IntValue, record.Value{}
	f.answers(table, record.Put, record.NewRow(n(1), n(5), null), n(5), null)
	for _, op := range []record.Op{{Kind: record.Add, Row: f.partial("tries", n(1))}, {Kind: record.Update, Row: f.partial("tries", null)}} {
		op.Table, op.Key = table, table.AppendKey(nil, n(1))
		if err := f.Execute(f.ctx, 1, []side.Txn{{op}})[0].Err; !errors.Is(err, side.ErrInvalid) {
			t.Errorf("op %d gave the error %v", op.Kind, err)
		}
	}
	f.answers(table, record.Add, f.partial("n", n(1)), n(6), null)
}

// Nobody can compute a column that has an excluded input.
func TestGeneratedValueStaysUntilItsInputChanges(t *testing.T) {
	f := liveWith(t, map[string]mapping.ColumnRule{"at": {Field: "in.at"}, "due": {Field: "in.due"}, "rate": {Exclude: true}},
		record.Column{Name: "qty", Type: record.Int64}, record.Column{Name: "total", Type: record.Int64, Generated: true, Inputs: []int{1, 2, 6}},
		record.Column{Name: "at", Type: record.Timestamp}, record.Column{Name: "due", Type: record.Timestamp, Generated: true, Inputs: []int{4, 6}},
		record.Column{Name: "rate", Type: record.Int64, Native: "bigint"})
	table, n, null := f.tables[0], record.IntValue, record.Value{}
	row := func(values ...record.Value) record.Row {
		return record.NewRow(append(slices.Insert(values, 0, n(1)), null)...)
	}
	ops := []record.Op{
		{Kind: record.Put, Row: row(n(1), n(10), n(1000), n(2001))},
		{Kind: record.Put, Row: row(n(1), null, n(1000), null)},
		{Kind: record.Put, Row: row(n(1), n(7), n(1000), n(2000))},
		{Kind: record.Update, Row: f.partial("at", n(1000))},
		{Kind: record.Add, Row: f.partial("qty", n(0))},
		{Kind: record.Add, Row: f.partial("qty", n(4))},
		{Kind: record.Update, Row: f.partial("at", n(1001))},
		{Kind: record.Put, Row: row(n(5), n(50), n(1001), n(2000))},
		{Kind: record.Put, Row: row(n(6), n(50), n(1002), n(2002))},
		{Kind: record.Put, Row: row(null, n(0), n(1002), n(2000))},
		{Kind: record.Update, Row: f.partial("qty", n(2))},
	}
	var stored record.Row
	for _, finished := range []bool{false, true} {
		for _, op := range ops {
			op.Table = table
			written, err := op.Apply(stored)
			f.must(err)
			stored = op.WithoutStale(stored, written, finished)
			f.answers(table, op.Kind, op.Row, stored.Values(nil, len(table.Columns))[1:]...)
		}
		f.must(f.Retire(f.ctx, true))
	}
}
