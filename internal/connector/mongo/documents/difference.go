package documents

import (
	"bytes"
	"errors"
	"slices"

	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// MostSparseness is how many times as large as its row a document of the mapping's can be, as with an array of nulls.
const MostSparseness = 9

// ForeignBytes is the least that a document has in fields which are no column's.
func ForeignBytes(stored mapping.Stored) int {
	return max(len(stored.Document)-MostSparseness*len(stored.Row), 0)
}

// Patches reports whether PutOver sends only the fields that change. A nested column could share one with those of others, and no update can name a receipt's timestamp.
func (b *Bulk) Patches(c *Collection, stored mapping.Stored) bool {
	const worthBytes = 16 << 10
	return stored.Open && ForeignBytes(stored) > worthBytes && b.looseKey(c) == nil && !c.Table.Claimed &&
		!slices.ContainsFunc(c.Table.Columns, func(column record.Column) bool { return len(column.Field) > 1 })
}

// appendDifference appends the update that makes one document of another.
func appendDifference(dst, from, to []byte) ([]byte, error) {
	before, fromErr := bsoncore.Document(from).Elements()
	after, toErr := bsoncore.Document(to).Elements()
	gone := map[string]bsoncore.Element{}
	for _, field := range before {
		gone[field.Key()] = field
	}
	var set, unset []byte
	for _, field := range after {
		if !bytes.Equal(gone[field.Key()], field) {
			set = append(set, field...)
		}
		delete(gone, field.Key())
	}
	for name := range gone {
		unset = bsoncore.AppendNullElement(unset, name)
	}
	return bsoncore.BuildDocument(dst, bsoncore.BuildDocumentElement(nil, "$set", set), bsoncore.BuildDocumentElement(nil, "$unset", unset)), errors.Join(fromErr, toErr)
}
