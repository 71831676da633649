package mapping

import (
	"bytes"
	"errors"
	"fmt"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// stackColumns is the widest row that is encoded without allocating.
const stackColumns = 32

var errPartial = errors.New("the value is unchanged, and a partial row makes no whole document")

// AppendDocument appends the document of a whole row. It fails only if the row
// is partial or malformed. The caller checks the document's size.
func (c *Codec) AppendDocument(dst []byte, row record.Row) ([]byte, error) {
	var space [stackColumns]record.Value
	values := row.Values(space[:0], len(c.columns))
	if err := c.refuseExcluded(values); err != nil {
		return nil, err
	}
	document, err := c.appendFields(dst, c.root, values)
	if err != nil || c.claims == nil {
		return document, err
	}
	return c.addReceipts(document, len(dst), row)
}

// AppendSet appends the operand of a $set that writes the row's known columns:
// a document, perhaps empty, of dotted paths and their values. It leaves _id
// alone, and sets companions that are not needed to null.
func (c *Codec) AppendSet(dst []byte, row record.Row) ([]byte, error) {
	dst, start := begin(dst)
	dst, err := c.setReceipts(dst, row)
	if err != nil {
		return nil, err
	}
	for i := range c.columns {
		var v record.Value
		if v, row = row.Next(); v.State == record.Unchanged {
			continue
		}
		col := &c.columns[i]
		fields := [...]*field{col.field, col.micros}
		if col.Excluded && v.State == record.Present {
			return nil, col.fault(errExcluded)
		} else if col.inKey || col.Excluded {
			fields = [...]*field{col.exact, nil}
		}
		for _, f := range fields {
			if f == nil {
				continue
			}
			before := len(dst)
			if dst, err = col.appendField(dst, f, f.path, v); err != nil {
				return nil, err
			}
			if len(dst) == before {
				dst = appendHeader(dst, bson.TypeNull, f.path)
			}
		}
	}
	return endDocument(dst, start), nil
}

// appendFields appends a document with the children of parent.
func (c *Codec) appendFields(dst []byte, parent *field, values []record.Value) ([]byte, error) {
	dst, start := begin(dst)
	for _, f := range parent.children {
		var err error
		at := len(dst)
		if dst, err = c.appendElement(dst, f, values); err != nil {
			return nil, err
		}
		dst = c.withoutNull(dst, at, f)
	}
	return endDocument(dst, start), nil
}

func (c *Codec) appendElement(dst []byte, f *field, values []record.Value) ([]byte, error) {
	if f.role == holdsFields {
		return c.appendFields(appendHeader(dst, bson.TypeEmbeddedDocument, f.name), f, values)
	}
	col, v := &c.columns[f.column], values[f.column]
	if col.withholds(v) {
		return dst, nil
	}
	return col.appendField(dst, f, f.name, v)
}

// appendField appends the column's field, or one of its companions if that has anything to hold.
func (col *column) appendField(dst []byte, f *field, name string, v record.Value) ([]byte, error) {
	switch {
	case v.State == record.Unchanged:
		return nil, col.fault(errPartial)
	case v.State == record.Null && col.inKey:
		return nil, col.fault(record.ErrNull)
	case v.State == record.Null && col.form == formRows:
		return nil, col.fault(errUnread)
	case f.role == holdsMicros:
		if n := v.Int(); hasMicros(n) {
			dst = appendInt64(appendHeader(dst, bson.TypeInt64, name), n+record.EpochUnixMicro)
		}
		return dst, nil
	case f.role == holdsExact:
		if bytes.Equal(col.normalKey(v).Bytes, v.Bytes) {
			return dst, nil
		}
	case col.inKey:
		v = col.normalKey(v)
	}
	at := len(dst)
	dst, typ, err := col.appendValue(appendHeader(dst, 0, name), v)
	if err != nil {
		return nil, col.fault(err)
	}
	dst[at] = byte(typ)
	return dst, nil
}

func (col *column) fault(cause error) error { return fmt.Errorf("column %q: %w", col.Name, cause) }

// appendValue appends a null or present value, and returns its BSON type.
func (col *column) appendValue(dst []byte, v record.Value) ([]byte, bson.Type, error) {
	if v.State != record.Present {
		return dst, bson.TypeNull, nil
	}
	switch col.form {
	case formText:
		return appendString(dst, v.Bytes), bson.TypeString, nil
	case formString:
		dst, start := begin(dst)
		return endString(col.Type.AppendText(dst, v), start), bson.TypeString, nil
	case formArrayText:
		dst, start := begin(dst)
		return endString(col.AppendJSON(dst, v), start), bson.TypeString, nil
	case formBinary:
		return appendBinary(dst, bson.TypeBinaryGeneric, v.Bytes), bson.TypeBinary, nil
	case formDecimal:
		dst, typ := appendDecimal(dst, v.Bytes, col.Scale != nil, col.padded)
		return dst, typ, nil
	case formJSONB, formJSONBElement:
		return col.appendNested(dst, v.Bytes)
	case formArray:
		return col.element.appendArray(dst, v)
	case formRows:
		return col.appendRows(dst, v)
	default:
		return col.appendFixed(dst, v)
	}
}

// appendFixed appends a value whose type fixes its size.
func (col *column) appendFixed(dst []byte, v record.Value) ([]byte, bson.Type, error) {
	n, eight := v.Int(), len(v.Bytes) == 8
	switch {
	case col.form == formInt64 && eight:
		return appendInt64(dst, n), bson.TypeInt64, nil
	case col.form == formInt32 && eight && record.Int32.Holds(n):
		return little.AppendUint32(dst, uint32(n)), bson.TypeInt32, nil
	case col.form == formWholeDecimal && eight:
		return wholeDecimal128(n).append(dst), bson.TypeDecimal128, nil
	case col.form == formDouble && eight:
		return appendInt64(dst, n), bson.TypeDouble, nil
	case (col.form == formTimestamp || col.form == formMicros) && eight:
		dst, typ := col.appendTimestamp(dst, n)
		return dst, typ, nil
	case col.form == formDate && eight && (record.Int32.Holds(n) || record.Infinite(n)):
		return appendInt64(dst, dateOfDays(n)), bson.TypeDateTime, nil
	case col.form == formBool && len(v.Bytes) == 1:
		return append(dst, v.Bytes[0]), bson.TypeBoolean, nil
	case col.form == formUUID && len(v.Bytes) == 16:
		return appendBinary(dst, bson.TypeBinaryUUID, v.Bytes), bson.TypeBinary, nil
	}
	return nil, 0, record.ErrMalformed
}
