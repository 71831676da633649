package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// mayReachPostgres reports whether a table's rows are in PostgreSQL, or can yet go back there.
func (v *view) mayReachPostgres(table *record.Table) bool {
	return table.Columns[0].Native != "" && v.moved[table] == nil && (v.tables[table.Name] != table || v.sides[side.Source] != nil)
}

// holdToDeclared brings an op's values to their columns' form, and refuses what PostgreSQL would refuse or alter, so that the op gets one answer
// whichever side is live. A key that is too long or too fine may still be looked for: no row has it. If the row may reach PostgreSQL,
// it also notes what only that can judge, and keeps the generated columns from the application.
func (t *txn) holdToDeclared(at int, mayReach bool) error {
	op := t.ops[at]
	table := op.Table
	if table.Columns[0].Native == "" {
		return nil
	} else if op.By != nil {
		return t.holdLookupToDeclared(op)
	}
	var space [16]record.Value
	key, err := table.KeyValues(space[:0], op.Key)
	if err != nil {
		return err
	}
	whole := op.Kind == record.Put || op.Kind == record.Insert
	doubted := whole && table.MayOverfillIndex(nil, op.Row)
	for i := range key {
		c := &table.Columns[table.Key[i]]
		if err := t.checkDeclared(c, key[i], whole); err != nil {
			return fmt.Errorf("key: %w", err)
		}
		doubted = doubted || table.Doubts(c, key[i], whole)
	}
	var values []record.Value
	if op.Row != nil {
		values = op.Row.Values(space[:0], len(table.Columns))
	}
	altered := false
	for i, given := range values {
		c := &table.Columns[i]
		inKey := slices.Contains(table.Key, i)
		if values[i] = c.Conform(given, inKey); !inKey {
			values[i] = table.ConformMoney(c, values[i])
		}
		altered = altered || !bytes.Equal(values[i].Bytes, given.Bytes)
		if named := mayReach && given.State != record.Unchanged && !whole; named && c.Generated {
			return fmt.Errorf("column %q is generated: leave it out", c.Name)
		} else if named && c.AlwaysIdentity {
			t.unfit = cmp.Or(t.unfit, fmt.Errorf("column %q is generated always, as an identity: leave it out", c.Name))
		}
		if err := t.checkDeclared(c, values[i], true); err != nil {
			return err
		}
		doubted = doubted || !c.Generated && table.Doubts(c, values[i], true)
	}
	if altered {
		op.Row = record.NewRow(values...)
		t.conform(at, op)
		t.opsBytes += len(op.Row)
	}
	if mayReach && doubted {
		t.doubted = append(t.doubted, at)
	}
	return nil
}

// conform has the target get op in place of the one that was given.
func (t *txn) conform(at int, op record.Op) {
	if t.conformed == nil {
		t.conformed = map[int]record.Op{}
	}
	t.conformed[at] = op
}

// checkDeclared returns a refusal that holds on either side. It notes one that PostgreSQL would make by itself.
func (t *txn) checkDeclared(c *record.Column, v record.Value, written bool) error {
	err := c.CheckDeclared(v)
	if !written && errors.Is(err, record.ErrBeyondColumn) || errors.Is(err, record.ErrReworded) {
		return nil
	} else if err != nil && !errors.Is(err, record.ErrTooWide) {
		return err
	}
	t.unfit = cmp.Or(t.unfit, err, c.CheckLabels(v))
	return nil
}

// readyFor gives the transaction the ops that a side is to get.
func (t *txn) readyFor(role side.Role) error {
	if t.ops = t.given; role == side.Source {
		return nil
	}
	if len(t.conformed) > 0 {
		t.ops = slices.Clone(t.given)
	}
	for at, op := range t.conformed {
		t.ops[at] = op
	}
	return t.unfit
}
