package mongo

import (
	"context"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestAbandonedTransactionEndsBesideAFrozenSecondary(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, Members: 3, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	wake := f.abandon(func(ctx context.Context) error {
		_, err := f.side.DB.Collection("accounts").InsertOne(ctx, accountDocument(1))
		return err
	})
	secondary := f.secondary()
	f.ok(secondary.Pause())
	defer func() { f.ok(secondary.Resume()) }()
	// A router carries out one kill at a time, and these wait for the frozen member.
	for range 2 {
		for _, router := range f.side.Routers {
			f.ok(call.Kill(f.ctx, router.Admin, store.Doc("killAllSessions", bson.A{store.Doc("user", mongotest.AppUser, "db", f.database.Name)})))
		}
	}
	// The router puts a kill off for 20 s or more.
	waiting, cancel := context.WithTimeout(f.ctx, 6*store.AbandonedAfter)
	defer cancel()
	f.ok(f.side.Sessions.EndAll(waiting, store.AbandonedAfter))
	f.require(wake() != nil, "the abandoned transaction committed")
	// The driver hands the same session out again.
	var err error
	for range 3 {
		_, err = f.side.Sessions.Transact(f.ctx, store.ForMigration, func(ctx context.Context) error {
			_, err := f.side.DB.Collection("accounts").CountDocuments(ctx, store.Doc())
			return err
		})
		f.require(err == nil || session.Aborted(err), "the owner's next transaction gave %v, want a transient error", err)
	}
	f.ok(err)
	f.wantRows()
	// The same kills are no obstacle to a rollback.
	f.moveFence(side.Frozen)
}
