package layout

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// CheckOp says why the table cannot take an op, whatever it holds now.
func (t *Table) CheckOp(kind record.OpKind, key record.Key, row record.Row) error {
	switch kind {
	case record.Get, record.Delete:
		return t.checkKey(key)
	case record.Put, record.Insert, record.Expect:
		return t.checkWhole(key, row)
	case record.Update, record.Add:
		return errors.Join(t.checkKey(key), t.checkPartial(row, kind == record.Add))
	}
	return fmt.Errorf("there is no operation %d", kind)
}

func (t *Table) checkKey(key record.Key) error {
	if len(key) > record.MaxKeyBytes {
		return fmt.Errorf("the key is larger than %d bytes", record.MaxKeyBytes)
	}
	return t.Shape.CheckKey(key)
}

func (t *Table) checkWhole(key record.Key, row record.Row) error {
	if err := t.Shape.CheckRow(row); err != nil {
		return err
	}
	if row.Partial() {
		return errors.New("the row is not whole")
	}
	var space [64]byte
	if !bytes.Equal(t.Shape.AppendKeyOf(space[:0], row), key) {
		return errors.New("the row does not have the key that it is written under")
	}
	return nil
}

func (t *Table) checkPartial(row record.Row, adding bool) error {
	if err := t.Shape.CheckRow(row); err != nil {
		return err
	}
	for i := range t.Shape.Columns {
		var v record.Value
		v, row = row.Next()
		switch column := &t.Shape.Columns[i]; {
		case v.State == record.Unchanged:
		case slices.Contains(t.Shape.Key, i):
			return fmt.Errorf("column %q is in the key, and cannot be changed", column.Name)
		case adding && v.State == record.Present && !slices.Contains([]record.Type{record.Int16, record.Int32, record.Int64}, column.Type):
			return fmt.Errorf("column %q is no integer, and cannot be added to", column.Name)
		}
	}
	return nil
}

// Restates reports whether creating t asks for nothing but the existing table.
func (t *Table) Restates(existing *Table) bool {
	sameRows := t.Seed == nil || existing.Seed != nil && *t.Seed == *existing.Seed
	return sameRows && bytes.Equal(t.Stored.ShapeJson, existing.Stored.ShapeJson)
}
