package record

import (
	"bytes"
	"errors"
	"fmt"
	"math"
)

// OpKind is what an application's operation does.
type OpKind uint8

// The operations. Their numbers travel between nodes.
const (
	Get    OpKind = iota // read the row, if any
	Put                  // write the whole row
	Insert               // write the whole row, which must not exist
	Update               // set some columns of a row, which must exist
	Add                  // add to some integer columns of a row, which must exist; null counts as 0
	Delete               // remove the row, if any
	Expect               // fail unless the row is this one; only a source takes it, in a transaction that writes, which then changes no rows but its own, and no gateway does
)

// OpNames has, in the order of OpKind, those that an application can ask for.
var OpNames = []string{"get", "put", "insert", "update", "add", "delete"}

// Op is one step of an application's transaction.
type Op struct {
	Kind  OpKind
	Table *Table
	Key   Key
	// Row is whole for Put, Insert and Expect. For Update and Add, the key and every
	// column that the op does not name are Unchanged.
	Row Row
	// By, if set, takes the place of the Key of a Get.
	By *Lookup
	// Inserting says that a Get only tells whether an insert would meet a row, and so needs an insert's rights.
	// It finds none if a foreign key's action can take its table's rows along with a row of a table in After.
	Inserting bool
	After     []*Table
}

// An op that fails with one of these errors refuses its whole transaction.
var (
	ErrExists   = errors.New("the row exists")
	ErrNotFound = errors.New("the row does not exist")
	ErrOverflow = errors.New("the sum is out of the column's range")
	ErrTooLarge = errors.New("the transaction is too large")
)

// CheckGrowth refuses the row that a write would leave, if that is over the limit.
func CheckGrowth(row Row) error {
	if len(row) > MaxRowBytes {
		return fmt.Errorf("%w: the row would be larger than %d bytes", ErrTooLarge, MaxRowBytes)
	}
	return nil
}

// Apply returns the row as it stands after the op, given the row before it.
func (op Op) Apply(old Row) (Row, error) {
	switch op.Kind {
	case Get:
		return old, nil
	case Delete:
		return nil, nil
	case Expect:
		if old == nil || !bytes.Equal(old, op.Row) {
			return nil, ErrNotFound
		}
		return old, nil
	case Insert:
		if old != nil {
			return nil, ErrExists
		}
		return op.Row, nil
	case Put:
		if old != nil && op.Table.KeepsKeySpelling() {
			return op.Table.withKeyOf(old, op.Row), nil
		}
		return op.Row, nil
	case Update, Add:
		if old == nil {
			return nil, ErrNotFound
		}
		row, err := op.change(old)
		if err == nil {
			err = CheckGrowth(row)
		}
		return row, err
	}
	return nil, fmt.Errorf("%w: operation %d", ErrMalformed, op.Kind)
}

func (op Op) change(old Row) (Row, error) {
	if op.Kind == Update {
		return Merge(old, op.Row), nil
	}
	sum, deltas := make(Row, 0, len(old)+len(op.Row)), op.Row
	for _, column := range op.Table.Columns {
		var v, delta Value
		v, old = old.Next()
		if delta, deltas = deltas.Next(); delta.State == Present {
			n := v.Int() + delta.Int()
			if (n > v.Int()) != (delta.Int() > 0) || !column.Type.Holds(n) {
				return nil, fmt.Errorf("column %q: %w", column.Name, ErrOverflow)
			}
			v = IntValue(n)
		}
		sum = sum.Append(v)
	}
	return sum, nil
}

// Holds reports whether n is within the range of an integer type.
func (t Type) Holds(n int64) bool {
	least, most := t.IntRange()
	return least <= n && n <= most
}

// IntRange returns the bounds of an integer type.
func (t Type) IntRange() (least, most int64) {
	switch t {
	case Int16:
		return math.MinInt16, math.MaxInt16
	case Int32:
		return math.MinInt32, math.MaxInt32
	default:
		return math.MinInt64, math.MaxInt64
	}
}
