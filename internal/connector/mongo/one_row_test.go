package mongo

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/serve"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func (f *fixture) prepared() (total int64) {
	for _, set := range f.cluster.Sets {
		status, err := set.Members[0].Run(f.ctx, store.Doc("serverStatus", 1))
		f.ok(err)
		total += status.Lookup("transactions", "totalPrepared").AsInt64()
	}
	return total
}

// onShard returns the id of an account on a shard.
func (f *fixture) onShard(shard int) (id int64) {
	for f.side.CollectionOf(f.table).Place.Shard(f.key(id)) != shard {
		id++
	}
	return id
}

// A prepared transaction keeps its rows locked while a primary that it was sent to is frozen, even after a failover.
func TestGatewayWritesOneRowWithoutPreparing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25})).live()
	writeEach := func(when string) {
		f.ok(f.execute(f.op(record.Put, 0, account(0, 1, ""))).Err) // This makes the locks.
		before := f.prepared()
		txns := []side.Txn{{f.op(record.Get, f.onShard(0), nil), f.op(record.Get, f.onShard(1), nil)}}
		for id := range int64(16) { // some on each shard
			txns = append(txns, side.Txn{f.op(record.Put, id, account(id, 2, when))})
			f.ok(f.execute(f.op(record.Put, id, account(id, 1, when))).Err)
		}
		for _, outcome := range f.side.Execute(f.ctx, f.attempt, txns) {
			f.ok(outcome.Err)
		}
		f.require(f.prepared() == before, "%s, writes of one row were prepared %d times", when, f.prepared()-before)
	}
	writeEach("in a migration")
	f.ok(f.side.Retire(f.ctx, true))
	f.config.Migration, f.attempt = "", 0
	f.side = f.open()
	writeEach("after it")
}

func TestGatewayPaysAcrossShardsWithoutPreparing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25})).live()
	payer, payee, before := f.onShard(0), f.onShard(1), f.prepared()
	f.ok(f.execute(f.op(record.Put, payer, account(payer, -5, "")), f.op(record.Put, payee, account(payee, 5, ""))).Err)
	var verdict error
	if count := f.prepared() - before; count > 0 {
		verdict = fmt.Errorf("its two parts were prepared %d times", count)
	}
	knownbug.Expect(t, "a transaction across shards can wait for a frozen primary", "were prepared", verdict)
}

// The transaction has seen the side live, and has yet to write on any shard when the fence moves.
func TestFenceStopsAGatewaysWriteOnEveryShard(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25})
	for shard := range c.Sets {
		f := newFixture(t, c).live()
		id, live, frozen := f.onShard(shard), f.attempt, false
		f.okay(f.side.Note(f.ctx))
		_, err := f.side.WithTicket(f.ctx, store.Ticketed{
			Purpose: store.ForApplication, Scope: store.Scope{Lists: true}, Shard: &shard,
			Admit: func(v *store.View) error {
				if !frozen {
					f.moveFence(side.Frozen)
					frozen = true
				}
				return serve.Serves(&v.State, side.Txn{f.op(record.Put, id, nil)}, live)
			},
			Work: func(ctx context.Context) error {
				_, err := f.side.DB.Collection("accounts").InsertOne(ctx, accountDocument(id))
				return err
			},
		})
		_, fenced := errors.AsType[*side.FencedError](err)
		f.require(fenced, "on shard %d, a write that began before the freeze gave %v", shard, err)
		f.wantRows()
	}
}
