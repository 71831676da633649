package mapping

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// stackKeyColumns is the most key columns that are converted without allocating.
const stackKeyColumns = 8

// AppendID appends the element _id: …, with the same bytes as it has in the
// document of any row with this key. The key may be foreign.
func (c *Codec) AppendID(dst []byte, key record.Key) ([]byte, error) {
	if idJSON, foreign := key.Foreign(); foreign {
		id, ok := parseForeignID(idJSON)
		if !ok {
			return nil, fmt.Errorf("%w: a foreign key that is no _id", record.ErrMalformed)
		}
		return append(appendHeader(dst, id.Type, idField), id.Value...), nil
	}
	var partSpace [stackKeyColumns]record.Value
	parts, err := c.table.KeyValues(partSpace[:0], key)
	if err != nil {
		return nil, err
	}
	var space [stackColumns]record.Value
	return c.appendElement(dst, c.id, c.spread(space[:0], parts))
}

// AppendIDDocument appends the document {_id: …}: a filter, or the start of a marker.
func (c *Codec) AppendIDDocument(dst []byte, key record.Key) ([]byte, error) {
	dst, start := begin(dst)
	dst, err := c.AppendID(dst, key)
	if err != nil {
		return nil, err
	}
	return endDocument(dst, start), nil
}

// spread puts a key's values at their columns' indexes.
func (c *Codec) spread(space, parts []record.Value) []record.Value {
	size := slices.Max(c.table.Key) + 1
	values := slices.Grow(space, size)[:size]
	for i, column := range c.table.Key {
		values[column] = parts[i]
	}
	return values
}

// AppendKey appends the key of an _id, which is foreign if the _id fits no row.
// Two _ids get one native key exactly if MongoDB takes them for one.
func (c *Codec) AppendKey(dst []byte, id bson.RawValue) record.Key {
	if key, ok := c.appendNativeKey(dst, id); ok {
		return key
	}
	return append(dst, record.ForeignKey(foreignIDJSON(id))...)
}

func (c *Codec) appendNativeKey(dst []byte, id bson.RawValue) (record.Key, bool) {
	var space [stackFields]place
	all := c.newFound(&space)
	all[c.id.number] = place{typ: id.Type, end: uint32(len(id.Value))}
	if _, ok := whole(id.Type, id.Value); !ok || all.descend(id.Value, c.id, false) != nil {
		return nil, false
	}
	start := len(dst)
	for _, column := range c.table.Key {
		var err error
		if dst, err = c.columns[column].appendColumn(dst, id.Value, all, false); err != nil {
			return nil, false
		}
	}
	var partSpace [stackKeyColumns]record.Value
	parts := record.Row(dst[start:]).Values(partSpace[:0], len(c.table.Key))
	if !c.plainID {
		var values [stackColumns]record.Value
		var ok bool
		if dst, ok = c.isIDOf(dst, id, c.spread(values[:0], parts)); !ok {
			return nil, false
		}
	}
	return slices.Delete(c.table.AppendKey(dst, parts...), start, len(dst)), true
}

// isIDOf reports whether id, which was read as these values, is the _id that
// they are written as. It returns dst with the same content.
func (c *Codec) isIDOf(dst []byte, id bson.RawValue, values []record.Value) ([]byte, bool) {
	scratch, err := c.appendElement(dst, c.id, values)
	if err != nil {
		return dst, false
	}
	written := elements(scratch[len(dst):])
	_, want, err := written.next()
	return scratch[:len(dst)], err == nil && sameID(id, want)
}

// sameID compares two values that read as one key, as MongoDB would. Numbers
// are read exactly, so any two are equal.
func sameID(a, b bson.RawValue) bool {
	if a.Type == b.Type && bytes.Equal(a.Value, b.Value) || a.IsNumber() && b.IsNumber() {
		return true
	}
	if a.Type != bson.TypeEmbeddedDocument || b.Type != bson.TypeEmbeddedDocument {
		return false
	}
	restA, restB := elementsOf(a), elementsOf(b)
	for len(restA) > 0 && len(restB) > 0 {
		nameA, valueA, errA := restA.next()
		nameB, valueB, errB := restB.next()
		if errA != nil || errB != nil || !bytes.Equal(nameA, nameB) || !sameID(valueA, valueB) {
			return false
		}
	}
	return len(restA) == len(restB)
}

// normalKey returns the one value that _id holds for all that are the same key as v.
func (col *column) normalKey(v record.Value) record.Value {
	switch {
	case col.form == formDouble && v.Float() == 0:
		return record.FloatValue(0)
	case col.Type != record.Decimal:
	case col.Scale != nil:
		if padded, err := record.AppendDecimal(nil, v.Bytes, col.Scale); err == nil {
			return record.ValueOf(padded)
		}
	default:
		return record.ValueOf(trimFraction(v.Bytes))
	}
	return v
}

// RespellsID reports whether a key column's successor would give some stored value another _id.
// One that is held as text has the digits of its column's scale, or with no scale as few as will do.
func RespellsID(was, now record.Column) bool {
	digits := func(c record.Column) int { return *cmp.Or(c.Scale, new(0)) }
	if was.Type != record.Decimal || now.Type != record.Decimal || digits(was) == digits(now) {
		return false
	}
	return was.As == AsString || (&column{Column: was}).outgrowsDecimal128() || now.Scale != nil && (&column{Column: now}).outgrowsDecimal128()
}

// readExact reads a key column from its companion, which must agree with _id.
func (col *column) readExact(dst []byte, id, exact bson.RawValue) ([]byte, error) {
	inID, err := col.read(nil, id)
	if err != nil {
		return nil, err
	}
	start := len(dst)
	dst, err = col.read(dst, exact)
	if err != nil || !bytes.Equal(col.normalKey(record.ValueOf(dst[start:])).Bytes, col.normalKey(record.ValueOf(inID)).Bytes) {
		return nil, errors.New("field " + col.exact.path + " holds a different key")
	}
	return dst, nil
}

// rawIDPrefix starts the JSON of an _id that extended JSON cannot give back:
// its type and its bytes follow in hex.
const rawIDPrefix = `{"$bson":"`

func foreignIDJSON(id bson.RawValue) string {
	doc, start := begin(nil)
	doc = endDocument(append(appendHeader(doc, id.Type, idField), id.Value...), start)
	if wellFormed(bson.RawValue{Type: bson.TypeEmbeddedDocument, Value: doc}, maxJSONBDepth) {
		wrapped, _ := bson.MarshalExtJSON(bson.Raw(doc), true, false) // a failure fails the comparison below
		idJSON := strings.TrimSuffix(strings.TrimPrefix(string(wrapped), `{"_id":`), "}")
		if back, ok := parseForeignID(idJSON); ok && back.Equal(id) {
			return idJSON
		}
	}
	return fmt.Sprintf(`%s%02x%x"}`, rawIDPrefix, byte(id.Type), id.Value)
}

// wellFormed keeps from the driver, which trusts its input, all but sound
// values of the types that are usual in an _id.
func wellFormed(v bson.RawValue, depth int) bool {
	if _, ok := whole(v.Type, v.Value); !ok || depth == 0 {
		return false
	}
	switch v.Type {
	case bson.TypeEmbeddedDocument, bson.TypeArray:
		for rest := elementsOf(v); len(rest) > 0; {
			if _, inner, err := rest.next(); err != nil || !wellFormed(inner, depth-1) {
				return false
			}
		}
		return true
	case bson.TypeBinary:
		return v.Value[4] != bson.TypeBinaryBinaryOld
	case bson.TypeString, bson.TypeObjectID, bson.TypeBoolean, bson.TypeDateTime, bson.TypeNull, bson.TypeTimestamp:
		return true
	default:
		return v.IsNumber()
	}
}

func parseForeignID(idJSON string) (bson.RawValue, bool) {
	if digits, raw := strings.CutPrefix(idJSON, rawIDPrefix); raw {
		b, err := hex.DecodeString(strings.TrimSuffix(digits, `"}`))
		if err != nil || len(b) == 0 {
			return bson.RawValue{}, false
		}
		return whole(bson.Type(b[0]), b[1:])
	}
	var doc bson.Raw
	if bson.UnmarshalExtJSON([]byte(`{"_id":`+idJSON+`}`), false, &doc) != nil {
		return bson.RawValue{}, false
	}
	id, err := doc.LookupErr(idField)
	return id, err == nil
}
