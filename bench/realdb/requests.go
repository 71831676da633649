package main

import (
	"context"
	"math/rand/v2"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	// These are how many single reads can be under way at once, and how many single updates.
	// A read through a router takes several times as long, and too few requesters would time their own queue.
	rowRequesters, documentRequesters = 16, 64
	// readsPerUpdate is how many single reads there are for each single update.
	readsPerUpdate = 5
)

// requestStore also serves requests of one row, which stand for what production feels.
type requestStore interface {
	store
	readOne(ctx context.Context, table string, key int64) error
	bumpOne(ctx context.Context, table string, key int64) error
}

// delays counts each request twice: for its phase, and for the next line that --every prints.
type delays struct{ phase, recent latency.Histogram }

func (d *delays) record(took time.Duration) {
	d.phase.Record(took)
	d.recent.Record(took)
}

// startRequests adds single reads and updates to a load, and times those that succeed. They leave the hot keys alone,
// whose wait is for the load's own locks.
func (t *trial) startRequests(ctx context.Context, l *load, s requestStore, requesters int, reads, updates *delays) {
	updateRows, _ := t.data.divide(0)
	start := func(period time.Duration, of *delays, request func(context.Context, string, int64) error) {
		l.running.Go(func() {
			for due := time.Now().Add(rand.N(period)); ; due = due.Add(period) {
				late := time.Since(due)
				if retry.Sleep(l.pacing, -late) != nil || l.pacing.Err() != nil {
					return
				}
				// A request counts the time that it waited behind another, but not a timer's delay.
				sent := time.Now()
				table, key := t.place(hotKeys + rand.N(updateRows-hotKeys))
				if request(ctx, table, key) == nil {
					of.record(time.Since(sent) + max(late, 0))
				}
				due = due.Add(max(late-mostDebt, 0))
			}
		})
	}
	period := time.Second * time.Duration(requesters) / time.Duration(t.readsPerSecond)
	for range requesters {
		start(period, reads, s.readOne)
		start(period*readsPerUpdate, updates, s.bumpOne)
	}
}

func (s spreadRows) readOne(ctx context.Context, table string, key int64) error {
	_, err := s.requests.Exec(ctx, "SELECT * FROM "+table+" WHERE id = $1", key)
	return err
}

func (s spreadRows) bumpOne(ctx context.Context, table string, key int64) error {
	_, err := s.requests.Exec(ctx, bumpStatement(table), key)
	return err
}

func bumpStatement(table string) string {
	return "UPDATE " + table + " SET balance = balance + 1 WHERE id = $1"
}

func (s spreadDocuments) readOne(ctx context.Context, table string, key int64) error {
	return s.app.Database().Collection(table).FindOne(ctx, bson.D{{Key: "_id", Value: key}}).Err()
}

func (s spreadDocuments) bumpOne(ctx context.Context, table string, key int64) error {
	_, err := s.app.Database().Collection(table).UpdateByID(ctx, key, increment(1))
	return err
}
