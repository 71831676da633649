package mapping

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/record"
)

// This file has key_fields. A key column's plain field is its copy, and has the value that the column has in _id.

var errCopy = errors.New("it is missing, or differs from the key in _id")

// queriedKeys returns the fields by which an application looks for an index's columns, and whether any is a copy.
func (c *Codec) queriedKeys(index record.Index) (keys bson.D, copied bool) {
	keys = c.indexKeys(index, false)
	for _, column := range c.table.Key {
		col := &c.columns[column]
		if i := slices.IndexFunc(keys, func(key bson.E) bool { return key.Key == col.field.path }); i >= 0 && col.copy != nil {
			keys[i].Key, copied = col.copy.path, true
		}
	}
	return keys, copied
}

// checkCopies fails unless a query on the copies would find the document by its key. Its _id has been read.
func (c *Codec) checkCopies(doc []byte, all found) error {
	for _, i := range c.table.Key {
		if col := &c.columns[i]; col.copy != nil && !col.sameKey(all.value(doc, col.field), all.value(doc, col.copy)) {
			return fieldError(col.copy.path, errCopy)
		}
	}
	return nil
}

func (col *column) sameKey(id, copied bson.RawValue) bool {
	if id.Equal(copied) {
		return true
	} else if !sameID(id, copied) {
		return false
	}
	a, errA := col.read(nil, id)
	b, errB := col.read(nil, copied)
	return errA == nil && errB == nil && bytes.Equal(col.normalKey(record.ValueOf(a)).Bytes, col.normalKey(record.ValueOf(b)).Bytes)
}

// strayCopy finds a document that checkCopies refuses for this column.
func (col *column) strayCopy() Spelling {
	return Spelling{
		Unfit: true, Found: bson.D{{Key: "$expr", Value: op("$ne", "$"+col.copy.path, "$"+col.field.path)}},
		Advice: fmt.Sprintf("write field %q with the value of %q", col.copy.path, col.field.path),
	}
}
