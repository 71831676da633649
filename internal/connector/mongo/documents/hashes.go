package documents

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Hashing returns the collection with some of its Hashable columns hashed by the
// shards, as side.TextHashBytes describes, wherever it visits whole documents.
func (c *Collection) Hashing(columns []uint32) *Collection {
	if len(columns) == 0 {
		return c
	}
	hashing := *c
	for _, i := range columns {
		field := c.Codec.Path(int(i))
		hashing.hashes = append(hashing.hashes, bson.E{Key: field, Value: hashIfLong("$"+field, c.Table.Columns[i].Type)})
	}
	return &hashing
}

// hashIfLong leaves a value of another type as it is, for the mapping to refuse.
func hashIfLong(value string, typ record.Type) any {
	is := func(operator, measure string, than any) bson.D {
		return call.Doc(operator, bson.A{call.Doc(measure, value), than})
	}
	when := func(holds, then bson.D) bson.D { return call.Doc("$cond", bson.A{holds, then, value}) }
	sha256 := call.Doc("input", value, "algorithm", "sha256")
	if typ == record.Text {
		return when(is("$eq", "$type", "string"), when(is("$gte", "$binarySize", side.TextHashBytes), call.Doc("$hexHash", sha256)))
	}
	return when(is("$eq", "$type", "binData"), when(is("$eq", "$subtype", 0), when(is("$gte", "$binarySize", side.BinaryHashBytes), call.Doc("$hash", sha256))))
}

// findHashed sets no limit: the router would apply that first, and so be sent the long values.
func (c *Collection) findHashed(ctx context.Context, filter, hint any, batch int32) (*mongo.Cursor, error) {
	return c.Aggregate(ctx, bson.A{call.Doc("$match", filter), call.Doc("$set", c.hashes)}, options.Aggregate().SetHint(hint).SetBatchSize(batch))
}
