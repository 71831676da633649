package main

import (
	"context"
	"math/rand/v2"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/core/placement"
)

const (
	plainConnections = 32
	plainBatchRows   = 2000
	plainBatchBytes  = 2 << 20
)

// plainInserts times the insertion of the same documents, from memory and with no gate. A gate needs each batch to be a transaction.
func plainInserts(transactions bool) run {
	return func(ctx context.Context, t *trial) error {
		if err := t.insertPlainly(ctx, transactions); err != nil {
			return err
		}
		return t.check(ctx)
	}
}

// plainWrites goes on to replace random documents, in transactions, which MongoDB does fastest.
func plainWrites(ctx context.Context, t *trial) error {
	if err := t.insertPlainly(ctx, false); err != nil {
		return err
	}
	rows := rand.Perm(int(t.data.rows))[:min(t.scaled(backlogChanges), t.data.rows)]
	batches, err := t.batches(rows, func(r row) any { return bson.M{"q": bson.M{"_id": r.ID}, "u": r.bumped(), "upsert": true} })
	if err != nil {
		return err
	}
	elapsed := t.stopwatch("backlog", "plain client", nil)
	err = inTurn(ctx, batches, func(ctx context.Context, batch []bson.Raw) error {
		return inTransaction(ctx, t.mongo, func(ctx context.Context) error {
			return t.command(ctx, t.documents, "update", tableName(0), "updates", batch, "ordered", false)
		})
	})
	if err == nil {
		t.report(elapsed(int64(len(rows))))
	}
	return err
}

func (t *trial) insertPlainly(ctx context.Context, transactions bool) error {
	if err := t.shardCollections(ctx); err != nil {
		return err
	}
	rows := make([]int, t.data.rows)
	for i := range rows {
		rows[i] = i
	}
	batches, err := t.batches(rows, func(r row) any { return r })
	label := "plain client"
	if transactions {
		label = "plain transactions"
	}
	elapsed := t.stopwatch("copy", label, nil)
	for n := 0; n < t.data.tables && err == nil; n++ {
		err = inTurn(ctx, batches, func(ctx context.Context, batch []bson.Raw) error {
			insert := []any{"insert", tableName(n), "documents", batch, "ordered", false}
			if transactions {
				return inTransaction(ctx, t.mongo, func(ctx context.Context) error { return t.command(ctx, t.documents, insert...) })
			}
			return t.command(ctx, t.documents, append(insert, "writeConcern", bson.M{"w": "majority"})...)
		})
	}
	if err == nil {
		err = t.buildIndexes(ctx)
	}
	if err == nil {
		t.report(elapsed(t.data.allRows()))
	}
	return err
}

// batches encodes an item for each row. A batch has rows of one shard, in the order of their numbers.
func (t *trial) batches(rows []int, item func(row) any) (batches [][]bson.Raw, err error) {
	shards := t.spread()
	stretches := slices.Collect(slices.Chunk(rows, shards*min(plainBatchRows, max(plainBatchBytes/t.data.rowBytes, 1))))
	batches = make([][]bson.Raw, len(stretches)*shards)
	var group errgroup.Group
	group.SetLimit(plainConnections)
	for n, stretch := range stretches {
		group.Go(func() error {
			slices.Sort(stretch)
			for _, i := range stretch {
				r := t.data.row(int64(i))
				encoded, err := bson.Marshal(item(r))
				if err != nil {
					return err
				}
				at := n*shards + partOf(r.ID, shards)
				batches[at] = append(batches[at], encoded)
			}
			return nil
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(batches, func(batch []bson.Raw) bool { return batch == nil }), err
}

// spread is the number of shards that have the tables' documents.
func (t *trial) spread() int {
	if t.data.hasUniqueIndex() {
		return 1
	}
	return max(t.shardCount, 1)
}

// partOf says which of so many shards has an id, which is an integer or a string.
func partOf(id any, shards int) int {
	typ, value, _ := bson.MarshalValue(id)
	return placement.HashOf(bson.RawValue{Type: typ, Value: value}).Part(shards)
}

func inTurn(ctx context.Context, batches [][]bson.Raw, send func(context.Context, []bson.Raw) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(plainConnections)
	for _, batch := range batches {
		group.Go(func() error { return send(ctx, batch) })
	}
	return group.Wait()
}

func inTransaction(ctx context.Context, client *mongo.Client, work func(context.Context) error) error {
	session, err := client.StartSession()
	if err != nil {
		return err
	}
	defer session.EndSession(ctx)
	_, err = session.WithTransaction(ctx, func(ctx context.Context) (any, error) { return nil, work(ctx) })
	return err
}
