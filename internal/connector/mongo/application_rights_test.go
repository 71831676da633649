package mongo

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/event"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestPlainDriverIsNotRefusedAWriteThatWasApplied(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{FailPoints: true}).live()
	// The first try is applied and gets an error that asks for another. The side freezes in between.
	f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", store.Doc("times", 1), "data", store.Doc(
		"failCommands", bson.A{"insert"}, "appName", "payer", "errorLabels", bson.A{"RetryableWriteError"}, "writeConcernError", store.Doc("code", 189, "errmsg", "stepped down")))))
	freeze := sync.OnceFunc(func() { f.moveFence(side.Frozen) })
	payer, err := mongo.Connect(options.Client().ApplyURI(f.database.AppURL).SetAppName("payer").SetMonitor(&event.CommandMonitor{
		Succeeded: func(context.Context, *event.CommandSucceededEvent) { freeze() },
	}))
	f.ok(err)
	defer store.Discard(f.ctx, payer)
	_, verdict := payer.Database(f.database.Name).Collection("accounts").InsertOne(f.ctx, accountDocument(1))
	f.ok(f.admin.Collection("accounts").FindOne(f.ctx, store.Doc("_id", 1)).Err())
	knownbug.Expect(t, "the fence refuses a driver's own retry of a write that was applied", "Unauthorized", verdict)
}

// gatewayFenced has `fence: gateway`, and no write block.
func gatewayFenced(t *testing.T) *fixture {
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}))
	f.config.GatewayFence = true
	f.side = f.open()
	return f
}

func TestHolderOfAnUngatedRoleCannotReadAKeptCopy(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{}).live()
	f.pay()
	f.ok(f.rolledBack().side.Retire(f.ctx, false))
	verdict := errors.New("the copy was read")
	if err := f.entrances()[0].Collection(f.keptCopy()).FindOne(f.ctx, store.Doc()).Err(); err != nil {
		verdict = store.Ignoring(err, store.CodeUnauthorized)
	}
	knownbug.Expect(t, "a user who holds readWrite reads a copy that an abort has kept", "was read", verdict)
}

func TestApplicationCannotReadAnAbortedCopy(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{}).copying().copied()
	f.ok(f.apply(f.put(account(1, 0, "x"))))
	f.config.CopySpent = true
	for range 2 {
		f.ok(f.open().Retire(f.ctx, false))
		f.wantShelved(shape.AbortedShelf, 0)
		f.wantShelved(shape.KeptShelf, 0)
		f.wantPlaceholder("after the abort", f.entrances()...)
	}
}

func TestHolderOfAnUngatedRoleCannotDropTheFencesRecord(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{}).live()
	f.ok(store.Ignoring(f.entrances()[0].Collection("_tidemark").Drop(f.ctx), store.CodeUnauthorized))
	_, verdict := f.side.Fence(f.ctx, 0)
	if verdict != nil {
		verdict = fmt.Errorf("the record is gone: %w", verdict)
	}
	knownbug.Expect(t, "a user who holds readWrite on a live MongoDB can drop the fence's record", "is gone", verdict)
}

func TestApplicationCannotDropTheFencesRecord(t *testing.T) {
	t.Parallel()
	gatesReachNoRecord(soleFixture(t, mongotest.Options{}).gated())
}

func TestEditedAttemptKeepsNoUserOnAClosedSide(t *testing.T) {
	t.Parallel()
	f := withAudit(newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}))).live()
	f.editState("$inc", store.Doc("attempt", 100))
	f.keep()
	f.editState("$inc", store.Doc("attempt", -100))
	f.rolledBack().wantAccess("rolled back", f.entrances(), access.None)
}
