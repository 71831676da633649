package mongo

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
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

// only makes a role that may use one collection.
func (f *fixture) only(collection string) string {
	f.run(f.admin, "createRole", "only_"+collection, "roles", bson.A{}, "privileges", bson.A{f.on(collection, "find", "insert", "update", "remove")})
	return "only_" + collection
}

// givePass lets a user of some database write past the block.
func (f *fixture) givePass(home, user string) {
	f.run(f.cluster.Admin.Database("admin"), "createRole", "pass_"+user, "roles", bson.A{}, "privileges", bson.A{store.Doc("resource", store.Doc("cluster", true), "actions", bson.A{access.PassAction})})
	f.run(f.cluster.Admin.Database(home), "grantRolesToUser", user, "roles", bson.A{store.Doc("role", "pass_"+user, "db", "admin")})
	f.ok(f.side.Routers.Refresh(f.ctx))
}

func (f *fixture) accepting(risks ...string) *fixture {
	f.config.Accepted = risks
	f.side = f.open()
	return f
}

// laterWave has an earlier wave's collection, which is live, and returns the database as that wave's login sees it.
func laterWave(t *testing.T, o mongotest.Options) (f *fixture, earlier *mongo.Database) {
	f = withAudit(soleFixture(t, o))
	f.run(f.admin, "updateUser", mongotest.AppUser, "roles", bson.A{f.only("accounts")})
	earlier = f.addUser(f.database.Name, "auditor", f.only("audit"))[0]
	f.givePass(f.database.Name, "auditor")
	f.config.MovedUsers = map[string][]string{"audit": {"auditor"}}
	f.side = f.open()
	f.wantRisks("in a later wave that has its own login")
	return f, earlier
}

func (f *fixture) wantAuditWritten(earlier *mongo.Database) {
	f.Helper()
	f.okay(earlier.Collection("audit").InsertOne(f.ctx, store.Doc()))
}

func TestNewUserCannotDeleteInALaterWave(t *testing.T) {
	t.Parallel()
	f, earlier := laterWave(t, mongotest.Options{})
	f.ok(f.live().side.ReadyToFreeze(f.ctx))
	f.ok(f.rolledBack().apply(f.put(account(1, 0, "x"))))
	f.wantBlockedTo("rolled back", f.addUser(f.database.Name, "newcomer", "readWrite")[0])
	f.ok(f.refusesDelete(earlier))
	f.keep() // The newcomer may write to the earlier wave, and has no pass.
	f.wantBlocked("beside a writer who has no pass", true)
	f.wantRisks("beside a writer who has no pass", "shared_database", "shared_database")
	f.wantRows(account(1, 0, "x"))
	f.wantAuditWritten(earlier)
}

// A side that is prepared beside a writer with no pass stores what v0.6.0 did in a later wave.
func TestUpgradedLaterWaveHasTheBlockAtOnce(t *testing.T) {
	t.Parallel()
	f := withAudit(soleFixture(t, mongotest.Options{})).live()
	f.pay()
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.rolledBack().keep()
	f.wantRisks("as it was upgraded", "shared_database", "shared_database")
	verdict := f.refusesDelete(f.addUser(f.database.Name, "newcomer", "readWrite")[0])
	knownbug.Expect(t, "a later wave that an earlier release began has no write block until its users get a pass", acknowledged, verdict)

	f.run(f.admin, "dropUser", "newcomer")
	f.givePass(f.database.Name, mongotest.AppUser)
	f.accepting("shared_database").keep()
	f.wantBlocked("after the changelog's step", true)
	f.wantAuditWritten(f.entrances()[0])
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	f.pay()
}

func TestHolderOfAPassCannotDeleteUnderANewRole(t *testing.T) {
	t.Parallel()
	f, earlier := laterWave(t, mongotest.Options{})
	f.ok(f.copying().copied().apply(f.put(account(1, 0, "x"))))
	f.run(f.admin, "grantRolesToUser", "auditor", "roles", bson.A{"readWrite"})
	knownbug.Expect(t, "the holder of a pass who is granted a role can write to a closed side until the leader's next look", acknowledged, f.refusesDelete(earlier))
	f.keep()
	f.ok(f.refusesWrite(earlier))
	f.wantRisks("with a pass and a right to the wave", "shared_database")
}

func TestWritersWhomRolesDoNotStopInALaterWave(t *testing.T) {
	t.Parallel()
	f, earlier := laterWave(t, mongotest.Options{Shards: 1})
	f.copying().copied().awaitBlock()
	f.wantBlocked("before the first cutover", true)
	f.wantAuditWritten(earlier)
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	idle := f.entrances()[0]
	f.okay(idle.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))

	f.ok(f.watchedFreeze(func() {})())
	f.awaitBlock()
	f.wantBlocked("after a rollback's last look", true)

	f.moveFence(side.Closed, side.Standby)
	f.wantAuditWritten(earlier)
	f.ok(f.cluster.HoldCaches(f.ctx))
	f.ok(f.side.Routers.Refresh(f.ctx)) // The routers forget the application's rights, as they do by themselves.
	// The router may by now have to ask for its shards again, and then fails before the block can refuse.
	f.require(f.deletesWithoutConfigServers(idle) != nil, "without config servers, a new user deleted on the closed side")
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

	// Where the operator does without the block, its writes give a rollback up.
	withAudit(f).accepting("shared_database").keep()
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	report := f.watchedFreeze(func() {})
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(2)))
	f.wantText(report(), "was written after the freeze")
}

func TestRouterThatCannotReadRightsKeepsAClosedSideClosed(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).live()
	idle := f.entrances()[0]
	f.okay(idle.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.rolledBack()
	f.ok(f.cluster.HoldCaches(f.ctx))
	f.ok(f.side.Routers.Refresh(f.ctx)) // The routers forget the application's rights, as they do by themselves.
	err := f.deletesWithoutConfigServers(idle)
	f.require(store.HasCode(err, codeWritesBlocked), "without config servers, a delete on the closed side gave %v", err)
}

// deletesWithoutConfigServers wants an idle connection's delete to fail, and returns what that of a user gives whom the router knows.
func (f *fixture) deletesWithoutConfigServers(idle *mongo.Database) error {
	// The router lets this user through at once, as it does the idle connection once it has given up on the config servers.
	known := f.addUser(f.database.Name, "known", "readWrite")[0]
	f.wantBlockedTo("rolled back", known)
	// A router that sees the config server die forgets its shards, and then fails before the block can refuse. A silence takes it 10 s to notice.
	config := f.cluster.Config.Members[0]
	f.ok(config.Pause())
	_, refusal := known.Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", 1))
	config.Kill()
	_, err := idle.Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", 1)) // By then the router may have lost its way to the shard.
	f.require(err != nil, "without config servers, an idle connection deleted on the closed side")
	return refusal
}
