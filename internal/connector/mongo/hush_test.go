package mongo

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// spreadAudit gives each of two shards half of the collection, and each payer a document on both.
func (f *fixture) spreadAudit(payers int) {
	admin, name := f.cluster.Admin.Database("admin"), f.database.Name+".audit"
	f.ok(admin.RunCommand(f.ctx, store.Doc("shardCollection", name, "key", store.Doc("_id", 1))).Err())
	f.ok(admin.RunCommand(f.ctx, store.Doc("split", name, "middle", store.Doc("_id", 0))).Err())
	for i, id := range []int{-1, 1} {
		f.ok(admin.RunCommand(f.ctx, store.Doc("moveChunk", name, "find", store.Doc("_id", id), "to", f.cluster.Sets[i].Name)).Err())
	}
	for n := range payers {
		f.okay(f.admin.Collection("audit").InsertMany(f.ctx, bson.A{store.Doc("_id", 1000+n), store.Doc("_id", -1000-n)}))
	}
}

// Left to themselves, those transactions and the block wait for each other until the command runs out of time.
func TestBlockIsSetBesideAnEarlierWavesTransactionsAcrossShards(t *testing.T) {
	t.Parallel()
	const payers = 16
	f, earlier := laterWave(t, mongotest.Options{Shards: 2})
	f.spreadAudit(payers)
	paying, stop := context.WithCancel(f.ctx)
	defer stop()
	var paid, refused atomic.Int64
	var group errgroup.Group
	for n := range payers {
		group.Go(func() error {
			return earlier.Client().UseSession(f.ctx, func(ctx context.Context) error {
				for paying.Err() == nil {
					_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
						return earlier.Collection("audit").UpdateMany(ctx, store.Doc("_id", store.Doc("$in", bson.A{1000 + n, -1000 - n})), store.Doc("$inc", store.Doc("n", 1)))
					})
					switch {
					case err == nil:
						paid.Add(1)
					case store.HasCode(err, store.CodeUnauthorized):
						refused.Add(1)
						_ = retry.Sleep(paying, 10*time.Millisecond)
					case store.HasCode(err, codeWritesBlocked):
						return err
					}
				}
				return nil
			})
		})
	}
	awaitPayments := func() {
		before := paid.Load()
		f.ok(retry.Until(f.ctx, func() (bool, error) { return paid.Load() > before+payers, nil }))
	}
	besidePayments := func(when string, step func() error) {
		awaitPayments()
		before := refused.Load()
		f.ok(persist(f.ctx, step))
		f.awaitBlock()
		f.require(f.blockIsOn() && refused.Load() > before, "%s, the block is off, or the payers were not stopped for it", when)
		awaitPayments()
	}
	besidePayments("at the start", func() error { return f.side.Prepare(f.ctx) })
	f.live()
	f.ok(persist(f.ctx, func() error { return f.side.ReadyToFreeze(f.ctx) }))
	besidePayments("in a rollback", func() error {
		_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt + 1, Step: side.Frozen})
		return err
	})
	stop()
	f.ok(group.Wait())
}

func TestEarlierWaveGoesOnAfterALeaderHasDiedWhileItSetTheBlock(t *testing.T) {
	t.Parallel()
	f, _ := laterWave(t, mongotest.Options{Shards: 1})
	earlier := f.login(f.database.Name, "auditor")
	f.live().keep()
	hushUntil := func(until time.Time) *store.State {
		st, err := f.side.ChangeState(f.ctx, func(st *store.State) error {
			st.Block.HushedUntil = until.UnixMilli()
			return nil
		})
		f.ok(err)
		return st
	}
	until := time.Now().Add(store.HushTime)
	hushUntil(until)
	f.ok(f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err)
	f.require(time.Now().UnixMilli() >= until.UnixMilli(), "the gateway began a transaction while the block was being set")

	f.rolledBack()
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		v, err := f.side.View(f.ctx)
		return err == nil && v.Block.HushedUntil == 0 && v.Block.Ours() && v.Block.Sent == v.Block.Answered, err
	}))
	f.ok(f.side.Access(hushUntil(until)).Pause(f.ctx))
	f.ok(f.side.Routers.Refresh(f.ctx))
	f.wantReads("paused", earlier, "audit", false)
	f.ok(f.side.KeepFence(f.ctx))
	f.ok(retry.Until(f.ctx, func() (bool, error) { // A busy router may be told a moment later.
		for _, db := range earlier {
			if _, err := db.Collection("audit").InsertOne(f.ctx, store.Doc()); err != nil {
				return false, err
			}
		}
		return true, nil
	}))
	f.moveFence(side.Sealed, side.Live)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantRoles("auditor", "only_audit", "pass_auditor")
}

// The rollback was given up, and the command's sender has died. An open transaction keeps the shards from ending it.
func TestBlockThatOutlastsItsRollbackIsEndedAndLifted(t *testing.T) {
	t.Parallel()
	f, earlier := laterWave(t, mongotest.Options{Shards: 1})
	f.live().keep()
	f.keep()
	session, err := earlier.Client().StartSession()
	f.ok(err)
	defer session.EndSession(f.ctx)
	f.ok(session.StartTransaction())
	f.okay(earlier.Collection("audit").InsertOne(mongo.NewSessionContext(f.ctx, session), store.Doc()))

	v, err := f.side.View(f.ctx)
	f.ok(err)
	f.ok(f.side.CountBlock(f.ctx, &v.State, 0))
	admin := f.cluster.Admin.Database("admin")
	var sender errgroup.Group
	sender.Go(func() error { return admin.RunCommand(f.ctx, store.Doc(fence.BlockCommand, 1, "global", true)).Err() })
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		queued, err := call.Commands(f.ctx, admin, false, store.Doc("waitingForLock", true, "command.phase", "complete"))
		return len(queued) > 0, err
	}))

	f.ok(persist(f.ctx, func() error { return f.side.KeepFence(f.ctx) }))
	r, err := f.side.ReadBlock(f.ctx)
	f.require(err == nil && !r.Begun && !r.On, "the keeper has left the block of a live side at %+v: %v", r, err)
	f.ok(sender.Wait())
	f.pay()
	f.ok(retry.Until(f.ctx, func() (bool, error) { // A busy router may be told a moment later.
		_, err := earlier.Collection("audit").InsertOne(f.ctx, store.Doc())
		return err == nil, err
	}))
}
