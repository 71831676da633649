package mongo

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestClosedCollectionsRefuseWhomTheRolesMiss(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"NewUser":                   shutterStopsANewUser,
		"PlainDriver":               shutterStopsAPlainDriver,
		"WhateverReadersHold":       shutterEndsAReadersTransaction,
		"ButNotReplayOrTheCopy":     replayAndCopyPassTheShutter,
		"AndStillMisspeltRows":      bypassKeepsTheSpellings,
		"AndKeepOthersValidators":   bypassSparesAnOwnValidator,
		"AlsoAfterALateCommand":     lateShuttersAreMended,
		"ButNotAfterTheEnd":         lateShutterIsRaisedAfterTheEnd,
		"ButNotAheadOfTheRoles":     keeperLeavesAFreezeItsOrder,
		"OnceTheRightIsGranted":     shuttersWaitForTheirRight,
		"OrCheckRefusesTheirGroups": checkRefusesAGroupsRole,
	})
}

// wantShut checks what an administrator's insert and update get, whom no role stops.
func (f *fixture) wantShut(when string, shut bool) {
	f.Helper()
	accounts := f.admin.Collection("accounts")
	_, inserted := accounts.InsertOne(f.ctx, accountDocument(-7))
	f.okay(accounts.DeleteOne(f.ctx, store.Doc("_id", -7)))
	f.require(shut && store.HasCode(inserted, codeValidationFailed) || !shut && inserted == nil, "%s, an insert gave %v", when, inserted)
}

// wantShutTo checks that a user whom the roles let through meets the shutter.
func (f *fixture) wantShutTo(db *mongo.Database) {
	f.Helper()
	_, err := db.Collection("accounts").InsertOne(f.ctx, accountDocument(7))
	f.require(store.HasCode(err, codeValidationFailed), "an insert into a closed side gave %v", err)
}

func shutterStopsANewUser(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	f.ok(f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err)
	if f.moveFence(side.Frozen); len(c.Routers) == 0 {
		f.wantShutTo(f.addUser(f.database.Name, "early", "readWrite")[0])
	}
	f.moveFence(side.Closed, side.Standby)
	f.awaitShut()
	for _, db := range f.addUser(f.database.Name, "newcomer", "readWrite") {
		f.wantShutTo(db)
		_, err := db.Collection("accounts").UpdateByID(f.ctx, 1, store.Doc("$inc", store.Doc("balance", 7)))
		f.wantText(err, "/v1/route")
	}
	f.wantRows(account(1, 0, "x"))

	f.ok(f.side.ReadyToSeal(f.ctx))
	f.keep()
	f.wantShut("ready for a cutover", false)
	f.side.Ready.Load().Until = time.Now() // which does not come
	f.awaitShut()
	f.moveFence(side.Sealed, side.Live)
	f.wantShut("live again", false)
	_, err := f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", 2, "stray", true))
	f.require(store.HasCode(err, codeValidationFailed), "a document with an unknown field got the error %v", err)

	f.rolledBack().awaitShut()
	f.ok(f.side.Retire(f.ctx, false))
	catalog, err := f.side.Catalog(f.ctx)
	title, _ := catalog["accounts"].OwnValidator()
	f.require(err == nil && title == "", "the end left the validator %q (%v)", title, err)
}

// awaitShut gives a busy machine the further rounds that the leader would.
func (f *fixture) awaitShut() {
	f.Helper()
	v, err := f.side.View(f.ctx)
	f.ok(err)
	f.ok(persist(f.ctx, func() error { return f.side.KeepShutters(f.ctx, &v.State) }))
	f.wantShut("closed", true)
}

// An application that obeys the roles need not know the shutter's error.
func keeperLeavesAFreezeItsOrder(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live().rolledBack()
	f.awaitShut()
	f.moveFence(side.Sealed, side.Live)
	before, err := f.side.ReadView(f.ctx)
	f.ok(err)
	f.okay(f.side.ChangeState(f.ctx, func(st *store.State) error {
		st.Attempt, st.Step = st.Attempt+1, side.Frozen
		return nil
	}))
	f.ok(persist(f.ctx, func() error { return f.side.KeepShutters(f.ctx, &before.State) }))
	f.wantShut("before the freeze has taken any right", false)
}

func shutterEndsAReadersTransaction(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live().rolledBack()
	f.awaitShut()
	f.okay(store.Durably(f.ctx, f.admin, shape.Rules("accounts", store.Doc())))
	f.okay(f.admin.Collection("accounts").CountDocuments(f.begin(f.admin), store.Doc()))
	f.awaitShut()
}

func shutterStopsAPlainDriver(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	f.config.GatewayFence = true
	f.side = f.open()
	db := f.copying().entrances()[0]
	f.awaitShut()
	f.wantShutTo(db)
	f.okay(f.side.Load(f.ctx, f.loadOf(account(1, 0, "x"))))
	f.ok(f.apply(f.put(account(2, 0, "y"))))
	f.ok(f.copied().side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	f.wantShut("live", false)
	f.wantRows(account(1, 0, "x"), account(2, 0, "y"))
	f.rolledBack().awaitShut()
	f.wantShutTo(db)
}

func TestFreezeOfAReplicaSetLosesNoInsertOfAPlainDriver(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}))
	f.config.GatewayFence = true
	f.side = f.open()
	db, start := f.live().entrances()[0], f.head()
	f.moveFence(side.Frozen)
	f.wantShutTo(db)
	f.moveFence(side.Live)
	writing, acknowledged := make(chan struct{}), make(chan int)
	go func() {
		for n := 0; ; n++ {
			if _, err := db.Collection("accounts").InsertOne(f.ctx, accountDocument(int64(n))); err != nil {
				acknowledged <- n
				return
			}
			if n == 0 {
				close(writing)
			}
		}
	}()
	select {
	case <-writing:
	case <-acknowledged:
		t.Fatal("the side that was opened again refuses writes")
	}
	frozen := f.moveFence(side.Frozen)
	count := <-acknowledged
	changes, err := f.readLog(start, frozen)
	changes = slices.DeleteFunc(changes, func(change side.Change) bool { return frozen.Before(change.Position) })
	f.require(err == nil && len(changes) == count, "%d writes were acknowledged, and %d are before the freeze (%v)", count, len(changes), err)
}

func replayAndCopyPassTheShutter(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live().rolledBack()
	f.awaitShut()
	f.ok(f.apply(f.put(account(1, 1, "a")), f.delete(f.key(9))))
	f.ok(f.apply(f.put(account(1, 2, "b"))))
	f.ok(f.side.Edit(f.ctx, f.table, []side.Edit{{From: "note", To: "memo"}, {From: "memo", To: "note"}}))
	f.wantRows(account(1, 2, "b"))
	f.ok(f.side.Reshape(f.ctx))
	for _, step := range []side.GateStep{side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean} {
		f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: step}))
		if step == side.GateOpen {
			f.ok(f.apply(f.delete(f.key(2))))
			load := f.loadOf(account(2, 0, "gone"), account(3, 3, "c"))
			load.Generation = 2
			f.okay(f.side.Load(f.ctx, load))
		}
	}
	f.wantRows(account(3, 3, "c"))
	f.wantShut("after a new copy", true)
}

func bypassKeepsTheSpellings(t *testing.T, c *mongotest.Cluster) {
	table := accountsWithUniqueNotes(true)
	table.Indexes[0].Collation = &record.Collation{Strength: 2}
	f := newFixture(t, c, table).live().rolledBack()
	f.awaitShut()
	f.wantRejected(f.apply(f.put(account(1, 0, "a")), f.put(account(2, 0, "\u1C90"))), f.key(2))
	f.ok(f.apply(f.put(account(1, 0, "a"))))
	f.wantRows(account(1, 0, "a"))
}

func bypassSparesAnOwnValidator(t *testing.T, c *mongotest.Cluster) {
	other := accounts()
	other.Name = "own"
	f := newFixture(t, c, accounts(), other).live()
	f.run(f.admin, "collMod", "own", "validator", store.Doc("balance", store.Doc("$gte", 0)))
	f.rolledBack().awaitShut()
	both := func(balance int64) error {
		own := f.put(account(2, balance, "x"))
		own.Table = f.config.Tables[1]
		return f.apply(f.put(account(1, 0, "x")), own, f.delete(f.key(9)))
	}
	f.wantRejected(both(-1), f.key(2))
	f.ok(both(1))
}

func lateShuttersAreMended(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	f.config.GatewayFence = true // which kills no reader
	f.side = f.open()
	f.live().rolledBack().awaitShut()
	f.okay(store.Durably(f.ctx, f.admin, shape.Rules("accounts", store.Doc())))
	f.awaitShut()

	f.moveFence(side.Sealed, side.Live)
	f.okay(store.Durably(f.ctx, f.admin, shape.Rules("accounts", fence.Shutter)))
	// The gateway holds its write, or calls the side unavailable. The row is not to blame.
	brief, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	err := f.side.Execute(brief, f.attempt, []side.Txn{{f.op(record.Put, 1, account(1, 0, "x"))}})[0].Err
	f.require(err != nil && !strings.Contains(err.Error(), side.ErrInvalid.Error()), "a write to a collection that was shut late gave %v", err)
	f.ok(persist(f.ctx, func() error { return f.side.KeepFence(f.ctx) }))
	f.wantShut("mended", false)

	// With no leader left, the late caller mends its own command. A reader's transaction makes that late.
	f.rolledBack().awaitShut()
	f.okay(store.Durably(f.ctx, f.admin, shape.Rules("accounts", store.Doc())))
	holder := f.begin(f.admin)
	f.okay(f.admin.Collection("accounts").CountDocuments(holder, store.Doc()))
	late := make(chan error, 1)
	go func() { late <- f.side.FitShutters(f.ctx) }()
	f.awaitOperation(store.Doc("ns", store.Doc("$regex", "^"+f.database.Name+`\.`), "waitingForLock", true))
	f.okay(f.side.ChangeState(f.ctx, func(st *store.State) error {
		st.Ended, st.Step = true, side.Live
		return nil
	}))
	f.ok(mongo.SessionFromContext(holder).AbortTransaction(f.ctx))
	f.ok(<-late)
	f.wantShut("after the end", false)
}

func lateShutterIsRaisedAfterTheEnd(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live().rolledBack()
	f.awaitShut()
	ended := *f
	ended.config.Migration = ""
	keeper := ended.open()
	f.ok(keeper.KeepFence(f.ctx))
	f.wantShut("while a migration is under way", true)

	f.moveFence(side.Sealed, side.Live)
	f.pay()
	f.ok(f.side.Retire(f.ctx, true))
	f.okay(store.Durably(f.ctx, f.admin, shape.Rules("accounts", fence.Shutter)))
	f.ok(keeper.KeepFence(f.ctx))
	f.wantShut("after the end", false)
}

func shuttersWaitForTheirRight(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	change := func(command string) {
		f.run(c.Admin.Database("admin"), command, "tidemark_"+f.database.Name, "privileges", bson.A{f.on("", fence.BypassAction)})
		f.ok(f.side.Routers.Refresh(f.ctx))
	}
	change("revokePrivilegesFromRole")
	f.wantRefused(func(*side.Config) {}, fence.BypassAction)
	// The last release began migrations without the right.
	change("grantPrivilegesToRole")
	f.live()
	change("revokePrivilegesFromRole")
	problems, err := f.side.Check(f.ctx)
	f.require(err == nil && slices.ContainsFunc(problems, func(p side.Problem) bool { return strings.Contains(p.Fix, fence.BypassAction) }), "check gave %v, %v", problems, err)
	f.ok(f.side.Rehearse(f.ctx))
	f.rolledBack().keep()
	f.ok(f.apply(f.put(account(1, 0, "x"))))
	change("grantPrivilegesToRole")
	f.awaitShut()
	f.ok(f.apply(f.put(account(1, 1, "x"))))
}

func checkRefusesAGroupsRole(t *testing.T, c *mongotest.Cluster) {
	f, admin := newFixture(t, c), c.Admin.Database("admin")
	groups := []string{"CN=" + f.database.Name + ",DC=example", "okta/" + f.database.Name}
	for _, group := range groups {
		f.run(admin, "createRole", group, "roles", bson.A{f.readWrite()}, "privileges", bson.A{})
	}
	f.wantRefused(func(*side.Config) {}, groups...)
	for _, group := range groups {
		f.run(admin, "revokeRolesFromRole", group, "roles", bson.A{f.readWrite()})
	}
	f.ok(f.live().side.Rehearse(f.ctx))
	f.run(admin, "grantRolesToRole", groups[0], "roles", bson.A{f.readWrite()})
	f.wantText(f.side.Rehearse(f.ctx), groups[0])
}

func TestCutoverWaitsForAShutterThatIsStillComingDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25}))
	f.config.GatewayFence = true // which kills no reader
	f.side = f.open()
	f.ok(f.copying().copied().side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live, side.Frozen, side.Closed)
	holder := f.begin(f.admin)
	f.okay(f.admin.Collection("accounts").CountDocuments(holder, store.Doc()))
	f.moveFence(side.Standby)
	f.awaitOperation(store.Doc("desc", "CollModCoordinator"))
	brief, cancel := context.WithTimeout(f.ctx, 3*time.Second)
	defer cancel()
	f.require(f.side.ReadyToSeal(brief) != nil, "the side is called ready, and is about to be shut")
	f.ok(mongo.SessionFromContext(holder).AbortTransaction(f.ctx))
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	f.wantShut("live again", false)
}

func TestIndexBuildHoldsUpNeitherAFreezeNorAnOpening(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	other := accounts()
	other.Name = "fees"
	f := newFixture(t, c, accounts(), other).live()
	const failPoint = "hangAfterIndexBuildFirstDrain" // a build that waits there can be called off, as a real one can
	hang := func(mode string) {
		f.okay(c.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", failPoint, "mode", mode)))
	}
	built, builds := make(chan error, 2), 0
	build := func(collection string) {
		f.okay(f.admin.Collection(collection).InsertOne(f.ctx, accountDocument(1), options.InsertOne().SetBypassDocumentValidation(true)))
		go func() {
			_, err := f.admin.Collection(collection).Indexes().CreateOne(f.ctx, mongo.IndexModel{Keys: store.Doc("balance", 1)})
			built <- err
		}()
		builds += 2 // a build enters the fail point twice
		f.okay(c.Sets[0].Members[0].Run(f.ctx, store.Doc("waitForFailPoint", failPoint, "timesEntered", builds, "maxTimeMS", 60_000)))
		names, err := f.side.BuildsUnderWay(f.ctx, collection)
		f.require(err == nil && len(names) > 0, "no build is listed (%v)", err)
	}
	hang("alwaysOn")
	build("fees")
	f.moveFence(side.Frozen)
	f.wantShut("frozen", true)
	build("accounts")
	f.moveFence(side.Live)
	f.wantShut("opened", false)
	f.require(<-built != nil, "the build on the shut collection went on")
	f.rolledBack().awaitShut()
	hang("off")
	f.ok(<-built)
	f.awaitShut()
	catalog, err := f.side.Catalog(f.ctx)
	f.require(err == nil && catalog["fees"].Shut(), "after its build the collection is not shut (%v)", err)
}

// A block that stands is not moved in a switch at all.
func TestReportUnderTheGatewayAsFenceHoldsUpNoSwitch(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{}).underTheGateway()
	db := f.live().asAnEarlierReleaseBeganIt().entrances()[0]
	f.keep()
	report := func() context.Context {
		open := f.begin(db)
		f.okay(db.Collection("accounts").CountDocuments(open, store.Doc()))
		return open
	}
	older := report()
	f.moveFence(side.Frozen, side.Live)
	f.ok(f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err)
	f.ok(mongo.SessionFromContext(older).AbortTransaction(f.ctx))

	f.moveFence(side.Frozen)
	f.wantBlockedTo("frozen", db)
	report()
	promised, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	f.okay(f.side.MoveFence(promised, 0, side.Fence{Attempt: f.attempt, Step: side.Live}))
	f.okay(db.Collection("accounts").InsertOne(promised, accountDocument(2)))
}

// Where the write block cannot be used, a freeze that cannot have the collections at once shuts none.
func TestReportUnderTheGatewayAsFenceKeepsNoShutterDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}))
	f.run(f.cluster.Admin.Database("admin"), "revokePrivilegesFromRole", "tidemark_"+f.database.Name,
		"privileges", bson.A{store.Doc("resource", store.Doc("cluster", true), "actions", bson.A{"killAnySession"})})
	f.config.GatewayFence = true
	f.side = f.open()
	db := f.live().entrances()[0]
	older := f.begin(db)
	f.okay(db.Collection("accounts").CountDocuments(older, store.Doc()))
	f.moveFence(side.Frozen, side.Live)
	f.ok(f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err)
	f.ok(mongo.SessionFromContext(older).AbortTransaction(f.ctx))

	f.moveFence(side.Frozen)
	f.okay(db.Collection("accounts").CountDocuments(f.begin(db), store.Doc()))
	promised, cancel := context.WithTimeout(f.ctx, 5*time.Second)
	defer cancel()
	_, verdict := f.side.MoveFence(promised, 0, side.Fence{Attempt: f.attempt, Step: side.Live})
	if verdict != nil {
		verdict = fmt.Errorf("the side is still closed: %w", verdict)
	}
	knownbug.Expect(t, "under `fence: gateway` without the write block and killAnySession, a transaction that begins within a rollback that is given up keeps the side shut", "still closed", verdict)
}

func TestReadersTransactionDoesNotKeepAShutterDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).live()
	db := f.entrances()[0]
	f.moveFence(side.Frozen)
	f.okay(db.Collection("accounts").CountDocuments(f.begin(db), store.Doc()))
	f.moveFence(side.Live)
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
}
