package mongo

import (
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

const codeWritesBlocked = 371

// soleFixture has a cluster to itself, and the rights to its write block.
func soleFixture(t *testing.T, o mongotest.Options) *fixture {
	o.CacheGiB = 0.25
	return newFixture(t, mongotest.New(t, o)).granted()
}

func (f *fixture) granted() *fixture {
	f.ok(f.database.GrantWriteBlock(f.ctx))
	f.ok(f.side.Routers.Refresh(f.ctx))
	return f
}

// runAlone is runAll for tests that each need an otherwise empty cluster.
func runAlone(t *testing.T, tests map[string]func(*fixture)) {
	t.Parallel()
	for topology, o := range topologies {
		t.Run(topology, func(t *testing.T) {
			t.Parallel()
			for name, test := range tests {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					test(soleFixture(t, o))
				})
			}
		})
	}
}

func (f *fixture) setBlockByHand(on bool) {
	f.Helper()
	f.ok(f.cluster.Admin.Database("admin").RunCommand(f.ctx, store.Doc(fence.BlockCommand, 1, "global", on)).Err())
}

// wantBlockedTo checks that a user whom the roles let through can neither insert nor delete.
func (f *fixture) wantBlockedTo(when string, db *mongo.Database) {
	f.Helper()
	_, err := db.Collection("accounts").InsertOne(f.ctx, accountDocument(-7))
	f.require(store.HasCode(err, codeWritesBlocked), "%s, an insert gave %v", when, err)
	result, err := db.Collection("accounts").DeleteMany(f.ctx, store.Doc())
	f.require(store.HasCode(err, codeWritesBlocked) || err == nil && result.DeletedCount == 0, "%s, a delete gave %v", when, err)
}

// wantBlocked checks what a user gets who has just been made.
func (f *fixture) wantBlocked(when string, blocked bool) {
	f.Helper()
	name := rand.Text()
	db := f.addUser(f.database.Name, name, "readWrite")[0]
	defer f.run(f.admin, "dropUser", name)
	if blocked {
		f.wantBlockedTo(when, db)
		return
	}
	_, err := db.Collection("accounts").InsertOne(f.ctx, accountDocument(-7))
	f.require(err == nil, "%s, an insert gave %v", when, err)
	f.okay(db.Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", -7)))
}

func TestWriteBlock(t *testing.T) {
	runAlone(t, map[string]func(*fixture){
		"StopsWhomTheRolesMiss":     blockFollowsTheFence,
		"GoesAtAnAbort":             blockGoesAtAnAbort,
		"GoesWithItsState":          blockGoesWithItsState,
		"SparesAcceptedNeighbors":   blockSparesNeighbors,
		"StaysBesideANewNeighbor":   blockStaysBesideANewNeighbor,
		"IsLiftedWhenItComesLate":   lateBlockIsLifted,
		"OfAnOperatorStays":         operatorsBlockStays,
		"ThatCannotGoStopsACutover": stuckBlockStopsACutover,
		"EndsTheTransactionsInWay":  blockEndsTransactions,
		"KeepsAnOperatorsValidator": blockKeepsAnOwnValidator,
	})
}

func blockFollowsTheFence(f *fixture) {
	f.copying().wantBlocked("from the start", true)
	f.okay(f.side.Load(f.ctx, f.loadOf(account(1, 0, "x"))))
	f.ok(f.copied().side.ReadyToSeal(f.ctx))
	f.wantBlocked("ready for a cutover", true)
	f.moveFence(side.Sealed, side.Standby)
	f.wantBlocked("after a cutover that was given up", true)
	f.moveFence(side.Sealed, side.Live)
	f.wantBlocked("live", false)
	f.moveFence(side.Frozen, side.Live)
	f.wantBlocked("after a rollback that was given up", false)
	f.okay(f.side.MoveFence(side.InHaste(f.ctx), 0, side.Fence{Attempt: f.attempt + 1, Step: side.Frozen}))
	f.require(!f.blockIsOn(), "a hasty freeze has set the block")
	f.moveFence(side.Frozen)
	f.wantBlocked("after the full freeze that follows a hasty one", true)
	f.moveFence(side.Live)
	f.ok(f.watchedFreeze(func() {})())
	f.wantBlocked("after a rollback's last look", true)
	f.moveFence(side.Closed, side.Standby)
	f.wantBlocked("rolled back", true)
	f.setBlockByHand(false) // as a late opening does
	f.keep()
	f.wantBlocked("mended", true)
	f.ok(f.apply(f.put(account(2, 0, "y"))))
	f.wantRows(account(1, 0, "x"), account(2, 0, "y"))
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantBlocked("finished", false)
	f.require(!f.hasState(), "the finish left the state")
}

func (f *fixture) hasState() bool {
	v, err := f.side.View(f.ctx)
	f.ok(err)
	return v.Revision > 0
}

func (f *fixture) blockIsOn() bool {
	var r fence.BlockRecord
	f.ok(store.IgnoringErr(f.cluster.Admin.Database("config").Collection(fence.BlockRecords).FindOne(f.ctx, store.Doc()).Decode(&r), mongo.ErrNoDocuments))
	return r.On
}

func blockGoesAtAnAbort(f *fixture) {
	f.copying()
	f.ok(f.side.Retire(f.ctx, false))
	f.require(!f.blockIsOn(), "the abort left the block")
}

func blockGoesWithItsState(f *fixture) {
	f.copying()
	f.ok(f.admin.Collection("_tidemark").Drop(f.ctx))
	f.ok(f.side.Retire(f.ctx, false))
	f.require(!f.blockIsOn(), "the abort left the block")
}

func blockSparesNeighbors(f *fixture) {
	f.accepting("shared_database", "shared_cluster").copying().copied()
	other := f.cluster.Admin.Database("other")
	for what, step := range map[string]struct{ come, leave func() }{
		"collection": {func() { withAudit(f) }, func() { f.run(f.admin, "drop", "audit") }},
		"database":   {func() { f.run(other, "create", "runs") }, func() { f.ok(other.Drop(f.ctx)) }},
		"user":       {func() { f.ok(f.database.AddUserIn(f.ctx, "other", "shop", "readWrite")) }, func() { f.run(other, "dropUser", "shop") }},
	} {
		step.come()
		f.keep()
		f.require(!f.blockIsOn(), "the block stays beside another %s", what)
		f.moveFence(side.Sealed, side.Live)
		step.leave()
		f.ok(f.side.ReadyToFreeze(f.ctx))
		f.rolledBack().require(f.blockIsOn(), "no block once the other %s has gone", what)
		f.moveFence(side.Sealed, side.Live)
		step.come()
		f.ok(f.side.ReadyToFreeze(f.ctx))
		f.rolledBack().require(!f.blockIsOn(), "a rollback blocks another %s", what)
		step.leave()
		f.keep()
		f.require(f.blockIsOn(), "no block once the other %s has gone", what)
	}
}

func blockStaysBesideANewNeighbor(f *fixture) {
	f.live()
	shop := f.addUser("other", "shop", "readWrite")[0].Client().Database("other").Collection("orders")
	f.okay(shop.InsertOne(f.ctx, store.Doc()))
	_, early := errors.AsType[side.UnfenceableError](f.side.Rehearse(f.ctx))
	f.require(early, "nothing tells that a rollback would be refused")
	f.wantText(f.side.ReadyToFreeze(f.ctx), `grantRolesToUser("shop"`)
	if f.givePass("other", "shop"); f.side.Sharded() {
		f.wantText(f.side.ReadyToFreeze(f.ctx), "transactions across shards")
		f.accepting("other_writers")
	}
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.rolledBack().keep()
	f.wantBlocked("beside a neighbor who has a pass", true)
	f.okay(shop.InsertOne(f.ctx, store.Doc()))

	f.run(f.cluster.Admin.Database("other"), "revokeRolesFromUser", "shop", "roles", bson.A{store.Doc("role", "pass_shop", "db", "admin")})
	f.keep()
	f.wantBlocked("beside one who has none", true)
	f.wantText(f.side.ReadyToSeal(f.ctx), "waive shared_cluster")
	f.ok(f.accepting("shared_cluster").side.ReadyToSeal(f.ctx))
	f.wantBlocked("once that is accepted", false)
}

func lateBlockIsLifted(f *fixture) {
	f.copying().copied()
	stale, err := f.side.View(f.ctx)
	f.ok(err)
	f.ok(f.side.CountBlock(f.ctx, &stale.State, 0)) // Its sender is paused here, and then dies just after the command.
	f.moveFence(side.Sealed, side.Live)
	f.require(f.side.Block(f.ctx, &stale.State) != nil && !f.blockIsOn(), "a caller that saw the standby has blocked the live side")
	f.setBlockByHand(true)
	f.keep()
	f.wantBlocked("on a live side", false)

	f.pay()
	f.ok(f.side.Retire(f.ctx, true))
	f.setBlockByHand(true)
	ended := *f
	ended.config.Migration = ""
	f.ok(ended.open().KeepFence(f.ctx))
	f.wantBlocked("after the end", false)
}

func operatorsBlockStays(f *fixture) {
	f.live().setBlockByHand(true)
	f.keep()
	f.require(f.blockIsOn(), "the keeper of a live side has lifted an operator's block")
	withAudit(f).accepting("shared_database")
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.rolledBack().keep()
	f.wantText(f.side.ReadyToSeal(f.ctx), "not for this migration")
	f.ok(f.side.Retire(f.ctx, false))
	f.require(f.blockIsOn(), "the abort has lifted an operator's block")
}

// Administrators' transactions go on through a freeze. Behind a router, one that aborts waits for the block that waits for it.
func blockEndsTransactions(f *fixture) {
	f.live()
	var busy sync.WaitGroup
	var stopped atomic.Bool
	defer busy.Wait()
	defer stopped.Store(true)
	for n := range int64(4) {
		busy.Go(func() {
			session, err := f.cluster.Admin.StartSession()
			if err != nil {
				f.Error(err)
				return
			}
			defer session.EndSession(f.ctx)
			for ctx := mongo.NewSessionContext(f.ctx, session); !stopped.Load() && session.StartTransaction() == nil; {
				_, err := f.admin.Collection("accounts").InsertMany(ctx, bson.A{accountDocument(10 * n), accountDocument(10*n + 1), accountDocument(10*n + 2)})
				if err == nil {
					_, err = f.admin.Collection("accounts").DeleteMany(ctx, store.Doc("_id", store.Doc("$gte", 10*n, "$lt", 10*n+3)))
				}
				if err != nil || n%2 == 0 || session.CommitTransaction(ctx) != nil {
					_ = session.AbortTransaction(ctx)
				}
			}
		})
	}
	for range 3 {
		// Left alone, the block would wait for the limit on a transaction's life, which outlasts the test.
		f.okay(f.admin.Collection("accounts").CountDocuments(f.begin(f.admin), store.Doc()))
		f.ok(persist(f.ctx, func() error { return f.side.SendBlock(f.ctx, true) }))
		f.ok(f.side.Lift(f.ctx, side.Fence{}))
	}
}

func blockKeepsAnOwnValidator(f *fixture) {
	f.copying().copied().ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	f.run(f.admin, "collMod", "accounts", "validator", store.Doc("balance", store.Doc("$gte", 0)))
	f.rolledBack().keep()
	f.wantRejected(f.apply(f.put(account(2, -1, "x"))), f.key(2))
}

func TestShardThatIsRestoredWithTheBlockLosesIt(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).live()
	f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, store.Doc("bulkWrite", 1, "nsInfo", bson.A{store.Doc("ns", "config."+fence.BlockRecords)},
		"ops", bson.A{store.Doc("insert", 0, "document", store.Doc("_id", "", "blockNewUserShardedDDL", true, "blockUserWrites", true))})))
	f.wantBlocked("restored", true)
	f.keep()
	f.wantBlocked("kept", false)
}

func TestBlockIsLiftedPastAShardsPrimaryThatHasFrozen(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 2, Members: 3, Impatient: true}).copying().copied()
	var home struct{ Primary string }
	f.ok(f.cluster.Admin.Database("config").Collection("databases").FindOne(f.ctx, store.Doc("_id", f.database.Name)).Decode(&home))
	away := slices.IndexFunc(f.cluster.Sets, func(set *mongotest.ReplicaSet) bool { return set.Name != home.Primary })
	primary, err := f.cluster.Sets[away].Primary(f.ctx)
	f.ok(err)
	st, err := f.side.ChangeState(f.ctx, func(st *store.State) error { // as when a rollback has just been given up
		st.Step = side.Live
		return nil
	})
	f.ok(err)
	f.ok(primary.Pause())
	defer func() { f.ok(primary.Resume()) }()
	f.ok(persist(f.ctx, func() error { return f.side.KeepBlock(f.ctx, st) }))
	f.require(!f.blockIsOn(), "the live side is still blocked")
}

// A cutover that was decided could open neither side.
func stuckBlockStopsACutover(f *fixture) {
	f.copying().copied()
	f.run(f.cluster.Admin.Database("admin"), "revokePrivilegesFromRole", "tidemark_"+f.database.Name,
		"privileges", bson.A{store.Doc("resource", store.Doc("cluster", true), "actions", bson.A{fence.BlockCommand})})
	f.ok(f.side.Routers.Refresh(f.ctx))
	f.wantText(f.side.ReadyToSeal(f.ctx), fence.BlockCommand)
	f.accepting("no_write_block")
	f.require(f.side.KeepFence(f.ctx) != nil && f.blockIsOn(), "the block went without the right to lift it")
	f.require(f.side.ReadyToSeal(f.ctx) != nil, "a cutover could begin")
	f.ok(f.granted().side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	f.wantBlocked("live", false)
}
