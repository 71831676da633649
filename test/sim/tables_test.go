package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Every table has these columns. Each write gives the stamp a new value.
const (
	idColumn = iota
	stampColumn
	firstColumn
	secondColumn
	columns
)

// The application writes ids below warmIDs, most of all those below hotIDs. The
// rest, up to allIDs, it only reads.
const (
	hotIDs  = 2
	warmIDs = 10
	allIDs  = 14
)

const (
	accounts = "accounts"
	// entries asks for every version.
	entries = "entries"
	// handles has a unique index on its first column.
	handles = "handles"
)

// poisons has the value of the second column that each side rejects.
var poisons = map[side.Role]int64{side.Source: -1, side.Target: -2}

func rejects(role side.Role) func(*record.Table, record.Row) string {
	return func(_ *record.Table, row record.Row) string {
		if valueOf(row, secondColumn) == poisons[role] {
			return "it is poisoned"
		}
		return ""
	}
}

func shapeOf(name string) *record.Table {
	t := &record.Table{Name: name, Key: []int{idColumn}}
	for _, column := range []string{"id", "stamp", "first", "second"} {
		t.Columns = append(t.Columns, record.Column{Name: column, Type: record.Int64})
	}
	if name == handles {
		t.Indexes = []record.Index{{Name: "first", Columns: []int{firstColumn}, Unique: true}}
	}
	return t
}

// tables lists those that are there from the start and are never dropped.
func (w *world) tables() []string {
	if w.options[side.Source].UniqueIndexes {
		return []string{accounts, entries, handles}
	}
	return []string{accounts, entries}
}

// create makes a table on the source, with its first rows.
func (w *world) create(name, revision string) {
	t := shapeOf(name)
	t.Revision = revision
	source, err := w.stores[side.Source].Open(w.ctx, side.Config{})
	if err == nil {
		err = source.As.TableCreator.CreateTable(w.ctx, t)
	}
	if err != nil {
		w.violate("setup", "%v", err)
	}
	for id := range allIDs - 1 {
		w.stores[side.Source].Write(t, keyOf(id), rowOf(int64(id), 0, int64(id), 0))
	}
}

var keyShape = shapeOf(accounts)

func keyOf(id int) record.Key { return keyShape.AppendKey(nil, record.IntValue(int64(id))) }

func idOf(key []byte) int {
	if len(key) == 0 {
		return 0
	}
	return int(key[len(key)-1])
}

func rowOf(values ...int64) (row record.Row) {
	for _, value := range values {
		row = row.Append(record.IntValue(value))
	}
	return row
}

func valueOf(row record.Row, column int) int64 {
	var value record.Value
	for range column + 1 {
		value, row = row.Next()
	}
	return value.Int()
}

// sameRow compares two rows, of which one may end before columns that are null. Only a list of items can be empty, and that is the same.
func sameRow(a, b record.Row) bool {
	if a == nil || b == nil {
		return a == nil && b == nil
	}
	for len(a)+len(b) > 0 {
		var v, w record.Value
		v, a = a.Next()
		if w, b = b.Next(); !slices.Equal(v.Bytes, w.Bytes) || (v.State == record.Unchanged) != (w.State == record.Unchanged) {
			return false
		}
	}
	return true
}

func show(row record.Row) string {
	if row == nil {
		return "no row"
	}
	var texts []string
	for len(row) > 0 {
		var value record.Value
		value, row = row.Next()
		texts = append(texts, map[record.State]string{record.Null: "null", record.Unchanged: "_", record.Present: fmt.Sprint(value.Int())}[value.State])
	}
	return "(" + strings.Join(texts, " ") + ")"
}
