package mongo

import (
	"cmp"
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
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
func (c *collection) findNumbers(ctx context.Context, filter bson.D, find *options.FindOptionsBuilder, visit func(record.Key, int64)) error {
	cursor, err := c.Find(ctx, filter, find.SetProjection(idOnly).SetShowRecordID(true))
	found, err := all[numbered](ctx, cursor, err)
	for _, document := range found {
		if number, ok := document.Number.Int64OK(); ok {
			visit(c.Codec.AppendKey(nil, document.ID), number)
		}
	}
	return err
}

func (c *collection) numbersOf(ctx context.Context, keys []record.Key) (map[string]int64, error) {
	numbers := map[string]int64{}
	for some := range slices.Chunk(keys, numberedAtOnce) {
		ids := bson.A{}
		for _, key := range some {
			if id, err := c.Codec.AppendID(nil, key); err == nil {
				ids = append(ids, bson.RawElement(id).Value())
			}
		}
		if err := c.findNumbers(ctx, doc("_id", doc("$in", ids)), options.Find(), func(key record.Key, n int64) { numbers[string(key)] = n }); err != nil {
			return nil, err
		}
	}
	return numbers, nil
}

// noteEnds is part of a seal, for the tables that have excluded columns.
func (f *fence) noteEnds(ctx context.Context, seal side.Fence) error {
	tables := slices.DeleteFunc(slices.Clone(f.config.Tables), func(t *record.Table) bool { return !t.Excludes() })
	return inParallel(ctx, tables, func(ctx context.Context, t *record.Table) (err error) {
		c, end := f.tables[t.Collection], sealedEnd{}
		if end.Collection, err = call.UUID(ctx, c.Collection.Collection); err != nil {
			return err
		}
		if err := c.findNumbers(ctx, doc(), options.Find().SetHint(doc("$natural", -1)).SetLimit(latestRecords), func(key record.Key, n int64) {
			end.Keys, end.Numbers = append(end.Keys, key), append(end.Numbers, n)
		}); err != nil {
			return err
		}
		if err := f.confirmFence(ctx, seal); err != nil { // a late call may have seen the application's documents
			return err
		}
		_, err = f.control.ReplaceOne(ctx, doc("_id", f.id("end", c.Name())), end, options.Replace().SetUpsert(true))
		return err
	})
}

// MayBeNew implements side.Editor. Each shard has numbers of its own, and a router does not say which has answered.
func (s *Side) MayBeNew(ctx context.Context, t *record.Table, keys []record.Key) ([]record.Key, error) {
	c, end := s.collectionOf(t), sealedEnd{}
	if s.sharded() {
		reports, err := s.shardingReports(ctx, c.Name())
		if err != nil || !slices.ContainsFunc(reports[c.Name()], func(r shardingReport) bool { return r.Sharded != nil && !*r.Sharded }) {
			return nil, cmp.Or(ignoring(err, codeUnknownStage), side.ErrAgesUnknown)
		}
	}
	if err := s.control.FindOne(ctx, doc("_id", s.id("end", c.Name()))).Decode(&end); err != nil {
		return nil, cmp.Or(ignoringErr(err, mongo.ErrNoDocuments), side.ErrAgesUnknown)
	}
	if id, err := call.UUID(ctx, c.Collection.Collection); id == nil || end.Collection == nil || !id.Equal(*end.Collection) {
		return nil, cmp.Or(err, side.ErrAgesUnknown)
	} else if len(end.Keys) == 0 {
		return keys, nil
	}
	numbers, err := c.numbersOf(ctx, slices.Concat(keys, end.Keys))
	for i, last := range end.Numbers {
		if numbers[string(end.Keys[i])] == last {
			return slices.DeleteFunc(slices.Clone(keys), func(key record.Key) bool { n, found := numbers[string(key)]; return found && n <= last }), nil
		}
	}
	return nil, cmp.Or(err, side.ErrAgesUnknown)
}
