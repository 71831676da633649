package mongo

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Every command is slow, and the lanes never rest, so some keys of each load are always held.
func TestLoadsGetTheirShareBesideLanesThatNeverRest(t *testing.T) {
	t.Parallel()
	const lanes, batchesEach, batchRows, loaders, loadRows = 8, 30, 20, 4, 6000
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25, FailPoints: true})).copying()
	worker := f.open()
	f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", "alwaysOn", "data", store.Doc(
		"failCommands", bson.A{"find", "insert", "update", "bulkWrite", "commitTransaction"}, "appName", "tidemark", "blockConnection", true, "blockTimeMS", 100))))
	var next, loaded atomic.Int64
	var replaying, loading errgroup.Group
	for lane := range lanes {
		batch := f.batch(lane)
		replaying.Go(func() (err error) {
			for batch.Copying = true; batch.To.Batches <= batchesEach && err == nil; batch.From, batch.To.Batches = batch.To, batch.To.Batches+1 {
				batch.Changes = nil
				for _, i := range rand.Perm(loaders * loadRows / lanes)[:batchRows] {
					batch.Changes = append(batch.Changes, f.put(account(next.Load()-int64(i*lanes+lane), 1, "")))
				}
				err = f.side.Apply(f.ctx, batch)
			}
			return err
		})
	}
	ctx, stop := context.WithCancel(f.ctx)
	for range loaders {
		loading.Go(func() (err error) {
			for err == nil {
				rows, end := make([]record.Row, loadRows), next.Add(loadRows)
				for i := range rows {
					rows[i] = account(end-int64(i), 0, "")
				}
				if _, err = worker.Load(ctx, f.loadOf(rows...)); err == nil {
					loaded.Add(loadRows)
				}
			}
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
	}
	err := replaying.Wait()
	stop()
	f.ok(loading.Wait())
	f.ok(err)
	t.Logf("%d rows were loaded", loaded.Load())
	f.require(loaded.Load() >= 2*loaders*loadRows, "only %d rows were loaded beside %d batches", loaded.Load(), lanes*batchesEach)
	stored, err := f.admin.Collection(f.table.Collection).CountDocuments(f.ctx, store.Doc("_id", store.Doc("$gt", 0, "$lte", loaders*loadRows)))
	f.require(err == nil && stored == loaders*loadRows, "the first loads have stored %d rows: %v", stored, err)
}
