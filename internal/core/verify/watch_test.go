package verify_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// heldRows has one row under every key, and answers once it is released.
type heldRows struct {
	side.Store
	row      record.Row
	released chan struct{}
	lookups  atomic.Int64
}

func (h *heldRows) Lookup(_ context.Context, request side.LookupRequest) (entries []side.Entry, _ side.Positions, _ error) {
	<-h.released
	h.lookups.Add(1)
	for _, key := range request.Keys {
		entries = append(entries, side.Entry{Key: key, Row: h.row})
	}
	return entries, nil, nil
}

type listedLog struct {
	side.Log
	batches []side.LogBatch
}

func (l *listedLog) Next(ctx context.Context) (batch side.LogBatch, _ error) {
	if len(l.batches) == 0 {
		<-ctx.Done()
		return batch, ctx.Err()
	}
	batch, l.batches = l.batches[0], l.batches[1:]
	return batch, nil
}

func TestAWatchReadsWhatASwitchLeftUnreadTableByTable(t *testing.T) {
	const tables, batches = 50, 200
	synctest.Test(t, func(t *testing.T) {
		p, log := memtest.NewPair(t, memside.Options{}, memside.Options{}), &listedLog{batches: make([]side.LogBatch, batches)}
		for n := range tables {
			table := &record.Table{Name: fmt.Sprint("t", n), Key: p.Table.Key, Columns: p.Table.Columns}
			for i := range log.batches {
				b, commit := &log.batches[i], uint64(i+1)
				b.Changes, b.Through = append(b.Changes, side.Change{Kind: side.Put, Table: table, Key: p.Key(int64(i)), Position: side.Position{Commit: commit}}), side.EndOf(commit)
			}
		}
		released, accused := make(chan struct{}), map[string]bool{}
		live, standby := &heldRows{Store: p.Live, row: p.Row(0, 1), released: released}, &heldRows{Store: p.Standby, row: p.Row(0, 2), released: released}
		w := verify.NewWatch(verify.Checker{
			Direction: plan.Direction{Live: side.Of(live), Standby: side.Of(standby)}, Bytes: new(atomic.Int64),
			Accuse: func(_ context.Context, suspects []plan.Suspect) error {
				for _, s := range suspects {
					accused[s.Table+"/"+string(s.Key)] = true
				}
				return nil
			},
		}, p.FeedConfig().State, 0, side.Position{})
		w.Edge = side.EndOf(batches)
		go func() { _ = w.Run(t.Context(), log) }()
		synctest.Wait()
		close(released)
		synctest.Wait()
		if _, proven := w.Progress(); proven != w.Edge || len(accused) != tables*batches || live.lookups.Load() > 8*tables {
			t.Errorf("%d lookups have proven up to %s, and found %d keys that differ", live.lookups.Load(), proven, len(accused))
		}
	})
}
