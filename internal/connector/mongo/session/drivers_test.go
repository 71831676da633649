package session

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/event"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// These run nothing of Tidemark's. They show what MongoDB and its driver do by themselves.

func TestPlainDriversCommitThatTimesOutIsNeverHalfUndone(t *testing.T) {
	t.Parallel()
	h := holdCommit(t)
	s, err := h.impatient.StartSession()
	h.ok(nil, err)
	h.ok(nil, s.StartTransaction())
	h.ok(nil, h.writeBoth(mongo.NewSessionContext(t.Context(), s)))
	if err := s.CommitTransaction(t.Context()); err == nil {
		t.Fatal("the commit did not time out")
	}
	s.EndSession(t.Context())
	h.release()
	h.awaitHalf(1)
	var verdict error
	// A read in a transaction waits for a part that is still prepared.
	h.ok(nil, h.cluster.Admin.UseSession(t.Context(), func(ctx context.Context) error {
		_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
			return nil, h.halves[0].FindOne(ctx, bson.M{"_id": 1}).Err()
		})
		if errors.Is(err, mongo.ErrNoDocuments) {
			verdict, err = errors.New("one shard has its half, and the other has not"), nil
		}
		return err
	}))
	knownbug.Expect(t, "a driver's abort after a timed-out commit halves a transaction", "the other has not", verdict)
}

func TestPlainDriverIsNotRefusedAWriteThatWasApplied(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	d, ok := c.Database(t), must(t)
	db := c.Admin.Database(d.Name)
	// The first try is applied and gets an error that asks for another. The user loses its role in between.
	revoke := sync.OnceFunc(func() {
		ok(call.Durably(t.Context(), db, call.Doc("revokeRolesFromUser", mongotest.AppUser, "roles", bson.A{"readWrite"})))
	})
	ok(c.Sets[0].Members[0].Run(t.Context(), call.Doc("configureFailPoint", "failCommand", "mode", call.Doc("times", 1), "data", bson.M{
		"failCommands": bson.A{"insert"}, "appName": "payer", "errorLabels": bson.A{"RetryableWriteError"}, "writeConcernError": bson.M{"code": 189, "errmsg": "stepped down"},
	})))
	app, err := mongo.Connect(options.Client().ApplyURI(d.AppURL).SetAppName("payer").SetTimeout(time.Minute).SetMonitor(&event.CommandMonitor{
		Succeeded: func(context.Context, *event.CommandSucceededEvent) { revoke() },
		Failed:    func(context.Context, *event.CommandFailedEvent) { revoke() },
	}))
	ok(nil, err)
	defer func() { _ = app.Disconnect(context.Background()) }()
	_, answer := app.Database(d.Name).Collection("entries").InsertOne(t.Context(), bson.M{"_id": 1})
	ok(nil, db.Collection("entries").FindOne(t.Context(), bson.M{"_id": 1}).Err())
	const codeUnauthorized = 13
	var verdict error
	if call.HasCode(answer, codeUnauthorized) {
		verdict = fmt.Errorf("the write is stored, and its answer was %w", answer)
	}
	knownbug.Expect(t, "a driver's own retry is refused for a write that was applied", "Unauthorized", verdict)
}
