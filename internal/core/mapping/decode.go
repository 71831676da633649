package mapping

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// stackFields is the most fields that are decoded without allocating.
const stackFields = 64

// found says where each field's value stands in a document, by field.number.
// The document is passed beside it: in one struct, both would escape to the heap.
type found []place

// place is a value's type and extent. An absent field's type is 0.
type place struct {
	typ        bson.Type
	start, end uint32
}

func (c *Codec) newFound(space *[stackFields]place) found {
	if c.fields > len(space) {
		return make(found, c.fields)
	}
	return space[:c.fields]
}

func (all found) value(doc []byte, f *field) bson.RawValue {
	p := &all[f.number]
	return bson.RawValue{Type: p.typ, Value: doc[p.start:p.end]}
}

// holds reports whether f is a field of the mapping, is in the document, and is not null.
func (all found) holds(f *field) bool {
	return f != nil && all[f.number].typ != 0 && all[f.number].typ != bson.TypeNull
}

// roomFor bounds what some BSON may be read as. Escapes make a text six times as long at most, and only exponents and blanks do more.
func roomFor(encoded []byte) int { return 6*len(encoded) + record.MaxRowBytes }

func fieldError(path string, cause error) error { return fmt.Errorf("field %.200q: %w", path, cause) }

// AppendRow appends the canonical row of a document. If no row can hold the
// document, the error names the field and the cause, and quotes no value.
func (c *Codec) AppendRow(dst, doc []byte) (record.Row, error) { return c.appendRow(dst, doc, false) }

// AppendOpenRow is AppendRow for a document whose other fields are the application's own.
// It refuses one that may have a column's value under another of its names, as after a restore to before a rename.
func (c *Codec) AppendOpenRow(dst, doc []byte) (record.Row, error) {
	return c.appendRow(dst, doc, true)
}

func (c *Codec) appendRow(dst, doc []byte, open bool) (record.Row, error) {
	_, ok := whole(bson.TypeEmbeddedDocument, doc)
	if !ok {
		return nil, errMalformed
	}
	var space [stackFields]place
	all := c.newFound(&space)
	err := all.gather(doc, c.root, 0, len(doc), open)
	for i := 0; open && i < len(c.columns); i++ {
		if col := &c.columns[i]; !col.Excluded && all[col.field.number].typ == 0 && c.hasUnderOtherName(doc, col) {
			return c.AppendRow(dst, doc)
		}
	}
	if err != nil {
		return nil, err
	}
	start := len(dst)
	for i := range c.columns {
		col := &c.columns[i]
		if dst, err = col.appendColumn(dst, doc, all, open); err != nil {
			return nil, fieldError(col.field.path, err)
		} else if len(dst)-start > roomFor(doc) {
			return nil, fieldError(col.field.path, record.ErrSwollen)
		}
	}
	if err := c.checkCopies(doc, all); err != nil {
		return nil, err
	}
	if !c.plainID && c.id != nil {
		var values [stackColumns]record.Value
		if dst, ok = c.isIDOf(dst, all.value(doc, c.id), record.Row(dst[start:]).Values(values[:0], slices.Max(c.table.Key)+1)); !ok {
			return nil, fieldError(idField, errors.New("its fields are in another order, or spelled in another way, than the mapping writes them"))
		}
	}
	return dst, nil
}

func (c *Codec) hasUnderOtherName(doc bson.Raw, col *column) bool {
	has := func(name string) bool { _, mapped := c.root.byName[name]; return !mapped && !doc.Lookup(name).IsZero() }
	for name, number := range c.table.Former {
		if number == col.Number && has(name) {
			return true
		}
	}
	return has(col.Name)
}

// gather notes the place of each field of the document doc[start:end].
func (all found) gather(doc []byte, parent *field, start, end int, open bool) error {
	b, index := doc[:end-1], 0
	for at := start + 4; at < len(b); {
		typ, name := bson.Type(b[at]), b[at+1:]
		var f *field
		if f, index = parent.expected(name, index); f != nil {
			name = name[:len(f.name)]
		} else {
			var named bool
			if name, _, named = bytes.Cut(name, []byte{0}); !named {
				return errMalformed
			}
			if i, known := parent.byName[string(name)]; known {
				f, index = parent.children[i], i+1
			}
		}
		at += len(name) + 2
		size := valueSize(typ, b[at:])
		switch {
		case size < 0:
			return errMalformed
		case f == nil && (open || slices.Contains(parent.retired, string(name))):
		case f == nil:
			return fieldError(parent.pathOf(string(name)), errors.New("no column is mapped to it"))
		case all[f.number].typ != 0:
			return fieldError(f.path, errDuplicate)
		default:
			if all[f.number] = (place{typ, uint32(at), uint32(at + size)}); f.role == holdsFields {
				if err := all.descend(doc, f, open); err != nil {
					return err
				}
			}
		}
		at += size
	}
	return nil
}

// expected is the fast path for fields in the mapping's own order. It returns
// the child whose name starts b, and the index after it, if that child is at
// index or has only companions before it.
func (f *field) expected(b []byte, index int) (*field, int) {
	for ; index < len(f.children); index++ {
		child := f.children[index]
		if end := len(child.name); end < len(b) && b[end] == 0 && string(b[:end]) == child.name {
			return child, index + 1
		}
		if child.role != holdsMicros && child.role != holdsExact {
			break
		}
	}
	return nil, index
}

// descend gathers the fields within f, whose own place is noted.
func (all found) descend(doc []byte, f *field, open bool) error {
	switch p := all[f.number]; {
	case f.role != holdsFields || p.typ == bson.TypeNull:
		return nil
	case p.typ == bson.TypeEmbeddedDocument:
		return all.gather(doc, f, int(p.start), int(p.end), open)
	default:
		return fieldError(f.path, fmt.Errorf("the value has BSON type %s, and the mapping needs a document", p.typ))
	}
}

// appendColumn appends the column's value as it stands in a row.
func (col *column) appendColumn(dst, doc []byte, all found, open bool) ([]byte, error) {
	if col.form == formRows {
		return col.readRows(dst, all.value(doc, col.field), open)
	}
	if all[col.field.number].typ == 0 && col.omitted() != nil {
		return append(dst, col.omitted()...), nil
	}
	if !all.holds(col.field) {
		if col.NotNull {
			return nil, record.ErrNull
		}
		return append(dst, byte(record.Null)), nil
	}
	v, at := all.value(doc, col.field), len(dst)
	var err error
	switch {
	case col.form == formText && v.Type == bson.TypeString && col.Width == 0 && !col.vector:
		return record.Row(dst).Append(record.ValueOf(stringOf(v))), col.CheckText(stringOf(v))
	case col.form == formInt64 && v.Type == bson.TypeInt64:
		return appendRowInt(append(dst, 8+byte(record.Present)), int64Of(v)), nil
	case all.holds(col.micros):
		dst, err = col.readWithMicros(append(dst, 0), v, all.value(doc, col.micros))
	case all.holds(col.exact):
		dst, err = col.readExact(append(dst, 0), v, all.value(doc, col.exact))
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
	case formInt32, formInt64, formWholeDecimal:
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
		return col.readNested(dst, v)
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
		text := stringOf(v)
		if col.Width > 0 && !col.inKey { // two _ids must not come to one key
			text = fmt.Appendf(nil, "%-*s", col.Width, text)
		} else if col.vector {
			text, _ = col.RewordVector(text) // the source refuses any other by its key
		}
		return col.AppendParsed(dst, text)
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
