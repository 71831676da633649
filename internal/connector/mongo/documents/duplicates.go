package documents

import (
	"context"
	"strconv"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
)

// Duplicates returns the keys of two documents that a unique index would take for equal, or none. It reads the whole collection.
func (c *Collection) Duplicates(ctx context.Context, index mapping.Index) ([]record.Key, error) {
	var values, collation bson.D
	var filter any = bson.D{}
	for _, option := range index.Options {
		switch option.Key {
		case "key":
			for i, field := range option.Value.(bson.D) {
				values = append(values, bson.E{Key: strconv.Itoa(i), Value: bson.M{"$ifNull": bson.A{"$" + field.Key, nil}}})
			}
		case "partialFilterExpression":
			filter = option.Value
		case "collation":
			collation = bson.D{option}
		}
	}
	pipeline := []bson.M{
		{"$match": filter},
		{"$group": bson.M{"_id": values, "count": bson.M{"$sum": 1}, "first": bson.M{"$first": "$_id"}, "last": bson.M{"$last": "$_id"}}},
		{"$match": bson.M{"count": bson.M{"$gt": 1}}},
		{"$limit": 1},
	}
	command := bson.D{{Key: "aggregate", Value: c.Name()}, {Key: "pipeline", Value: pipeline}, {Key: "allowDiskUse", Value: true}, {Key: "cursor", Value: bson.D{}}}
	reply, err := c.Database().RunCommand(ctx, append(command, collation...)).Raw()
	pair, found := reply.Lookup("cursor", "firstBatch", "0").DocumentOK()
	if !found {
		return nil, err
	}
	return []record.Key{c.Codec.AppendKey(nil, pair.Lookup("first")), c.Codec.AppendKey(nil, pair.Lookup("last"))}, nil
}
