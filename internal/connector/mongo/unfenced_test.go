package mongo

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const (
	acknowledged         = "the write was acknowledged"
	codeValidationFailed = 121
)

var errAcknowledged = errors.New(acknowledged)

// refusesWrite is the verdict on a write that must be refused.
func (f *fixture) refusesWrite(db *mongo.Database) error {
	if _, err := db.Collection("accounts").InsertOne(f.ctx, accountDocument(7)); err != nil {
		return ignoring(err, codeUnauthorized)
	}
	return errAcknowledged
}

// refusesDelete is the verdict on a delete of the first account.
func (f *fixture) refusesDelete(db *mongo.Database) error {
	result, err := db.Collection("accounts").DeleteOne(f.ctx, doc("_id", 1))
	if err == nil && result.DeletedCount == 1 {
		return errAcknowledged
	}
	return ignoring(err, codeUnauthorized)
}

func (f *fixture) rolledBack() *fixture {
	f.Helper()
	f.moveFence(side.Frozen, side.Closed, side.Standby)
	return f
}

func TestWritersWhomRolesDoNotStop(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	t.Run("NewUserWhoDeletes", func(t *testing.T) {
		f := newFixture(t, c).live().rolledBack()
		f.ok(f.apply(f.put(account(1, 0, "x"))))
		verdict := f.refusesDelete(f.addUser(f.database.Name, "newcomer", "readWrite")[0])
		knownbug.Expect(t, "whom MongoDB's roles miss can delete on a closed side", acknowledged, verdict)
	})
	t.Run("NewUserBeforeTheFirstCutover", func(t *testing.T) {
		f := newFixture(t, c).copying().copied()
		knownbug.Expect(t, "a new MongoDB user writes to a side that has never been live", acknowledged, f.refusesWrite(f.addUser(f.database.Name, "newcomer", "readWrite")[0]))
	})
	t.Run("UserWhoseRoleWasRevoked", func(t *testing.T) {
		f := newFixture(t, c).copying().copied()
		f.run(f.admin, "revokeRolesFromUser", mongotest.AppUser, "roles", bson.A{"readWrite"})
		f.keep()
		f.moveFence(side.Sealed, side.Live)
		knownbug.Expect(t, "revoking a MongoDB user's own role does nothing while the side is closed", acknowledged, f.refusesWrite(f.entrances()[0]))
	})
}

func TestUserMadeWithinThePauseCannotWriteBehindRouters(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})).live()
	f.ok(f.watchedFreeze(func() {})())
	verdict := f.refusesWrite(f.addUser(f.database.Name, "newcomer", "readWrite")[0])
	knownbug.Expect(t, "a new user writes to a sharded MongoDB after a rollback's last look", acknowledged, verdict)
}

func TestUserOfOneShardCannotWriteToAClosedSide(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f, shard := newFixture(t, c).live(), c.Sets[0].Members[0]
	f.okay(shard.Run(f.ctx, doc("createUser", "local", "pwd", "local", "roles", bson.A{f.readWrite(), "directShardOperations"})))
	db := f.connect("mongodb://local:local@" + shard.Addr + "/?directConnection=true")
	report := f.watchedFreeze(func() {})
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.wantText(report(), "was written after the freeze")
	f.moveFence(side.Live)

	f.rolledBack().awaitShut()
	f.wantShutTo(db)
	knownbug.Expect(t, "a user who is defined on a shard can delete on a closed side", acknowledged, f.refusesDelete(db))
}

func TestRouterThatCannotReadRightsKeepsAClosedSideClosed(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	idle := f.entrances()[0]
	f.okay(idle.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.rolledBack()
	f.ok(c.HoldCaches(f.ctx))
	f.ok(f.side.routers.Refresh(f.ctx)) // The routers forget the application's rights, as they do by themselves.
	c.Config.Members[0].Kill()
	_, verdict := idle.Collection("accounts").DeleteOne(f.ctx, doc("_id", 1))
	// A write error comes after the check of rights. The router would have made that write had it found the shard.
	if _, tried := errors.AsType[mongo.WriteException](verdict); tried || verdict == nil {
		verdict = errors.New("the router let the write through")
	}
	knownbug.Expect(t, "without config servers an idle connection deletes on a closed side", "let the write through", ignoring(verdict, codeUnauthorized))
}

func TestSecondaryThatIsBehindRefusesReadsOfAClosedSide(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	f := newFixture(t, c).live()
	behind := f.secondary()
	client, err := mongo.Connect(options.Client().ApplyURI(f.database.URLThrough(mongotest.AppUser, behind)).SetDirect(true))
	f.ok(err)
	defer func() { _ = client.Disconnect(f.ctx) }()
	read := func() error {
		_, err := client.Database(f.database.Name).Collection("accounts").CountDocuments(f.ctx, doc())
		return err
	}
	f.ok(persist(f.ctx, read))
	f.okay(behind.Run(f.ctx, doc("configureFailPoint", "stopReplProducer", "mode", "alwaysOn")))
	// The third member may have to find another to follow first.
	f.ok(persist(f.ctx, func() error { _, err := f.side.note(f.ctx); return err }))
	f.rolledBack()
	verdict := errors.New("the read was served")
	if err := read(); err != nil {
		verdict = ignoring(err, codeUnauthorized)
	}
	knownbug.Expect(t, "a secondary that is behind serves a closed side", "was served", verdict)
}
