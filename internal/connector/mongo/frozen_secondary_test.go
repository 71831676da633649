package mongo

import (
	"context"
	"errors"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestAbandonedTransactionEndsBesideAFrozenSecondary(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, Members: 3, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	wake := f.abandon(func(ctx context.Context) error {
		_, err := f.side.db.Collection("accounts").InsertOne(ctx, accountDocument(1))
		return err
	})
	defer func() { _ = wake() }()
	secondary := f.secondary()
	f.ok(secondary.Pause())
	defer func() { f.ok(secondary.Resume()) }()
	// A router carries out one kill at a time, and these wait for the frozen member.
	for range 2 {
		for _, router := range f.side.routers {
			f.ok(call.Kill(f.ctx, router.Admin, doc("killAllSessions", bson.A{doc("user", mongotest.AppUser, "db", f.database.Name)})))
		}
	}
	waiting, cancel := context.WithTimeout(f.ctx, 3*abandonedAfter)
	defer cancel()
	began, verdict := time.Now(), f.side.sessions.EndAll(waiting, abandonedAfter)
	if verdict != nil && time.Since(began) > 2*abandonedAfter {
		verdict = errors.New("the transaction is still open")
	}
	knownbug.Expect(t, "beside a frozen secondary a frozen gateway keeps its locks", "still open", verdict)
	// The same kills are no obstacle to a rollback.
	f.moveFence(side.Frozen)
}
