package mapping

import (
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file has omit_nulls. A null that is written out still reads as one, so leaving it out is never needed for a row to be right.

// emptyDocumentBytes is the size of a document with no fields.
const emptyDocumentBytes = 5

// dropNullableDefaults has a missing field stand for null wherever the column takes one.
func (m *mapper) dropNullableDefaults() {
	for i, c := range m.table.Columns {
		if c.Nullable() {
			m.table.Columns[i].Default = nil
		}
	}
}

// leavesOut reports whether a field is better missing than as this element. It is for a table with OmitNulls.
func (c *Codec) leavesOut(f *field, typ bson.Type, size int) bool {
	if f.role == holdsFields {
		return size == emptyDocumentBytes
	}
	col := &c.columns[f.column]
	return typ == bson.TypeNull && (f.role != holdsValue || col.Nullable() && col.omitted() == nil && !col.NullWritten)
}

// withoutNull takes back the element that has been appended from an offset on, if the table leaves it out.
func (c *Codec) withoutNull(dst []byte, at int, f *field) []byte {
	if c.table.OmitNulls && len(dst) > at && c.leavesOut(f, bson.Type(dst[at]), len(dst)-at-len(f.name)-2) {
		return dst[:at]
	}
	return dst
}

// AppendPatch is AppendSet with the value undefined for each field that is to be removed.
func (c *Codec) AppendPatch(dst []byte, row record.Row) ([]byte, error) {
	start := len(dst)
	dst, err := c.AppendSet(dst, row)
	if err != nil || !c.table.OmitNulls {
		return dst, err
	}
	for rest := elementsOf(bson.RawValue{Value: dst[start:]}); len(rest) > 0; {
		element := rest
		path, v, _ := rest.next() // it has just been written
		if f := c.root.find(path); f != nil && c.leavesOut(f, v.Type, len(v.Value)) {
			element[0] = byte(bson.TypeUndefined)
		}
	}
	return dst, nil
}

// AppendModifiers appends the elements of a MongoDB update that writes the row's known columns: a $set, and perhaps an $unset.
func (c *Codec) AppendModifiers(dst []byte, row record.Row) ([]byte, error) {
	dst = appendHeader(dst, bson.TypeEmbeddedDocument, "$set")
	start := len(dst)
	patch, err := c.AppendPatch(dst, row)
	if err != nil || !c.table.OmitNulls {
		return patch, err
	}
	var unset []byte
	rest := elementsOf(bson.RawValue{Value: patch[start:]})
	for dst, _ = begin(patch[:start]); len(rest) > 0; {
		element := rest
		if path, v, _ := rest.next(); v.Type == bson.TypeUndefined { // as above
			unset = appendHeader(unset, bson.TypeNull, string(path))
		} else {
			dst = append(dst, element[:len(element)-len(rest)]...)
		}
	}
	if dst = endDocument(dst, start); unset == nil {
		return dst, nil
	}
	dst, start = begin(appendHeader(dst, bson.TypeEmbeddedDocument, "$unset"))
	return endDocument(append(dst, unset...), start), nil
}
