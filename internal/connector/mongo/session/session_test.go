package session

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func must(t *testing.T) func(any, error) {
	return func(_ any, err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
}

// heldCommit is a cluster whose coordinator decides to commit, while the router tells the client of a timeout.
// An abort would reach only one shard.
type heldCommit struct {
	t         *testing.T
	ok        func(any, error)
	cluster   *mongotest.Cluster
	halves    []*mongo.Collection
	impatient *mongo.Client
}

func holdCommit(t *testing.T) *heldCommit {
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	ok := must(t)
	var halves []*mongo.Collection
	for i, set := range c.Sets {
		db := c.Admin.Database(fmt.Sprint("half", i))
		ok(call.Durably(t.Context(), c.Admin.Database("admin"), call.Doc("enableSharding", db.Name(), "primaryShard", set.Name)))
		ok(db.Collection("entries").InsertOne(t.Context(), bson.M{"_id": 0}))
		halves = append(halves, db.Collection("entries"))
	}
	coordinator, other := c.Sets[0].Members[0], c.Sets[1].Members[0]
	ok(coordinator.Run(t.Context(), call.Doc("configureFailPoint", "hangBeforeSendingCommit", "mode", "alwaysOn")))
	ok(other.Run(t.Context(), call.Doc("configureFailPoint", "failCommand", "mode", "alwaysOn",
		"data", bson.M{"failCommands": bson.A{"abortTransaction"}, "errorCode": 8, "failInternalCommands": true})))

	impatient, err := mongo.Connect(options.Client().ApplyURI(c.Database(t).AdminURL).SetHosts([]string{c.Routers[0].Addr}).SetTimeout(3 * time.Second))
	ok(nil, err)
	t.Cleanup(func() { _ = impatient.Disconnect(context.Background()) })
	// A router that has not heard from the shards takes a snapshot from before the databases were made.
	for _, half := range halves {
		ok(nil, impatient.Database(half.Database().Name()).Collection(half.Name()).FindOne(t.Context(), bson.M{}).Err())
	}
	return &heldCommit{t, ok, c, halves, impatient}
}

func (h *heldCommit) writeBoth(ctx context.Context) (err error) {
	for _, half := range h.halves {
		if err == nil {
			_, err = h.impatient.Database(half.Database().Name()).Collection(half.Name()).InsertOne(ctx, bson.M{"_id": 1})
		}
	}
	return err
}

func (h *heldCommit) release() {
	h.ok(h.cluster.Sets[0].Members[0].Run(h.t.Context(), call.Doc("configureFailPoint", "hangBeforeSendingCommit", "mode", "off")))
}

func (h *heldCommit) awaitHalf(i int) {
	ctx, cancel := context.WithTimeout(h.t.Context(), 30*time.Second)
	defer cancel()
	h.ok(nil, retry.Until(ctx, func() (bool, error) {
		err := h.halves[i].FindOne(ctx, bson.M{"_id": 1}).Err()
		return err == nil, err
	}))
}

func TestCommitThatTimesOutIsNeverHalfUndone(t *testing.T) {
	t.Parallel()
	h := holdCommit(t)
	_, err := NewPool(h.impatient.Database("half0").Collection("entries"), true).Transact(t.Context(), ForApplication, h.writeBoth)
	if _, unknown := errors.AsType[UnknownCommit](err); !unknown {
		t.Fatalf("the commit gave %v", err)
	}
	h.release()
	h.awaitHalf(0)
	h.awaitHalf(1)
}

func TestAFrozenShardLeavesNoLockOnAnother(t *testing.T) {
	t.Parallel()
	mongotest.CheckLocksAreFreed(t, func(everywhere *mongo.Collection, limit time.Duration, work func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		_, err := NewPool(everywhere, true).Transact(ctx, ForApplication, work)
		return err
	})
}
