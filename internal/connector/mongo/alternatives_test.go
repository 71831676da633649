package mongo

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/x/bsonx/bsoncore"

	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/testbed/mongotest"
)

// BenchmarkAlternatives compares ways of writing a replayed row, in batches of 1,000.
func BenchmarkAlternatives(b *testing.B) {
	benchOnEachTopology(b, func(b *testing.B, c *mongotest.Cluster) {
		for _, way := range []string{"cursor-bulk", "cursor-update", "cursor-noupsert", "cursor-sorted", "cursor-reinsert", "position"} {
			b.Run(way, func(b *testing.B) {
				f := newFixture(b, c)
				changes := f.benchChanges(b.N)
				if way == "cursor-bulk" {
					f.measure(b, func() { f.benchReplay(changes, 1000) })
					return
				}
				f.measure(b, func() {
					f.share(b.N, 1000, func(_, from, to int) error { return f.writeAnotherWay(way, changes[from:to]) })
				})
			})
		}
	})
}

func (f *fixture) writeAnotherWay(way string, changes []side.Change) error {
	c := f.side.collectionOf(f.table)
	if way == "cursor-sorted" {
		slices.SortFunc(changes, func(a, b side.Change) int { return compareKeys(a.Key, b.Key) })
	}
	var updates, ids, documents bson.A
	for _, change := range changes {
		encoded, err := c.codec.AppendDocument(nil, change.Row)
		if err != nil {
			return err
		}
		id := bson.Raw(encoded).Lookup("_id")
		filter := doc("_id", id)
		if way == "position" {
			filter = append(filter, doc("at", doc("$not", doc("$gte", int64(9))))...)
			encoded = closeDocument(bsoncore.AppendInt64Element(encoded[:len(encoded)-1], "at", 9), 0)
		}
		updates = append(updates, doc("q", filter, "u", bson.Raw(encoded), "upsert", way != "cursor-noupsert"))
		ids, documents = append(ids, id), append(documents, bson.Raw(encoded))
	}
	if way == "position" {
		_, err := durably(f.ctx, f.side.db, doc("update", c.Name(), "updates", updates, "ordered", false))
		return err
	}
	_, err := f.side.withTicket(f.ctx, ticketed{admit: func(*view) error { return nil }, work: func(ctx context.Context, _ int) error {
		if way != "cursor-reinsert" {
			return f.side.db.RunCommand(ctx, doc("update", c.Name(), "updates", updates)).Err()
		}
		if _, err := c.DeleteMany(ctx, doc("_id", doc("$in", ids))); err != nil {
			return err
		}
		return f.side.db.RunCommand(ctx, doc("insert", c.Name(), "documents", documents)).Err()
	}})
	return err
}

// BenchmarkInsertAlternatives compares ways of loading.
func BenchmarkInsertAlternatives(b *testing.B) {
	c := mongotest.New(b, mongotest.Options{CacheGiB: 3, OplogMiB: 4096})
	for _, way := range []string{"plain", "txn-250", "txn-1000", "txn-8000", "clustered"} {
		b.Run(way, func(b *testing.B) {
			f := newFixture(b, c)
			if way == "clustered" {
				f.okay(durably(f.ctx, f.admin, doc("create", "accounts", "clusteredIndex", doc("key", idOnly, "unique", true))))
			}
			f.okay(durably(f.ctx, f.admin, doc("create", "warm")))
			into := f.side.collectionOf(f.table)
			f.copying()
			rows := make([]loadedRow, b.N)
			for id := range rows {
				rows[id].document, _ = into.appendDocument(nil, benchRow(id, rand.N(9), 250))
			}
			run := cmp.Or(map[string]int{"txn-250": 250, "txn-8000": 8000}[way], 1000)
			f.measure(b, func() {
				f.share(b.N, run, func(_, from, to int) error {
					if way == "plain" {
						return into.insert(f.ctx, rows[from:to])
					}
					_, err := f.side.withTicket(f.ctx, ticketed{
						admit: func(*view) error { return nil },
						work:  func(ctx context.Context, _ int) error { return into.insert(ctx, rows[from:to]) },
					})
					return err
				})
			})
			start := time.Now()
			f.okay(into.entries(f.ctx, []record.Key{f.key(1), f.key(int64(b.N - 2))}))
			b.ReportMetric(time.Since(start).Seconds()*1000, "two-key-lookup-ms")
		})
	}
}

// BenchmarkStreamAlternatives compares change stream pipelines over one backlog.
func BenchmarkStreamAlternatives(b *testing.B) {
	const events = 100_000
	f := newFixture(b, mongotest.New(b, mongotest.Options{CacheGiB: 3}))
	f.benchChanges(events)
	f.moveFence(side.Sealed, side.Live)
	for _, kind := range []string{"replace", "inc"} {
		start := f.head()
		f.share(events, 1000, func(_, from, to int) error { return f.benchWrite(f.ctx, kind, from, to) })
		end, whole := f.head(), f.side.logPipeline(false)
		part := doc("$match", doc("$expr", doc("$eq", bson.A{doc("$bitAnd", bson.A{doc("$toHashedIndexKey", "$documentKey._id"), 3}), 0})))
		for name, pipeline := range map[string]bson.A{
			"bare": {}, "match": whole[:2], "whole": whole,
			"quarter": append(bson.A{part}, whole...),
		} {
			b.Run(kind+"-"+name, func(b *testing.B) {
				f.measure(b, func() { f.drain(pipeline, start, end, b.N > 1) })
			})
		}
	}
}

func (f *fixture) drain(pipeline bson.A, start, end side.Position, really bool) {
	var stream *mongo.ChangeStream
	stream, err := f.admin.Watch(f.ctx, pipeline, options.ChangeStream().SetStartAtOperationTime(new(timestampOf(start.Commit+1))).
		SetFullDocument(options.WhenAvailable).SetMaxAwaitTime(logWait).SetBatchSize(logBatchEvents))
	f.ok(err)
	defer stream.Close(f.ctx)
	for at := start.Commit; really && at <= end.Commit; {
		stream.TryNext(f.ctx)
		f.ok(stream.Err())
		at, _ = tokenCommit(stream.ResumeToken())
	}
}
