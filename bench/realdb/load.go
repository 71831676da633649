package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
)

const (
	// These are the shares of a steady load's writes. A transfer is two writes.
	insertShare, transferShare = 0.1, 0.05
	updateShare                = 1 - insertShare - transferShare
	// A batch has updateKeys updates, which makes 125 for each of eight shards, or batchKeys other writes.
	updateKeys = 1000
	// A writer that is late sends up to so many batches at once, and gives up what is later than mostDebt.
	mostBatches = 2
	mostDebt    = time.Second
)

// load is inserts, updates and transfers at a steady rate.
type load struct {
	// written is the trial's count of acknowledged writes, and failed this load's of the others.
	written *atomic.Int64
	failed  atomic.Int64
	// pacing ends with stop. A write is never cut off, which would leave its transaction open on MongoDB for a minute.
	pacing  context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
}

func (t *trial) newLoad(ctx context.Context) *load {
	pacing, cancel := context.WithCancel(ctx)
	return &load{written: &t.written, pacing: pacing, cancel: cancel}
}

// divide gives transfers the last tenth of a table's rows to themselves, so that they meet no conflict.
func (d dataset) divide(table int) (updateRows, transferRows int64) {
	rows := d.rowsOf(table) - 2*d.windowOf(table)
	transferRows = rows / 10 / writers * writers
	return (rows - transferRows) / writers * writers, transferRows
}

// startLoad starts the writers.
func (t *trial) startLoad(ctx context.Context, s store) *load {
	l := t.newLoad(ctx)
	updateRows, transferRows := t.data.divide(0)
	inserts, updates := insertShare, updateShare
	if t.data.mixed {
		inserts, updates = mixedInsertShare, mixedUpdateShare
	}
	for w := range int64(writers) {
		start := func(share float64, size int, write func(n int) error) {
			l.start(w, writers, share*float64(t.writesPerSecond), size, write)
		}
		start(inserts, batchKeys, func(n int) error { return s.insert(ctx, t.newKeys(n)) })
		start(updates, updateKeys, func(n int) error { return s.bump(ctx, keysOf(w, n, hotShare/updates, updateRows)) })
		start(transferShare, batchKeys, func(n int) error {
			keys := keysOf(w, n, 0, transferRows)
			for i := range keys {
				keys[i] += updateRows
			}
			return s.transfer(ctx, keys)
		})
	}
	return l
}

// start starts one of some writers that share a rate, and take turns.
func (l *load) start(writer, of int64, writesPerSecond float64, size int, write func(n int) error) {
	period := time.Duration(float64(time.Second) * float64(of) * float64(size) / writesPerSecond)
	l.running.Go(func() {
		l.keepPace(l.pacing, time.Now().Add(period*time.Duration(writer)/time.Duration(of)), period, size, write)
	})
}

// keepPace writes a batch for each period.
func (l *load) keepPace(ctx context.Context, due time.Time, period time.Duration, size int, write func(n int) error) {
	for retry.Sleep(ctx, time.Until(due)) == nil && ctx.Err() == nil {
		due = due.Add(max(time.Since(due)-mostDebt, 0))
		batches := min(time.Since(due)/period+1, mostBatches)
		n := int64(batches) * int64(size)
		if err := write(int(n)); err == nil {
			l.written.Add(n)
		} else if l.failed.Add(n) == n {
			fmt.Fprintln(os.Stderr, time.Now().Format("15:04:05.0"), "the load's first failure:", err)
		}
		due = due.Add(batches * period)
	}
}

func (l *load) stop() {
	l.cancel()
	l.running.Wait()
}
