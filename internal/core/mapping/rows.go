package mapping

import (
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file converts a column of embedded rows: an array of documents, or with One a document or null.

var (
	errUnread = errors.New("its embedded rows have not been read")
	errNotOne = errors.New("it has several embedded rows, and the mapping takes one")
)

// newElementCodec returns the codec of a child, whose documents have no _id and no link.
func newElementCodec(e *record.Embedding) *Codec {
	t := *e.Table
	t.Key, t.Columns = nil, slices.Clone(t.Columns)
	for _, i := range e.Table.Key {
		t.Columns[i].NotNull = true
	}
	for _, i := range e.Link {
		t.Columns[i] = record.Column{Name: t.Columns[i].Name, Type: t.Columns[i].Type, Excluded: true}
	}
	c := NewCodec(&t)
	for _, i := range e.Table.Key {
		c.columns[i].padded = Padded(e.Table, i)
	}
	for i := range c.columns {
		c.columns[i].ordersStrings = c.columns[i].isLong()
	}
	return c
}

func (col *column) appendRows(dst []byte, v record.Value) (_ []byte, _ bson.Type, err error) {
	if col.Embeds.One {
		typ := bson.TypeNull
		for row := range v.Rows() {
			if typ != bson.TypeNull {
				return nil, 0, errNotOne
			}
			typ = bson.TypeEmbeddedDocument
			if dst, err = col.rows.appendNewElement(dst, row); err != nil {
				return nil, 0, err
			}
		}
		return dst, typ, nil
	}
	dst, start := begin(dst)
	index := 0
	for row := range v.Rows() {
		at := len(dst)
		if dst, err = col.rows.appendNewElement(appendIndexHeader(dst, index), row); err != nil {
			return nil, 0, err
		}
		dst[at] = byte(bson.TypeEmbeddedDocument)
		index++
	}
	return endDocument(dst, start), bson.TypeArray, nil
}

// appendNewElement appends the document of an embedded row. Where those may have an _id, it gets one:
// Mongoose would otherwise make one up as it reads, and then remove or update the row by an _id that is not stored.
func (c *Codec) appendNewElement(dst []byte, row record.Row) ([]byte, error) {
	start := len(dst)
	dst, err := c.AppendDocument(dst, row)
	if err != nil || !slices.Contains(c.table.Ignored, idField) {
		return dst, err
	}
	id := bson.NewObjectID()
	return endDocument(append(appendHeader(dst[:len(dst)-1], bson.TypeObjectID, idField), id[:]...), start), nil
}

// readRows appends the column's value as it stands in a row. The field may be absent.
func (col *column) readRows(dst []byte, v bson.RawValue, open bool) ([]byte, error) {
	var rows []record.Row
	buffer := make([]byte, 0, len(v.Value))
	read := func(element bson.RawValue) (err error) {
		if element.Type != bson.TypeEmbeddedDocument {
			return wrongType(element, "a document")
		}
		start := len(buffer)
		if buffer, err = col.rows.appendRow(buffer, element.Value, open); err == nil {
			rows = append(rows, buffer[start:])
		}
		return err
	}
	switch {
	case v.Type == 0 || v.Type == bson.TypeNull && col.Embeds.One:
	case col.Embeds.One:
		if err := read(v); err != nil {
			return nil, err
		}
	case v.Type != bson.TypeArray:
		return nil, wrongType(v, "an array of documents")
	default:
		for rest := elementsOf(v); len(rest) > 0; {
			_, element, err := rest.next()
			if err == nil {
				err = read(element)
			}
			if err != nil {
				return nil, fmt.Errorf("element %d: %w", len(rows), err)
			}
		}
	}
	at := len(dst)
	dst, err := col.Embeds.AppendRows(append(dst, 0), rows)
	if err != nil {
		return nil, err
	}
	return setTag(dst, at), nil
}
