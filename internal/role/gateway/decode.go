package gateway

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

var (
	errTooLarge    = errors.New("over the limit")
	errKeyTooLarge = fmt.Errorf("the key is %w of %d bytes", errTooLarge, record.MaxKeyBytes)
	errRowTooLarge = fmt.Errorf("the row is %w of %d bytes", errTooLarge, record.MaxRowBytes)
)

// swelling has a place for each request that is being decoded and may come to many times its size. Only then can it be counted.
var swelling = make(chan struct{}, 8)

func maySwell(table *record.Table) bool {
	for i := range table.Columns {
		if table.Columns[i].MaySwell() {
			return true
		}
	}
	return false
}

func badRequest(err error) *wire.Error {
	if errors.Is(err, errTooLarge) || errors.Is(err, record.ErrSwollen) {
		return wire.Errorf(wire.CodeTooLarge, "%v", err)
	}
	return wire.Errorf(wire.CodeInvalid, "%v", err)
}

// decode turns a request into ops on a view's tables. It stops, with no error,
// at a table that it does not know, and names it in t.missing.
func (g *gateway) decode(v *view, t *txn) *wire.Error {
	d := wire.Decode(t.request)
	d.Number()
	count := d.Count()
	if count > wire.MaxOps {
		return wire.Errorf(wire.CodeTooLarge, "the transaction has %d ops, and the limit is %d", count, wire.MaxOps)
	}
	t.view, t.ops, t.migrated, t.others, t.missing = nil, make(side.Txn, count), false, false, ""
	t.opsBytes, t.moved, t.aborted, t.unfit, t.conformed, t.doubted, t.misfit = 0, nil, nil, nil, nil, nil, nil
	apart, placed := false, false
	defer func() {
		if placed {
			<-swelling
		}
	}()
	for i := 0; i < count && !d.Broken(); i++ {
		op, known := opOfKind(d.Number())
		name := d.Bytes()
		if !known || len(name) == 0 {
			return wire.Errorf(wire.CodeInvalid, "ops[%d] needs a known kind and a table", i)
		}
		table := v.tables[string(name)]
		if target := v.moved[table]; target != nil {
			if t.moved = cmp.Or(t.moved, target); t.moved != target {
				return wire.Errorf(wire.CodeInvalid, "the transaction has tables that have moved to different databases")
			}
		} else if table != nil {
			t.migrated = true
		} else if left, source := v.abortedTable(string(name)); left != nil {
			apart = apart || t.aborted != nil && t.aborted != source
			table, t.aborted = left, source
		} else if table, t.others = g.catalog.tables()[string(name)], true; table == nil {
			t.missing = string(name)
			return nil
		}
		if !placed && maySwell(table) {
			placed = true
			swelling <- struct{}{}
		}
		op.Table = table
		t.ops[i] = op
		if refusal := t.readOp(v, &d, i); refusal != nil {
			return refusal
		}
		if t.opsBytes += len(t.ops[i].Key) + len(t.ops[i].Row); t.opsBytes > side.MaxTxnBytes {
			return wire.Errorf(wire.CodeTooLarge, "the transaction's rows are over the limit of %d MiB", side.MaxTxnBytes>>20)
		}
	}
	if d.Err() != nil {
		return wire.Errorf(wire.CodeInvalid, "the request is malformed")
	}
	if count == 0 {
		return wire.Errorf(wire.CodeInvalid, "the transaction has no ops")
	}
	if refusal := t.judgeMix(v, apart); refusal != nil {
		return refusal
	}
	if t.ops.LooksUp() && t.ops.Writes() {
		return wire.Errorf(wire.CodeInvalid, "a transaction that gets a row by a rule cannot write")
	}
	t.view, t.given, t.writes = v, t.ops, t.ops.Writes()
	return g.recount(t)
}

// opOfKind returns an empty op of a kind that a request gives.
func opOfKind(kind uint64) (op record.Op, known bool) {
	if kind == wire.KindGetBy {
		return record.Op{Kind: record.Get, By: new(record.Lookup)}, true
	}
	return record.Op{Kind: record.OpKind(kind)}, kind <= uint64(record.Delete)
}

// judgeMix refuses a transaction that has tables outside the migration which no one side can serve with the rest.
func (t *txn) judgeMix(v *view, apart bool) *wire.Error {
	if apart || t.aborted != nil && (t.migrated && t.aborted != v.left || t.moved != nil || t.others) {
		return wire.Errorf(wire.CodeInvalid, "the transaction has tables of an aborted migration and other tables, which are served apart")
	}
	if t.aborted != nil && t.migrated {
		t.unfit = errors.New("the transaction has tables in the migration and one that has left it, and they are in different databases")
	}
	return nil
}

// readOp decodes an op that has its kind and its table, and notes if only that table's definition may stand in its way.
func (t *txn) readOp(v *view, d *wire.Decoder, at int) (refusal *wire.Error) {
	table, rest, wasFit := t.ops[at].Table, *d, t.unfit == nil
	err := decodeOp(d, &t.ops[at])
	if err == nil {
		err = t.holdToDeclared(at, v.mayReachPostgres(table))
	}
	if err != nil && !d.Broken() {
		refusal = badRequest(fmt.Errorf("ops[%d]: %w", at, err))
	}
	if (refusal != nil || wasFit && t.unfit != nil) && v.tables[table.Name] == table && v.mayReachPostgres(table) {
		t.misfit = &misfit{view: v, op: t.ops[at], rest: rest, refusal: refusal}
	}
	return refusal
}

// decodeOp sets the key and the row of an op that has its kind and its table.
func decodeOp(d *wire.Decoder, op *record.Op) error {
	if op.By != nil {
		return decodeLookup(d, op)
	}
	var space [4]record.Value
	key, err := decodeKey(d, op.Table, space[:0])
	if err != nil {
		return err
	}
	if op.Key = op.Table.AppendKey(make([]byte, 0, 24), key...); len(op.Key) > record.MaxKeyBytes {
		return errKeyTooLarge
	}
	if op.Kind == record.Get || op.Kind == record.Delete {
		if d.Count() > 0 {
			return errors.New("a get or a delete takes no values")
		}
		return nil
	}
	values, err := decodeValues(d, op)
	if err != nil {
		return err
	}
	if err := fill(op, key, values); err != nil {
		return err
	}
	if op.Row = record.NewRow(values...); len(op.Row) > record.MaxRowBytes {
		return errRowTooLarge
	}
	return nil
}

func decodeKey(d *wire.Decoder, table *record.Table, key []record.Value) ([]record.Value, error) {
	if count := d.Count(); count != len(table.Key) {
		return nil, fmt.Errorf("the key of table %q is %q, and %d values were given", table.Name, table.KeyNames(), count)
	}
	size := 0
	for _, column := range table.Key {
		c := &table.Columns[column]
		v, err := fit(c, d.Number(), d.Bytes())
		if err != nil {
			return nil, fmt.Errorf("key: %w", err)
		}
		if v.State != record.Present {
			return nil, fmt.Errorf("key: column %q cannot be null", c.Name)
		}
		if size += c.ConformedBytes(v); size > record.MaxRowBytes {
			return nil, errKeyTooLarge
		}
		key = append(key, c.Conform(v, true))
	}
	return key, nil
}

// decodeValues returns a value for each column: Unchanged if the op does not name it.
func decodeValues(d *wire.Decoder, op *record.Op) ([]record.Value, error) {
	table := op.Table
	values := slices.Repeat([]record.Value{{State: record.Unchanged}}, len(table.Columns))
	size := 0
	for range d.Count() {
		name := d.Bytes()
		column := slices.IndexFunc(table.Columns, func(c record.Column) bool { return c.Name == string(name) })
		if column < 0 {
			return nil, fmt.Errorf("table %q has no column %.128q", table.Name, name)
		}
		c := &table.Columns[column]
		if values[column].State != record.Unchanged {
			return nil, fmt.Errorf("column %q is given twice", c.Name)
		}
		v, err := fit(c, d.Number(), d.Bytes())
		if err != nil {
			return nil, err
		}
		if size += c.ConformedBytes(v); size > record.MaxRowBytes {
			return nil, errRowTooLarge
		}
		if op.Kind == record.Add && (!c.Type.IsInteger() || v.State != record.Present || slices.Contains(table.Key, column)) {
			return nil, fmt.Errorf("column %q: add takes integers, for integer columns outside the key", c.Name)
		}
		if slices.Contains(table.Key, column) {
			v = c.Conform(v, true)
		}
		if values[column] = v; v.State == record.Null && c.NotNull {
			return nil, fmt.Errorf("column %q: %w", c.Name, record.ErrNull)
		}
	}
	return values, nil
}

// fill completes the values: with the key and nulls for a whole row, and with
// neither for a partial one. They may repeat the key, but not contradict it.
func fill(op *record.Op, key, values []record.Value) error {
	table, whole := op.Table, op.Kind == record.Put || op.Kind == record.Insert
	for i, column := range table.Key {
		if given := values[column]; given.State != record.Unchanged {
			if key[i] = given; given.State == record.Null || !bytes.Equal(table.AppendKey(nil, key...), op.Key) {
				return fmt.Errorf("column %q differs from the key; to change a key, delete the row and insert another", table.Columns[column].Name)
			}
		}
		if values[column] = key[i]; !whole {
			values[column] = record.Value{State: record.Unchanged}
		}
	}
	for i := 0; whole && i < len(values); i++ {
		if values[i].State != record.Unchanged {
			continue
		}
		if values[i].State = record.Null; table.Columns[i].NotNull {
			return fmt.Errorf("column %q: %w", table.Columns[i].Name, record.ErrNull)
		}
	}
	return nil
}
