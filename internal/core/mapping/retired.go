package mapping

import (
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"
)

// RetiredFields returns, encoded one after another, a document's fields that belonged to columns which have been dropped.
func (c *Codec) RetiredFields(document bson.Raw) (fields []byte) {
	for i, name := range c.root.retired {
		if _, taken := c.root.byName[name]; taken || slices.Contains(c.root.retired[:i], name) {
			continue
		}
		if value, err := document.LookupErr(name); err == nil {
			fields = append(bsoncore.AppendHeader(fields, bsoncore.Type(value.Type), name), value.Value...)
		}
	}
	return fields
}
