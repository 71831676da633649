package mapping

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/record"
)

// stackFields is the most fields that are decoded without allocating.
const stackFields = 40

// found has a document's value for each field.number. An absent field's Type is 0.
type found []bson.RawValue

func (c *Codec) newFound(space *[stackFields]bson.RawValue) found {
	if c.fields > len(space) {
		return make(found, c.fields)
	}
	return space[:c.fields]
}

// holds reports whether f is a field of the mapping, is in the document, and is not null.
func (all found) holds(f *field) bool {
	return f != nil && all[f.number].Type != 0 && all[f.number].Type != bson.TypeNull
}

func fieldError(path string, cause error) error { return fmt.Errorf("field %.200q: %w", path, cause) }

// AppendRow appends the canonical row of a document. If no row can hold the
// document, the error names the field and the cause, and quotes no value.
func (c *Codec) AppendRow(dst, doc []byte) (record.Row, error) {
	return c.appendRow(dst, doc, false)
}

// AppendStubRow appends the partial row of a stub: absent fields are
// Unchanged, and fields that start with ReservedPrefix are passed over.
func (c *Codec) AppendStubRow(dst, doc []byte) (record.Row, error) {
	return c.appendRow(dst, doc, true)
}

func (c *Codec) appendRow(dst, doc []byte, stub bool) (record.Row, error) {
	root, ok := whole(bson.TypeEmbeddedDocument, doc)
	if !ok {
		return nil, errMalformed
	}
	var space [stackFields]bson.RawValue
	all := c.newFound(&space)
	err := all.gather(c.root, root, stub)
	if err != nil {
		return nil, err
	}
	start := len(dst)
	for i := range c.columns {
		col := &c.columns[i]
		if stub && !col.inKey && all[col.field.number].Type == 0 {
			dst = append(dst, byte(record.Unchanged))
		} else if dst, err = col.appendColumn(dst, all); err != nil {
			return nil, fieldError(col.field.path, err)
		}
	}
	if !c.plainID {
		var values [stackColumns]record.Value
		if dst, ok = c.isIDOf(dst, all[c.id.number], record.Row(dst[start:]).Values(values[:0], slices.Max(c.table.Key)+1)); !ok {
			return nil, fieldError(idField, errors.New("its fields are in another order, or spelled in another way, than the mapping writes them"))
		}
	}
	return dst, nil
}

// gather notes the value of each field within parent.
func (all found) gather(parent *field, doc bson.RawValue, stub bool) error {
	expected := 0
	for rest := elementsOf(doc); len(rest) > 0; expected++ {
		var v bson.RawValue
		if expected, v = parent.takeExpected(&rest, expected); v.Type == 0 {
			name, value, err := rest.next()
			if err != nil {
				return err
			}
			index, known := parent.byName[string(name)]
			if !known && stub && bytes.HasPrefix(name, []byte(ReservedPrefix)) {
				continue
			}
			if !known {
				return fieldError(parent.pathOf(string(name)), errors.New("no column is mapped to it"))
			}
			expected, v = index, value
		}
		if err := all.note(parent.children[expected], v); err != nil {
			return err
		}
	}
	return nil
}

// takeExpected is the fast path for fields in the mapping's own order. It takes
// the next element if that is the first child from index on that is no absent companion.
func (f *field) takeExpected(rest *elements, index int) (int, bson.RawValue) {
	for b := *rest; index < len(f.children); index++ {
		child := f.children[index]
		if end := 1 + len(child.name); end < len(b) && b[end] == 0 && string(b[1:end]) == child.name {
			v, after, ok := cutValue(bson.Type(b[0]), b[end+1:])
			if ok {
				*rest = after
			}
			return index, v
		}
		if child.role != holdsMicros && child.role != holdsExact {
			break
		}
	}
	return index, bson.RawValue{}
}

func (all found) note(f *field, v bson.RawValue) error {
	if all[f.number].Type != 0 {
		return fieldError(f.path, errDuplicate)
	}
	all[f.number] = v
	switch {
	case f.role != holdsFields || v.Type == bson.TypeNull:
		return nil
	case v.Type != bson.TypeEmbeddedDocument:
		return fieldError(f.path, fmt.Errorf("the value has BSON type %s, and the mapping needs a document", v.Type))
	}
	return all.gather(f, v, false)
}

// appendColumn appends the column's value as it stands in a row.
func (col *column) appendColumn(dst []byte, all found) ([]byte, error) {
	if !all.holds(col.field) {
		if col.NotNull {
			return nil, record.ErrNull
		}
		return append(dst, byte(record.Null)), nil
	}
	v, at := all[col.field.number], len(dst)
	var err error
	switch {
	case col.form == formText && v.Type == bson.TypeString:
		return record.Row(dst).Append(record.ValueOf(stringOf(v))), col.CheckText(stringOf(v))
	case all.holds(col.micros):
		dst, err = col.readWithMicros(append(dst, 0), v, all[col.micros.number])
	case all.holds(col.exact):
		dst, err = col.readExact(append(dst, 0), v, all[col.exact.number])
	default:
		dst, err = col.read(append(dst, 0), v)
	}
	if err != nil {
		return nil, err
	}
	return setTag(dst, at), nil
}

// setTag writes the tag of the value that follows the one byte left for it at dst[at].
func setTag(dst []byte, at int) []byte {
	tag := uint64(len(dst)-at-1) + uint64(record.Present)
	if tag < 0x80 {
		dst[at] = byte(tag)
		return dst
	}
	var space [binary.MaxVarintLen64]byte
	return slices.Replace(dst, at, at+1, binary.AppendUvarint(space[:0], tag)...)
}

func appendRowInt(dst []byte, n int64) []byte { return binary.BigEndian.AppendUint64(dst, uint64(n)) }

// read appends the canonical bytes of a value that is not null.
func (col *column) read(dst []byte, v bson.RawValue) ([]byte, error) {
	var n int64
	var err error
	switch col.form {
	case formInt32, formInt64:
		if n, err = readInteger(v); err == nil && !col.Type.Holds(n) {
			err = record.ErrRange
		}
	case formDouble:
		n, err = readFloatBits(col.Type, v)
	case formTimestamp, formMicros:
		n, err = col.readTimestamp(v)
	case formDate:
		n, err = readDays(v)
	case formDecimal:
		return readDecimal(dst, v, col.Scale)
	case formJSONB, formJSONBElement:
		return readJSONB(dst, v)
	case formArray:
		return col.element.readArray(dst, v)
	case formText, formString, formArrayText:
		return col.readString(dst, v)
	default:
		return col.readBytes(dst, v)
	}
	return appendRowInt(dst, n), err
}

func (col *column) readString(dst []byte, v bson.RawValue) ([]byte, error) {
	if v.Type != bson.TypeString {
		return nil, wrongType(v, "a string")
	}
	if col.form != formArrayText {
		return col.AppendParsed(dst, stringOf(v))
	}
	array, err := col.ParseJSON(stringOf(v))
	return append(dst, array.Bytes...), err
}

func (col *column) readBytes(dst []byte, v bson.RawValue) ([]byte, error) {
	switch col.form {
	case formBool:
		if v.Type != bson.TypeBoolean || v.Value[0] > 1 {
			return nil, wrongType(v, "a boolean")
		}
		return append(dst, v.Value[0]), nil
	case formUUID:
		if content, ok := binaryOf(v, bson.TypeBinaryUUID); ok && len(content) == 16 {
			return append(dst, content...), nil
		}
		return nil, wrongType(v, "a UUID (16 bytes of binary subtype 4)")
	default:
		if content, ok := binaryOf(v, bson.TypeBinaryGeneric); ok {
			return append(dst, content...), nil
		}
		return nil, wrongType(v, "binary subtype 0")
	}
}
