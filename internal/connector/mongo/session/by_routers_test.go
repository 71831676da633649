package session

import (
	"context"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestAnAbandonedTransactionEndsBesideADeadShard(t *testing.T) {
	t.Parallel()
	c, ok := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25, Args: []string{"--setParameter", "transactionLifetimeLimitSeconds=3600"}}), must(t)
	client, err := mongo.Connect(options.Client().ApplyURI(c.Database(t).AdminURL).SetHosts([]string{c.Routers[0].Addr}))
	ok(nil, err)
	t.Cleanup(func() { call.Disconnect(context.Background(), client) })
	for _, command := range []bson.D{
		call.Doc("enableSharding", "bank", "primaryShard", c.Sets[0].Name),
		call.Doc("shardCollection", "bank.accounts", "key", call.Doc("_id", 1)),
		call.Doc("moveRange", "bank.accounts", "min", call.Doc("_id", 0), "toShard", c.Sets[1].Name),
	} {
		ok(nil, client.Database("admin").RunCommand(t.Context(), command).Err())
	}
	accounts := client.Database("bank").Collection("accounts")
	add := func(ctx context.Context) error {
		_, err := accounts.UpdateByID(ctx, -1, bson.M{"$inc": bson.M{"n": 1}}, options.UpdateOne().SetUpsert(true))
		return err
	}
	ok(nil, add(t.Context()))

	holds, wake, outcome := make(chan error), make(chan struct{}), make(chan error, 1)
	go func() {
		_, err := NewPool(accounts, true).Transact(t.Context(), ForMigration, func(ctx context.Context) error {
			holds <- add(ctx)
			<-wake
			return nil
		})
		outcome <- err
	}()
	ok(nil, <-holds)
	c.Sets[1].Members[0].Kill()

	successor, began := NewPool(accounts, true), time.Now()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	ok(nil, retry.Until(ctx, func() (bool, error) {
		successor.EvictAside(ctx)
		_, err := successor.Transact(ctx, ForMigration, add)
		return err == nil, err
	}))
	t.Logf("the document was free after %v", time.Since(began))
	close(wake)
	var account struct{ N int }
	failure := <-outcome
	if ok(nil, accounts.FindOne(ctx, bson.M{"_id": -1}).Decode(&account)); failure == nil || account.N != 2 {
		t.Errorf("the abandoned transaction gave %v, and the count is %d", failure, account.N)
	}
}
