package mapping

import (
	"cmp"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file writes embedded rows over the stored ones, so that a write of one leaves its siblings, and its own other fields, as they were written.

// element is an embedded row, with its place among the stored ones if it has one.
type element struct {
	row    record.Row
	stored bson.RawValue
	place  int
}

// appendRowsOver appends a field of embedded rows.
func (o *overwrite) appendRowsOver(dst []byte, f *field, had bson.RawValue) (_ []byte, err error) {
	col := &o.columns[f.column]
	stored, rows := col.storedElements(had, o.open), slices.Collect(o.after[f.column].Rows())
	if len(stored) == 0 || len(rows) == 0 || col.Embeds.One && len(rows) > 1 {
		return o.appendElement(dst, f, o.after)
	} else if col.Embeds.One {
		return o.appendRowOver(appendHeader(dst, bson.TypeEmbeddedDocument, f.name), col.rows, stored[col.keyOf(rows[0])], rows[0])
	}
	if len(col.Embeds.OrderBy) == 0 {
		keepOrder(rows, func(row record.Row) int { return stored[col.keyOf(row)].place })
	}
	dst, start := begin(appendHeader(dst, bson.TypeArray, f.name))
	for i, row := range rows {
		at := len(dst)
		if dst, err = o.appendRowOver(appendIndexHeader(dst, i), col.rows, stored[col.keyOf(row)], row); err != nil {
			return nil, err
		}
		dst[at] = byte(bson.TypeEmbeddedDocument)
	}
	return endDocument(dst, start), nil
}

// keepOrder puts some rows, which are in the order of their keys, in the order that a driver has given them, if that is another.
// The new ones, whose place is 0, then come last.
func keepOrder(rows []record.Row, placeOf func(record.Row) int) {
	var kept, added []element
	for _, row := range rows {
		if e := (element{row: row, place: placeOf(row)}); e.place > 0 {
			kept = append(kept, e)
		} else {
			added = append(added, e)
		}
	}
	if byPlace := func(a, b element) int { return cmp.Compare(a.place, b.place) }; !slices.IsSortedFunc(kept, byPlace) {
		slices.SortFunc(kept, byPlace)
		for i, e := range append(kept, added...) {
			rows[i] = e.row
		}
	}
}

func (o *overwrite) appendRowOver(dst []byte, c *Codec, was element, row record.Row) ([]byte, error) {
	if was.row == nil {
		return c.appendNewElement(dst, row)
	} else if !o.padding && slices.Equal(was.row, row) {
		return append(dst, was.stored.Value...), nil
	}
	n := len(c.columns)
	inner := overwrite{
		Codec: c, open: o.open, padding: o.padding,
		before: was.row.Values(nil, n), after: row.Values(nil, n), given: slices.Repeat([]record.Value{{State: record.Unchanged}}, n),
	}
	return inner.appendMerged(dst, c.root, was.stored)
}

// storedElements returns, by their keys, those of a field that read as rows. Their places count from 1.
func (col *column) storedElements(v bson.RawValue, open bool) map[string]element {
	values := []bson.RawValue{v}
	if list, ok := v.ArrayOK(); ok {
		values, _ = list.Values() // MongoDB has stored it.
	}
	stored := make(map[string]element, len(values))
	for i, v := range values {
		if v.Type != bson.TypeEmbeddedDocument {
			continue
		}
		if row, err := col.rows.appendRow(nil, v.Value, open); err == nil {
			stored[col.keyOf(row)] = element{row, v, i + 1}
		}
	}
	return stored
}

// keyOf tells an embedded row from its siblings.
func (col *column) keyOf(row record.Row) string {
	var key record.Row
	for _, i := range col.Embeds.Table.Key {
		key = key.Append(row.At(i))
	}
	return string(key)
}
