package record

import (
	"bytes"
	"cmp"
	"errors"
	"iter"
	"slices"
)

// ErrChildTwice reports embedded rows that no table could hold together.
var ErrChildTwice = errors.New("two of the embedded rows have the same key")

// Embedding makes the rows of a child table one more column of their parent, of type Rows. Such columns come after the table's own.
// A row that is not embedded is a root, and with all the rows under it a family.
//
// The value is a Pack of the children, in the order of OrderBy and then of their keys, each with its link null. With no children it is empty.
// Null is a mark: it says that the children have changed and are yet to be read, and no side stores it.
type Embedding struct {
	// Table is the child, mapped. It has no collection.
	Table *Table `json:"table"`
	// Link has the child's columns that name its parent, in the order of the parent's Key.
	Link []int `json:"link"`
	// Via is the name of the foreign key on Link.
	Via string `json:"via"`
	Enforcement
	OrderBy []int `json:"order_by,omitempty"`
	// One says that a parent has at most one child, which is then a document and no array.
	One bool `json:"one,omitempty"`
}

// Reference is a foreign key, along which its table may be embedded.
type Reference struct {
	Name, Parent string
	// Columns refer to ParentColumns, one by one.
	Columns       []int
	ParentColumns []string
	Enforcement
	// Faults are what the source has against an embedding along it.
	Faults []Fault
}

// Fault is a reason to refuse, with the statement or step that removes it.
type Fault struct {
	Text, Fix string
	// Routine says that Fix is a statement which changes nothing that an application can see.
	Routine bool
}

// Own returns how many of the columns are the table's own, and hold no embedded rows.
func (t *Table) Own() int {
	n := len(t.Columns)
	for n > 0 && t.Columns[n-1].Embeds != nil {
		n--
	}
	return n
}

// Embeds reports whether any table is embedded in t.
func (t *Table) Embeds() bool { return t.Own() < len(t.Columns) }

// ParentKey returns the key of t that a row which is embedded in one of its columns links to.
func (t *Table) ParentKey(column int, child Row) Key {
	var link []Value
	for _, i := range t.Columns[column].Embeds.Link {
		link = append(link, child.At(i))
	}
	return t.AppendKey(nil, link...)
}

// WithEmbedded returns each table, followed by all that are embedded under it. A parent comes before its children.
func WithEmbedded(tables []*Table) []*Table {
	all := make([]*Table, 0, len(tables))
	for _, t := range tables {
		all = t.appendFamily(all)
	}
	return all
}

// Family returns t and all the tables that are embedded under it.
func (t *Table) Family() []*Table { return t.appendFamily(nil) }

func (t *Table) appendFamily(all []*Table) []*Table {
	all = append(all, t)
	for _, c := range t.Columns[t.Own():] {
		all = c.Embeds.Table.appendFamily(all)
	}
	return all
}

// Rows yields the rows that a value of type Rows holds, as they are packed.
func (v Value) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for rest := Pack(v.Bytes); len(rest) > 0; {
			row, after, err := rest.Next()
			if rest = after; err != nil || !yield(row) {
				return
			}
		}
	}
}

// Children yields the values of each row that is embedded in one column of a row of t, with their links filled in.
func (t *Table) Children(values []Value, column int) iter.Seq[[]Value] {
	return func(yield func([]Value) bool) {
		e := t.Columns[column].Embeds
		for row := range values[column].Rows() {
			child := row.Values(make([]Value, 0, len(e.Table.Columns)), len(e.Table.Columns))
			for i, link := range e.Link {
				child[link] = values[t.Key[i]]
			}
			if !yield(child) {
				return
			}
		}
	}
}

// Value returns the value that holds one parent's children, whose links are null. It sorts them in place.
func (e *Embedding) Value(rows []Row) (Value, error) {
	b, err := e.AppendRows(nil, rows)
	return ValueOf(b), err
}

// AppendRows appends the bytes of that value.
func (e *Embedding) AppendRows(dst []byte, rows []Row) ([]byte, error) {
	byKey := func(a, b Row) int { return e.Table.compareRows(e.Table.Key, a, b) }
	if !ascends(rows, byKey) {
		if slices.SortFunc(rows, byKey); !ascends(rows, byKey) {
			return nil, ErrChildTwice
		}
	}
	if len(e.OrderBy) > 0 {
		slices.SortStableFunc(rows, func(a, b Row) int { return e.Table.compareRows(e.OrderBy, a, b) })
	}
	for _, row := range rows {
		dst = Pack(dst).Append(row)
	}
	return dst, nil
}

func ascends(rows []Row, compare func(a, b Row) int) bool {
	for i := 1; i < len(rows); i++ {
		if compare(rows[i-1], rows[i]) >= 0 {
			return false
		}
	}
	return true
}

// At returns the value of one column.
func (r Row) At(column int) (v Value) {
	for range column + 1 {
		v, r = r.Next()
	}
	return v
}

// compareRows needs no database, so that both sides come to the same order. Nulls are last, and text goes by its bytes.
func (t *Table) compareRows(columns []int, a, b Row) int {
	for _, i := range columns {
		v, w := a.At(i), b.At(i)
		if order := cmp.Or(cmp.Compare(w.State, v.State), t.Columns[i].Type.compare(v, w)); order != 0 {
			return order
		}
	}
	return 0
}

// Ordered reports whether embedded rows can be put in the order of a column of this type.
func (t Type) Ordered() bool {
	return t != JSON && t != JSONB && t != Array && t != Literal
}

func (t Type) compare(v, w Value) int {
	switch {
	case t.keyedAsInteger():
		return cmp.Compare(v.Int(), w.Int())
	case t.IsFloat():
		return -cmp.Compare(-v.Float(), -w.Float()) // which puts NaN last
	case t == Decimal:
		return compareDecimals(v.Bytes, w.Bytes)
	}
	return bytes.Compare(v.Bytes, w.Bytes)
}

var decimalRanks = map[string]int{"-Infinity": -1, "Infinity": 1, "NaN": 2}

func compareDecimals(a, b []byte) int {
	if order := cmp.Compare(decimalRanks[string(a)], decimalRanks[string(b)]); order != 0 {
		return order
	}
	a, aNegative := bytes.CutPrefix(a, []byte("-"))
	b, bNegative := bytes.CutPrefix(b, []byte("-"))
	switch {
	case aNegative && bNegative:
		a, b = b, a
	case aNegative:
		return -1
	case bNegative:
		return 1
	}
	aWhole, aFraction, _ := bytes.Cut(a, []byte("."))
	bWhole, bFraction, _ := bytes.Cut(b, []byte("."))
	return cmp.Or(cmp.Compare(len(aWhole), len(bWhole)), bytes.Compare(aWhole, bWhole),
		bytes.Compare(bytes.TrimRight(aFraction, "0"), bytes.TrimRight(bFraction, "0")))
}
