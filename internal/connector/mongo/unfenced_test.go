package mongo

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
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
		return store.Ignoring(err, store.CodeUnauthorized)
	}
	return errAcknowledged
}

// refusesDelete is the verdict on a delete of the first account.
func (f *fixture) refusesDelete(db *mongo.Database) error {
	result, err := db.Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", 1))
	if err == nil && result.DeletedCount == 1 {
		return errAcknowledged
	}
	return store.Ignoring(err, store.CodeUnauthorized)
}

func (f *fixture) rolledBack() *fixture {
	f.Helper()
	f.moveFence(side.Frozen, side.Closed, side.Standby)
	return f
}

func TestRevokeOfAUsersOwnRoleHoldsOnAClosedSide(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).copying().copied()
	f.run(f.admin, "revokeRolesFromUser", mongotest.AppUser, "roles", bson.A{"readWrite"})
	f.keep()
	f.moveFence(side.Sealed, side.Live)
	knownbug.Expect(t, "revoking a MongoDB user's own role does nothing while the side is closed", acknowledged, f.refusesWrite(f.entrances()[0]))
}

// laterWave has an earlier wave's collection, which is live, so the write block cannot be used.
func laterWave(t *testing.T, o mongotest.Options) *fixture {
	f := soleFixture(t, o)
	f.config.MovedUsers = map[string][]string{"audit": f.config.AppUsers}
	f.side = withAudit(f).open()
	return f
}

func TestNewUserCannotDeleteInALaterWave(t *testing.T) {
	t.Parallel()
	f := laterWave(t, mongotest.Options{}).live().rolledBack()
	f.ok(f.apply(f.put(account(1, 0, "x"))))
	verdict := f.refusesDelete(f.addUser(f.database.Name, "newcomer", "readWrite")[0])
	knownbug.Expect(t, "in a later wave, whom MongoDB's roles miss can delete on a closed side", acknowledged, verdict)
}

func TestWritersWhomRolesDoNotStopInALaterWave(t *testing.T) {
	t.Parallel()
	f := laterWave(t, mongotest.Options{Shards: 1}).copying().copied()
	knownbug.Expect(t, "a new MongoDB user writes to a later wave that has never been live", acknowledged, f.refusesWrite(f.addUser(f.database.Name, "early", "readWrite")[0]))
	f.run(f.admin, "delete", "accounts", "deletes", bson.A{store.Doc("q", store.Doc(), "limit", 0)})
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	idle := f.entrances()[0]
	f.okay(idle.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))

	f.ok(f.watchedFreeze(func() {})())
	knownbug.Expect(t, "a new user writes to a later wave after a sharded rollback's last look", acknowledged, f.refusesWrite(f.addUser(f.database.Name, "newcomer", "readWrite")[0]))

	f.moveFence(side.Closed, side.Standby)
	f.ok(f.cluster.HoldCaches(f.ctx))
	f.ok(f.side.Routers.Refresh(f.ctx)) // The routers forget the application's rights, as they do by themselves.
	f.cluster.Config.Members[0].Kill()
	_, verdict := idle.Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", 1))
	// A write error comes after the check of rights. The router would have made that write had it found the shard.
	if _, tried := errors.AsType[mongo.WriteException](verdict); tried || verdict == nil {
		verdict = errors.New("the router let the write through")
	}
	knownbug.Expect(t, "without config servers an idle connection deletes on a later wave's closed side", "let the write through", store.Ignoring(verdict, store.CodeUnauthorized))
}

func TestNewUserCannotWriteInAShardedCutoverThatIsGivenUp(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).copying().copied()
	f.ok(retry.Until(f.ctx, func() (bool, error) { f.keep(); return f.blockIsOn(), nil })) // Any index build puts the block off.
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.wantBlocked("ready for a cutover", true)
	f.moveFence(side.Sealed)
	f.ok(store.Ignoring(f.refusesWrite(f.addUser(f.database.Name, "newcomer", "readWrite")[0]), codeWritesBlocked))
	f.moveFence(side.Standby)
	f.wantBlocked("after the cutover was given up", true)
	f.moveFence(side.Sealed, side.Live)
	f.wantBlocked("live", false)
}

func TestUserOfOneShardCannotWriteToAClosedSide(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).live()
	shard := f.cluster.Sets[0].Members[0]
	f.okay(shard.Run(f.ctx, store.Doc("createUser", "local", "pwd", "local", "roles", bson.A{f.readWrite(), "directShardOperations"})))
	db := f.connect("mongodb://local:local@" + shard.Addr + "/?directConnection=true")
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.moveFence(side.Frozen)
	f.wantBlockedTo("frozen", db)
	f.moveFence(side.Closed, side.Standby)
	f.wantBlockedTo("rolled back", db)

	// Where the block cannot be used, its writes give a rollback up, and meet the shutter.
	withAudit(f).keep()
	f.awaitShut()
	f.wantShutTo(db)
	knownbug.Expect(t, "without the write block, a user who is defined on a shard can delete on a closed side", acknowledged, f.refusesDelete(db))
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	report := f.watchedFreeze(func() {})
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(2)))
	f.wantText(report(), "was written after the freeze")
}

func TestRouterThatCannotReadRightsKeepsAClosedSideClosed(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).live()
	c, idle := f.cluster, f.entrances()[0]
	f.okay(idle.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.rolledBack()
	f.ok(c.HoldCaches(f.ctx))
	f.ok(f.side.Routers.Refresh(f.ctx)) // The routers forget the application's rights, as they do by themselves.
	// The router lets this user through at once, as it does the idle connection once it has given up on the config servers.
	known := f.addUser(f.database.Name, "known", "readWrite")[0]
	f.wantBlockedTo("rolled back", known)
	c.Config.Members[0].Kill()
	_, err := known.Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", 1))
	f.require(store.HasCode(err, codeWritesBlocked), "without config servers, a delete on the closed side gave %v", err)
	_, err = idle.Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", 1)) // By then the router may have lost its way to the shard.
	f.require(err != nil, "without config servers, an idle connection deleted on the closed side")
}
