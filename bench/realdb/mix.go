package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/latency"
)

// These are shares of a mixed peak's writes. Transfers and hot keys keep theirs, and updates have the rest.
const (
	// churnShare is a third each of deletes, key changes, and the inserts that make up for the deletes.
	churnShare       = 0.15
	outboxShare      = 0.05
	gatewayShare     = 0.02
	directShare      = 0.005
	mixedInsertShare = insertShare - churnShare/3
	mixedUpdateShare = 1 - churnShare - outboxShare - gatewayShare - directShare - mixedInsertShare - transferShare
	// hotTableShare is the part of the other keys' updates that goes to a table once it has turned hot. That is about a fifth of all writes.
	hotTableShare = 0.5
	// leastMixedTables leaves the outbox and the two quiet tables some others.
	leastMixedTables = 5
)

// mixedOf adds to a peak what its plain form lacks: deletes, key changes, an outbox, a table that turns hot, and the clients.
func mixedOf(plain figure) figure {
	plain.data.mixed = true
	plain.runs = func(r *rig) []run { return r.eachTidemark(withStores(throughTheMixedPeak)) }
	return plain
}

func throughTheMixedPeak(ctx context.Context, t *trial, m *tidemark, source rowStore, target documentStore) error {
	if t.data.tables < leastMixedTables {
		return fmt.Errorf("a mixed peak needs %d tables", leastMixedTables)
	}
	return throughThePeak(ctx, t, m, source, target)
}

// quietTables take no write until one turns hot during the copy, and the other just after the cutover. They are the last two that are usually large.
func (d dataset) quietTables() [2]int {
	last := min(d.outbox()-1, largeTables-1)
	return [2]int{last, last - 1}
}

func (d dataset) outbox() int { return d.tables - 1 }

// mix is the writers that only a mixed peak has.
type mix struct {
	*trial
	// pool plans each statement afresh, since thousands of plans in each session would slow every change to the catalog.
	pool    *pgxpool.Pool
	churn   [writers]slider
	outbox  [writers]slider
	clients clients
	kinds   map[string]*kind
}

// kind counts one kind of write during a phase.
type kind struct {
	writes, failed atomic.Int64
	delays         latency.Histogram
	lastError      atomic.Pointer[error]
}

// kindResult is a kind's phase. Its delays are those of a transaction.
type kindResult struct {
	Writes int64 `json:"writes"`
	Failed int64 `json:"failed"`
	Delay  delay `json:"delay"`
}

func (t *trial) newMix(ctx context.Context, m *tidemark, gateway *client.Client, target documentStore) (*mix, error) {
	pool, err := t.unpreparedPool(ctx, 2*writers+directSenders/4)
	x := &mix{trial: t, pool: pool, kinds: map[string]*kind{"churn": {}, "outbox": {}, "gateway": {}, "client": {}}}
	x.clients.tool, x.clients.gateway, x.clients.database = m, gateway, target.app.Database()
	return x, err
}

// run starts some senders, which together make a share of the writes in transactions of one size.
func (x *mix) run(l *load, name string, share float64, senders int64, size int, write func(sender int64) error) {
	k := x.kinds[name]
	for w := range senders {
		l.start(w, senders, share*float64(x.writesPerSecond), size, func(n int) (err error) {
			for ; n > 0 && err == nil; n -= size {
				sent := time.Now()
				if err = write(w); err == nil {
					k.delays.Record(time.Since(sent))
					k.writes.Add(int64(size))
				} else {
					k.failed.Add(int64(size))
					k.lastError.Store(new(err))
				}
			}
			return err
		})
	}
}

// observe turns the first quiet table hot halfway through the copy.
func (x *mix) observe(s status) {
	if s.Copy.Fraction >= 0.5 && s.begun() && x.hotTable.Load() == 0 {
		x.turnHot(0)
	}
}

func (x *mix) turnHot(which int) {
	table := x.data.quietTables()[which]
	x.hotTable.Store(int64(table))
	fmt.Fprintln(os.Stderr, time.Now().Format(timeLayout), tableName(table), "turns hot")
}

// drain returns what each kind has done since the last call.
func (x *mix) drain() map[string]kindResult {
	results := map[string]kindResult{}
	for name, k := range x.kinds {
		results[name] = kindResult{Writes: k.writes.Swap(0), Failed: k.failed.Swap(0), Delay: *delayOf(&k.delays)}
		if err := k.lastError.Swap(nil); err != nil && !errors.Is(*err, context.Canceled) {
			fmt.Fprintf(os.Stderr, "%s: %d writes failed, the last with: %.300v\n", name, results[name].Failed, *err)
		}
	}
	return results
}
