package documents

import "go.mongodb.org/mongo-driver/v2/bson"

// Other adds a write of a document that is no row, with the fields that bulkWrite takes after the verb, in the order
// filter, updateMods, upsert. The name is equal for writes to one document.
func (b *Bulk) Other(verb string, c *Collection, name []byte, fields bson.D) {
	encoded, err := bson.Marshal(fields)
	if err == nil {
		b.add(verb, c, name, func() { b.buffer = append(b.buffer, encoded[4:len(encoded)-1]...) })
	} else if b.err == nil {
		b.err = err
	}
}
