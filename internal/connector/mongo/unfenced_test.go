package mongo

import (
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/retry"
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
	f.wantRisks("before a later wave's start", "shared_database")
	return f
}

// wantOnlyIfAccepted checks that shared_database is asked for, and that a verdict shows the harm which it names.
func (f *fixture) wantOnlyIfAccepted(harm string, verdict error) {
	f.Helper()
	f.wantRisks("where "+harm, "shared_database")
	f.wantText(verdict, harm)
}

func TestNewUserDeletesInALaterWaveOnlyIfThatIsAccepted(t *testing.T) {
	t.Parallel()
	f := laterWave(t, mongotest.Options{}).live().rolledBack()
	f.ok(f.apply(f.put(account(1, 0, "x"))))
	verdict := f.refusesDelete(f.addUser(f.database.Name, "newcomer", "readWrite")[0])
	f.wantOnlyIfAccepted(acknowledged, verdict)
}

// No risk may hold up a rollback, so nobody is asked.
func TestWriteBlockIsGivenUpOnlyOnceThatIsAccepted(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{}).accepting().copying().copied()
	withAudit(f).keep()
	f.ok(f.refusesDelete(f.addUser(f.database.Name, "early", "readWrite")[0]))
	f.require(f.blockIsOn(), "the block was lifted unasked")
	f.moveFence(side.Sealed, side.Live)
	f.wantText(f.side.ReadyToFreeze(f.ctx), "tidemark waive shared_database")

	f.ok(f.accepting("shared_database").side.ReadyToFreeze(f.ctx))
	f.ok(f.rolledBack().apply(f.put(account(1, 0, "x"))))
	f.wantOnlyIfAccepted(acknowledged, f.refusesDelete(f.addUser(f.database.Name, "newcomer", "readWrite")[0]))
}

// accepting opens the side anew, as a waiver does.
func (f *fixture) accepting(risks ...string) *fixture {
	f.config.AcceptLost = risks
	f.side = f.open()
	return f
}

func TestLaterWaveMustAcceptTheWritersWhomRolesDoNotStop(t *testing.T) {
	t.Parallel()
	f := laterWave(t, mongotest.Options{Shards: 1}).copying().copied()
	f.wantOnlyIfAccepted(acknowledged, f.refusesWrite(f.addUser(f.database.Name, "early", "readWrite")[0]))
	f.run(f.admin, "delete", "accounts", "deletes", bson.A{doc("q", doc(), "limit", 0)})
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	idle := f.entrances()[0]
	f.okay(idle.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))

	f.ok(f.watchedFreeze(func() {})())
	f.wantOnlyIfAccepted(acknowledged, f.refusesWrite(f.addUser(f.database.Name, "newcomer", "readWrite")[0]))

	f.moveFence(side.Closed, side.Standby)
	f.ok(f.cluster.HoldCaches(f.ctx))
	f.ok(f.side.routers.Refresh(f.ctx)) // The routers forget the application's rights, as they do by themselves.
	f.cluster.Config.Members[0].Kill()
	_, verdict := idle.Collection("accounts").DeleteOne(f.ctx, doc("_id", 1))
	// A write error comes after the check of rights. The router would have made that write had it found the shard.
	if _, tried := errors.AsType[mongo.WriteException](verdict); tried || verdict == nil {
		verdict = errors.New("the router let the write through")
	}
	f.wantText(verdict, "let the write through")
}

func TestNewUserCannotWriteInAShardedCutoverThatIsGivenUp(t *testing.T) {
	t.Parallel()
	blockOutlastsTheSeal(soleFixture(t, mongotest.Options{Shards: 1}))
}

func TestNobodyWritesInACutoverThatIsGivenUpUnderTheGatewayAsFence(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{})
	f.config.GatewayFence = true
	f.side = f.open()
	blockOutlastsTheSeal(f)
}

func blockOutlastsTheSeal(f *fixture) {
	f.ok(f.copying().copied().side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed)
	f.wantBlocked("sealed", true)
	f.moveFence(side.Standby)
	f.wantBlocked("after the cutover was given up", true)
	f.moveFence(side.Sealed)
	f.ok(f.side.OpenSealed(f.ctx, 0, f.attempt))
	f.wantBlocked("live", false)
}

func TestIndexBuildPutsNoWriteBlockOff(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1, Args: []string{"--setParameter", "enableTestCommands=1"}}).live()
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, doc("configureFailPoint", "hangAfterIndexBuildFirstDrain", "mode", "alwaysOn")))
	duringABuild := func(when string, step func()) {
		built := make(chan error, 1)
		go func() {
			_, err := f.admin.Collection("accounts").Indexes().CreateOne(f.ctx, mongo.IndexModel{Keys: doc("extra", 1)})
			built <- err
		}()
		f.ok(retry.Until(f.ctx, func() (bool, error) { return f.side.Building(f.ctx, f.table) }))
		step()
		f.wantBlocked(when, true)
		f.require(<-built != nil, "%s, the build was not called off", when)
	}
	duringABuild("frozen", func() {
		f.ok(f.side.ReadyToFreeze(f.ctx))
		f.moveFence(side.Frozen)
	})
	f.moveFence(side.Closed, side.Standby)
	f.setBlockByHand(false) // as a late opening does
	duringABuild("standing by", func() { f.keep() })
}

func TestUserOfOneShardCannotWriteToAClosedSide(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).live()
	shard := f.cluster.Sets[0].Members[0]
	f.okay(shard.Run(f.ctx, doc("createUser", "local", "pwd", "local", "roles", bson.A{f.readWrite(), "directShardOperations"})))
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
	f.wantOnlyIfAccepted(acknowledged, f.refusesDelete(db))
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
	f.ok(f.side.routers.Refresh(f.ctx)) // The routers forget the application's rights, as they do by themselves.
	// The router lets this user through at once, as it does the idle connection once it has given up on the config servers.
	known := f.addUser(f.database.Name, "known", "readWrite")[0]
	f.wantBlockedTo("rolled back", known)
	c.Config.Members[0].Kill()
	_, err := known.Collection("accounts").DeleteOne(f.ctx, doc("_id", 1))
	f.require(hasCode(err, codeWritesBlocked), "without config servers, a delete on the closed side gave %v", err)
	_, err = idle.Collection("accounts").DeleteOne(f.ctx, doc("_id", 1)) // By then the router may have lost its way to the shard.
	f.require(err != nil, "without config servers, an idle connection deleted on the closed side")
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
