package fence

import (
	"cmp"
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A server numbers a collection's records as it inserts them, and an update or a replacement keeps the number.
// So with no log it still shows which documents are from before the cutover.

const (
	// latestRecords is how many a seal notes. One that is left will do.
	latestRecords = 100
	// numberedAtOnce is how many keys one query names.
	numberedAtOnce = 1000
)

// sealedEnd is a collection's latest documents at a seal, the last first. One that still has its
// number shows that the server has not numbered them anew, as a restore or an initial sync may.
type sealedEnd struct {
	Collection *bson.Binary
	Keys       []record.Key
	Numbers    []int64
}

type numbered struct {
	ID     bson.RawValue `bson:"_id"`
	Number bson.RawValue `bson:"$recordId"`
}

// findNumbers finds none in a clustered collection.
func findNumbers(ctx context.Context, c *store.Collection, filter bson.D, find *options.FindOptionsBuilder, visit func(record.Key, int64)) error {
	cursor, err := c.Find(ctx, filter, find.SetProjection(store.IDOnly).SetShowRecordID(true))
	found, err := store.All[numbered](ctx, cursor, err)
	for _, document := range found {
		if number, ok := document.Number.Int64OK(); ok {
			visit(c.Codec.AppendKey(nil, document.ID), number)
		}
	}
	return err
}

func numbersOf(ctx context.Context, c *store.Collection, keys []record.Key) (map[string]int64, error) {
	numbers := map[string]int64{}
	for some := range slices.Chunk(keys, numberedAtOnce) {
		ids := bson.A{}
		for _, key := range some {
			if id, err := c.Codec.AppendID(nil, key); err == nil {
				ids = append(ids, bson.RawElement(id).Value())
			}
		}
		if err := findNumbers(ctx, c, store.Doc("_id", store.Doc("$in", ids)), options.Find(), func(key record.Key, n int64) { numbers[string(key)] = n }); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// noteEnds is part of a seal, for the tables that have excluded columns.
func (s *Keeper) noteEnds(ctx context.Context, seal side.Fence) error {
	tables := slices.DeleteFunc(slices.Clone(s.Config.Tables), func(t *record.Table) bool { return !t.Excludes() })
	return store.InParallel(ctx, tables, func(ctx context.Context, t *record.Table) (err error) {
		c, end := s.Tables[t.Collection], sealedEnd{}
		if end.Collection, err = call.UUID(ctx, c.Collection.Collection); err != nil {
			return err
		}
		if err := findNumbers(ctx, c, store.Doc(), options.Find().SetHint(store.Doc("$natural", -1)).SetLimit(latestRecords), func(key record.Key, n int64) {
			end.Keys, end.Numbers = append(end.Keys, key), append(end.Numbers, n)
		}); err != nil {
			return err
		}
		if err := s.confirmFence(ctx, seal); err != nil { // a late call may have seen the application's documents
			return err
		}
		_, err = s.Control.ReplaceOne(ctx, store.Doc("_id", s.ID("end", c.Name())), end, options.Replace().SetUpsert(true))
		return err
	})
}

// MayBeNew implements side.Editor. Each shard has numbers of its own, and a router does not say which has answered.
func (s *Keeper) MayBeNew(ctx context.Context, t *record.Table, keys []record.Key) ([]record.Key, error) {
	c, end := s.CollectionOf(t), sealedEnd{}
	if s.Sharded() {
		reports, err := s.shaper.ShardingReports(ctx, c.Name())
		if err != nil || !slices.ContainsFunc(reports[c.Name()], func(r shape.ShardingReport) bool { return r.Sharded != nil && !*r.Sharded }) {
			return nil, cmp.Or(store.Ignoring(err, store.CodeUnknownStage), side.ErrAgesUnknown)
		}
	}
	if err := s.Control.FindOne(ctx, store.Doc("_id", s.ID("end", c.Name()))).Decode(&end); err != nil {
		return nil, cmp.Or(store.IgnoringErr(err, mongo.ErrNoDocuments), side.ErrAgesUnknown)
	}
	if id, err := call.UUID(ctx, c.Collection.Collection); id == nil || end.Collection == nil || !id.Equal(*end.Collection) {
		return nil, cmp.Or(err, side.ErrAgesUnknown)
	} else if len(end.Keys) == 0 {
		return keys, nil
	}
	numbers, err := numbersOf(ctx, c, slices.Concat(keys, end.Keys))
	for i, last := range end.Numbers {
		if numbers[string(end.Keys[i])] == last {
			return slices.DeleteFunc(slices.Clone(keys), func(key record.Key) bool { n, found := numbers[string(key)]; return found && n <= last }), nil
		}
	}
	return nil, cmp.Or(err, side.ErrAgesUnknown)
}
