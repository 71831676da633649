package mongo

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestGatherGivesEachTableItsOwnRows(t *testing.T) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		large := accounts()
		large.Name = "large"
		f := newFixture(t, c, append(accountsAndRates(), large)...).copying().copied()
		var requests []side.LookupRequest
		var want []record.Row
		for n, keys := range []int64{9, 7, 300} { // The last has too many to share a query.
			f.table = f.config.Tables[n]
			request := side.LookupRequest{Table: f.table, Sample: true, Own: true}
			var puts []side.Change
			for id := range keys {
				put := f.put(account(id, int64(n), f.table.Name))
				if request.Keys = append(request.Keys, put.Key); id%3 == int64(n) {
					want = append(want, nil)
				} else {
					want, puts = append(want, put.Row), append(puts, put)
				}
			}
			f.replay(puts...)
			requests = append(requests, request)
		}
		for _, glance := range []bool{false, true} {
			for i := range requests {
				requests[i].Glance = glance
			}
			entries, _, err := f.side.Gather(f.ctx, requests)
			f.ok(err)
			f.require(len(entries) == len(want), "got %d entries for %d keys", len(entries), len(want))
			for i, entry := range entries {
				f.require(bytes.Equal(entry.Row, want[i]) && entry.Problem == "", "entry %d is %+v, want %q", i, entry, want[i])
			}
		}
	})
}

func TestManyLookupsShareTheClocksReadingsAndSeeEveryEarlierCommit(t *testing.T) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		const rounds = 10
		f := newFixture(t, c, accounts()).copying().copied()
		var readings atomic.Int64
		read := f.side.Clock.Read
		f.side.Clock.Read = func(ctx context.Context) (uint64, error) { readings.Add(1); return read(ctx) }
		for balance, sample := range []bool{true, false, true} {
			var requests []side.LookupRequest
			var puts []side.Change
			for id := range int64(rounds * side.LookupsInFlight) {
				puts = append(puts, f.put(account(id, int64(balance), "owner")))
				requests = append(requests, side.LookupRequest{Table: f.table, Keys: []record.Key{puts[id].Key}, Sample: sample})
			}
			f.replay(puts...)
			written, err := f.side.Head(f.ctx, 0)
			f.ok(err)
			before := readings.Load()
			entries, high, err := f.side.Gather(f.ctx, requests)
			f.ok(err)
			f.require(readings.Load()-before < rounds, "the clock was read %d times", readings.Load()-before)
			f.require(sample || !high[0].Before(written), "the watermark %v is before %v", high, written)
			for i, put := range puts {
				f.require(bytes.Equal(entries[i].Row, put.Row), "entry %d is %+v, want %q", i, entries[i], put.Row)
			}
		}
	})
}
