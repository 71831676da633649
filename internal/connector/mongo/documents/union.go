package documents

import (
	"context"
	"math"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/record"
)

// A command costs a shard and its router as much as a hundred keys do. So few keys are
// sought in one query with those of other collections. See journal/replay-over-many-tables.md.
const (
	fewKeys, fewKeyBytes = 64, 16 << 10
	// UnionSearches is how many searches one query takes.
	UnionSearches = 64
)

// Search is some keys of one collection.
type Search struct {
	In    *Collection
	Keys  []record.Key
	Visit Visitor
}

// Unites reports whether the search may share a query. One that needs a hint cannot.
func (s Search) Unites() bool {
	size := 0
	for _, key := range s.Keys {
		size += len(key)
	}
	return len(s.Keys) <= fewKeys && size <= fewKeyBytes && s.In.Route == "" && s.In.LooseKey == nil
}

// FindAll is FindKeys for one search, or for several that unite. It reads as the first one's collection does.
func FindAll(ctx context.Context, searches []Search) error {
	if s := searches[0]; len(searches) == 1 {
		return s.In.FindKeys(ctx, s.Keys, nil, s.Visit)
	}
	var pipeline bson.A
	for i, s := range searches {
		ids, _, _, _ := s.In.listIDs(s.Keys)
		stages := bson.A{call.Doc("$match", withIDIn(ids)), call.Doc("$replaceWith", call.Doc("search", int32(i), "found", "$$ROOT"))}
		if i > 0 {
			stages = bson.A{call.Doc("$unionWith", call.Doc("coll", s.In.Name(), "pipeline", stages))}
		}
		pipeline = append(pipeline, stages...)
	}
	cursor, err := searches[0].In.Aggregate(ctx, pipeline, options.Aggregate().SetBatchSize(math.MaxInt32))
	if err != nil {
		return err
	}
	defer cursor.Close(ctx)
	var key record.Key
	for cursor.Next(ctx) {
		s, found := searches[cursor.Current.Lookup("search").Int32()], cursor.Current.Lookup("found").Document()
		key = s.In.Codec.AppendKey(key[:0], found.Lookup("_id"))
		s.Visit(key, found)
	}
	return cursor.Err()
}
