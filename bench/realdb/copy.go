package main

import (
	"context"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"go.mongodb.org/mongo-driver/v2/mongo/writeconcern"
	"golang.org/x/sync/errgroup"
)

const (
	rawConnections = 32
	rawBatchRows   = 1000
	rawBatchBytes  = 2 << 20
)

func copying(ctx context.Context, t *trial, m tool) ([]result, error) {
	elapsed := t.stopwatch(m.label(), m.usage)
	if err := m.copy(ctx); err != nil {
		return nil, err
	}
	return untilReady(ctx, m, elapsed, t.data.allRows())
}

// insertRaw makes the same documents in memory, and times their plain insertion.
func insertRaw(ctx context.Context, t *trial) ([]result, error) {
	batches, err := t.data.batches(ctx)
	if err != nil {
		return nil, err
	}
	elapsed := t.stopwatch("plain inserts", nil)
	group, inserting := errgroup.WithContext(ctx)
	group.SetLimit(rawConnections)
	for n := range t.data.tables {
		collection := t.documents.Collection(tableName(n), options.Collection().SetWriteConcern(writeconcern.Majority()))
		for _, batch := range batches {
			group.Go(func() error {
				_, err := collection.InsertMany(inserting, batch, options.InsertMany().SetOrdered(false))
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return []result{elapsed(t.data.allRows())}, t.check(ctx)
}

// batches returns one table's documents, with neighbours far apart, so that
// the connections write to different pages.
func (d dataset) batches(ctx context.Context) ([][]any, error) {
	size := int64(min(rawBatchRows, max(rawBatchBytes/d.rowBytes, 1)))
	count := (d.rows + size - 1) / size
	stride := (count + rawConnections - 1) / rawConnections
	var starts []int64
	for offset := range stride {
		for n := offset; n < count; n += stride {
			starts = append(starts, n*size)
		}
	}
	batches := make([][]any, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(rawConnections)
	for n, start := range starts {
		group.Go(func() error {
			for i := start; i < min(start+size, d.rows); i++ {
				document, err := bson.Marshal(d.row(i))
				if err != nil {
					return err
				}
				batches[n] = append(batches[n], bson.Raw(document))
			}
			return ctx.Err()
		})
	}
	return batches, group.Wait()
}
