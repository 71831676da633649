package gateway

import (
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// mayReachPostgres reports whether a table's rows are in PostgreSQL, or can yet go back there.
func (v *view) mayReachPostgres(table *record.Table) bool {
	return table.Columns[0].Native != "" && !v.moved[table] && (v.tables[table.Name] != table || v.sides[side.Source] != nil)
}

// holdToDeclared refuses an op that PostgreSQL would refuse or alter, so that it gets one answer whichever side is live.
// A key that is too long or too fine for its column may still be read or deleted: no row has it.
func (t *txn) holdToDeclared(op *record.Op) error {
	table := op.Table
	var space [16]record.Value
	key, err := table.KeyValues(space[:0], op.Key)
	if err != nil {
		return err
	}
	for i, v := range key {
		if err := t.checkDeclared(&table.Columns[table.Key[i]], v); err != nil && (op.Row != nil || !errors.Is(err, record.ErrBeyondColumn)) {
			return fmt.Errorf("key: %w", err)
		}
	}
	if op.Row == nil {
		return nil
	}
	values, dropped := op.Row.Values(space[:0], len(table.Columns)), false
	for i, v := range values {
		switch c := &table.Columns[i]; {
		case !c.Generated:
			if err := t.checkDeclared(c, v); err != nil {
				return err
			}
		case op.Kind == record.Put || op.Kind == record.Insert: // a row that was read may be written back whole
			values[i], dropped = record.Value{}, dropped || v.State == record.Present
		case v.State != record.Unchanged:
			return fmt.Errorf("column %q is generated: leave it out", c.Name)
		}
	}
	if dropped {
		op.Row = record.NewRow(values...)
	}
	return nil
}

func (t *txn) checkDeclared(c *record.Column, v record.Value) error {
	if t.unlisted == nil {
		t.unlisted = c.CheckLabels(v)
	}
	return c.CheckDeclared(v)
}
