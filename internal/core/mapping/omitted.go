package mapping

import (
	"bytes"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// omitted returns a row with what a document stands for if it lacks the column's field. It is nil for null.
func (col *column) omitted() record.Row {
	if col.Unfilled {
		return col.Fill
	}
	return col.Default
}

// Omitted returns the value that a document stands for if it lacks a column's field.
func (c *Codec) Omitted(column int) (v record.Value) {
	if row := c.columns[column].omitted(); row != nil {
		v, _ = row.Next()
	}
	return v
}

// mayBeOmitted reports whether an application may write a document that lacks the column's field.
func (c *Codec) mayBeOmitted(column int) bool {
	switch col := &c.columns[column]; {
	case col.omitted() == nil:
		return !col.needsValue()
	case isRuled(c.table, column): // its index would not see the default
		return false
	case !col.holds(col.omitted()): // the column's type has changed since
		return false
	case col.Unfilled: // the application that is running has not heard of it
		return true
	default:
		return !col.buildsOn(col.omitted())
	}
}

// needsValue reports whether the source refuses a write of null.
func (col *column) needsValue() bool { return !col.Nullable() }

func (col *column) holds(row record.Row) bool {
	v, _ := row.Next()
	return col.CheckDeclared(v) == nil && col.CheckLabels(v) == nil
}

// BuildsOnDefault reports whether an update of a document that lacks a column's field would miss its default.
func BuildsOnDefault(c record.Column) bool {
	return c.Default != nil && !c.Unfilled && new(newColumn(c, false)).buildsOn(c.Default)
}

// Reread returns a row's one value as a column reads it from a field that was written for the column's predecessor.
func Reread(was, now record.Column, row record.Row) (record.Row, error) {
	v, _ := row.Next()
	if v.State != record.Present {
		return row, nil
	}
	b, typ, err := new(newColumn(was, false)).appendValue(nil, v)
	if err == nil {
		b, err = new(newColumn(now, false)).read(nil, bson.RawValue{Type: typ, Value: b})
	}
	if err != nil {
		return nil, err
	}
	return record.NewRow(record.ValueOf(b)), nil
}

func isRuled(t *record.Table, column int) bool {
	return slices.ContainsFunc(t.Indexes, func(index record.Index) bool { return index.Unique && index.Uses(column) })
}

// buildsOn reports whether an update such as $inc or $push, or one of a path within the field,
// makes something else of a row's one value than of a missing field, which it takes as zero or empty.
func (col *column) buildsOn(row record.Row) bool {
	v, _ := row.Next()
	b, typ, _ := col.appendValue(nil, v) // a default is a value of its column
	if col.form == formDecimal && !col.DropsZeros {
		b, typ = appendDecimal(nil, v.Bytes, col.Scale != nil, true) // its documents may lack the field of a default that was a string
	}
	switch value := (bson.RawValue{Type: typ, Value: b}); {
	case value.IsNumber():
		digits, _ := appendNumber(nil, value, nil)
		return len(bytes.Trim(digits, "-0.")) > 0
	case typ == bson.TypeArray || typ == bson.TypeEmbeddedDocument:
		return len(elementsOf(value)) > 0
	}
	return false
}

// requireRuledFields gives no default to a column that MongoDB has to see, to place a document or to keep a rule.
func (m *mapper) requireRuledFields() {
	t := &m.table
	for i := range t.Columns {
		if isRuled(t, i) || t.Columns[i].Excluded || slices.Contains(t.Key, i) || slices.Contains(t.ShardKey, i) {
			t.Columns[i].Default = nil
		}
	}
}
