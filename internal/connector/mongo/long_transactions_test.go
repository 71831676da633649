package mongo

import (
	"context"
	"sync"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestLongTransactions(t *testing.T) {
	runAlone(t, map[string]func(*fixture){"HoldUpNobodyBehindAChange": changeGivesWayToALateTransaction})
}

func changeGivesWayToALateTransaction(f *fixture) {
	db := f.live().entrances()[0]
	report, altered := f.begin(db), make(chan error, 1)
	// The report begins once Tidemark has found the collection quiet.
	read := sync.OnceValues(func() (int64, error) { return db.Collection("accounts").CountDocuments(report, store.Doc()) })
	go func() {
		altered <- f.side.Modify(f.ctx, []string{"accounts"}, func(ctx context.Context, name string) (err error) {
			if _, err = read(); err == nil {
				_, err = store.Durably(ctx, f.side.DB, store.Doc("collMod", name, "validator", store.Doc("_id", store.Doc("$gt", 0))))
			}
			return err
		})
	}()
	f.awaitOperation(store.Doc("waitingForLock", true, "ns", f.side.Namespaces()))
	for id := range int64(3) {
		ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
		_, err := db.Collection("accounts").InsertOne(ctx, accountDocument(id+1))
		cancel()
		f.ok(err)
	}
	f.ok(mongo.SessionFromContext(report).CommitTransaction(f.ctx))
	f.ok(<-altered)
	_, err := db.Collection("accounts").InsertOne(f.ctx, accountDocument(-1))
	f.require(store.HasCode(err, codeValidationFailed), "after the change, an insert that breaks it gave %v", err)
}

func TestOpeningUnderTheGatewayAsFenceWaitsForNoTransactionAndEndsNone(t *testing.T) {
	t.Parallel()
	f := withAudit(newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})))
	f.run(f.cluster.Admin.Database("admin"), "revokePrivilegesFromRole", "tidemark_"+f.database.Name,
		"privileges", bson.A{store.Doc("resource", store.Doc("cluster", true), "actions", bson.A{"killAnySession"})})
	db := f.underTheGateway().live().entrances()[0]
	commitElsewhere := f.inserted(db, "audit", 1)
	f.moveFence(side.Frozen)
	f.okay(db.Collection("accounts").CountDocuments(f.begin(db), store.Doc()))
	ctx, cancel := context.WithTimeout(f.ctx, 25*time.Second)
	defer cancel()
	f.okay(f.side.MoveFence(ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Live}))
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.ok(commitElsewhere())
}
