package mongo

import (
	"context"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func (f *fixture) underTheGateway() *fixture {
	f.config.GatewayFence = true
	f.side = f.open()
	return f
}

// asAnEarlierReleaseBeganIt has the block go while the side is live.
func (f *fixture) asAnEarlierReleaseBeganIt() *fixture {
	f.okay(f.admin.Collection("_tidemark").UpdateByID(f.ctx, store.StateID, store.Doc("$unset", store.Doc("block.standing", 1))))
	return f
}

func TestPlainDriverCannotDeleteAfterARollbackUnderTheGatewayAsFence(t *testing.T) {
	runAlone(t, map[string]func(*fixture){"FromStartToFinish": func(f *fixture) {
		db := f.underTheGateway().live().entrances()[0]
		f.keep()
		f.ok(f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err)
		f.wantBlockedTo("live", db)
		for _, step := range []side.FenceStep{side.Frozen, side.Closed, side.Standby, side.Sealed, side.Live} {
			f.moveFence(step)
			f.wantBlockedTo(step.String(), db)
		}
		f.rolledBack().moveFence(side.Sealed)
		f.ok(f.side.OpenSealed(f.ctx, 0, f.attempt))
		f.wantBlockedTo("after the opening of a sealed side", db)
		f.setBlockByHand(false)
		f.keep()
		f.wantBlockedTo("after someone has lifted the block", db)
		f.ok(f.side.Retire(f.ctx, true))
		f.wantBlocked("finished", false)
	}})
}

func TestPlainDriverCannotDeleteUnderTheGatewayAsFenceInAnyMigration(t *testing.T) {
	t.Parallel()
	t.Run("LaterWave", func(t *testing.T) {
		t.Parallel()
		f, earlier := laterWave(t, mongotest.Options{})
		f.underTheGateway().wantRisks("where no user can be listed", "shared_database")
		f.accepting("other_writers").wantRisks("once the operator has vouched for the passes")
		f.live().pay()
		f.wantAuditWritten(earlier)
		f.rolledBack().wantBlockedTo("rolled back", f.entrances()[0])
		f.wantAuditWritten(earlier)
	})
	t.Run("BegunByAnEarlierRelease", func(t *testing.T) {
		t.Parallel()
		f := soleFixture(t, mongotest.Options{Shards: 1}).underTheGateway().live().asAnEarlierReleaseBeganIt()
		f.keep()
		f.pay()
		f.wantBlocked("upgraded", false)
		open := f.begin(f.admin)
		f.okay(f.admin.Collection("accounts").CountDocuments(open, store.Doc()))
		f.awaitOperation(store.Doc("transaction.timeOpenMicros", store.Doc("$gte", time.Second.Microseconds())))
		f.wantText(f.side.ReadyToFreeze(f.ctx), "no long transaction")
		f.ok(mongo.SessionFromContext(open).AbortTransaction(f.ctx))
		f.ok(persist(f.ctx, func() error { return f.side.ReadyToFreeze(f.ctx) }))
		for _, step := range []side.FenceStep{side.Frozen, side.Closed, side.Standby, side.Sealed, side.Live} {
			f.moveFence(step)
			f.wantBlockedTo(step.String(), f.entrances()[0])
		}
	})
}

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

func TestReportBesideAStandingBlockHoldsUpNoSwitch(t *testing.T) {
	runAlone(t, map[string]func(*fixture){"RollbackThatIsGivenUp": func(f *fixture) {
		db := f.underTheGateway().live().entrances()[0]
		report := f.begin(db)
		f.okay(db.Collection("accounts").CountDocuments(report, store.Doc()))
		promised, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		f.attempt++
		for _, step := range []side.FenceStep{side.Frozen, side.Live} {
			f.okay(f.side.MoveFence(promised, 0, side.Fence{Attempt: f.attempt, Step: step}))
		}
		f.ok(f.side.Execute(promised, f.attempt, []side.Txn{{f.op(record.Put, 1, account(1, 0, "x"))}})[0].Err)
		f.wantBlockedTo("live again", db)
	}})
}

// A commit across shards that queues behind the block holds that up in turn, as the open transaction does here.
func TestStandingBlockThatIsSetAgainHoldsUpNoPayment(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).underTheGateway().live()
	admin, put := f.cluster.Admin.Database("admin"), f.op(record.Put, 1, account(1, 0, "x"))
	f.ok(f.execute(put).Err)
	f.setBlockByHand(false)
	open := f.begin(f.admin)
	f.okay(f.admin.Collection("accounts").InsertOne(open, accountDocument(2)))
	v, err := f.side.ReadView(f.ctx)
	f.ok(err)
	set := make(chan error, 1)
	go func() { set <- f.side.Block(f.ctx, &v.State) }()
	f.ok(retry.Quick.Until(f.ctx, func() (bool, error) {
		queued, err := call.Commands(f.ctx, admin, false, store.Doc("waitingForLock", true, "command._shardsvrSetUserWriteBlockMode", store.Doc("$exists", true)))
		return len(queued) > 0, err
	}))
	f.ok(f.execute(put).Err)
	f.ok(mongo.SessionFromContext(open).CommitTransaction(f.ctx))
	f.ok(<-set)
	f.wantBlockedTo("once the transaction has ended", f.entrances()[0])

	f.run(admin, "revokePrivilegesFromRole", "tidemark_"+f.database.Name, "privileges", bson.A{store.Doc("resource", store.Doc("cluster", true), "actions", bson.A{"killop"})})
	for _, router := range f.cluster.Routers {
		f.okay(router.Run(f.ctx, store.Doc("invalidateUserCache", 1)))
	}
	f.setBlockByHand(false)
	f.keep()
	f.wantBlocked("live, without the right to call the block off", false)
	f.rolledBack().keep()
	f.wantBlocked("after the rollback", true)
}

func TestStandingBlockGoesForAnAcceptedNeighborAndSparesALiveSideThatHadNone(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{}).underTheGateway().live()
	other := f.cluster.Admin.Database("other")
	f.run(other, "create", "runs")
	f.keep()
	f.wantBlocked("beside another database", true)
	f.accepting("shared_cluster").keep()
	f.wantBlocked("once that is accepted", false)
	f.ok(other.Drop(f.ctx))
	f.keep()
	f.wantBlocked("once that has gone", false)
}

func TestGatewayAsFenceWithoutTheWriteBlockIsARisk(t *testing.T) {
	t.Parallel()
	f := gatewayFenced(t)
	f.wantRisks("before the start", "no_write_block")
	f.copying().copied().wantRisks("under way", "no_write_block")
	f.asAnEarlierReleaseBeganIt()
	f.wantRisks("in a migration that an earlier release began", "no_write_block")
}
