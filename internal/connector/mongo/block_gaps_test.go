package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestIndexBuildPutsNoWriteBlockOff(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1, FailPoints: true}).live()
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "hangAfterIndexBuildFirstDrain", "mode", "alwaysOn")))
	besideABuild := func(when string, step func()) {
		built := make(chan error, 1)
		go func() {
			_, err := f.admin.Collection("accounts").Indexes().CreateOne(f.ctx, mongo.IndexModel{Keys: store.Doc("balance", 1)})
			built <- err
		}()
		f.ok(retry.Until(f.ctx, func() (bool, error) { return f.side.Building(f.ctx, f.table) }))
		step()
		f.wantBlocked(when, true)
		f.require(<-built != nil, "%s, the build went on", when)
	}
	besideABuild("frozen", func() {
		f.ok(f.side.ReadyToFreeze(f.ctx))
		f.moveFence(side.Frozen)
		f.awaitBlock()
	})
	f.moveFence(side.Closed, side.Standby)
	f.setBlockByHand(false) // as a late opening does
	besideABuild("standing by", func() { f.ok(persist(f.ctx, func() error { return f.side.KeepFence(f.ctx) })) })
}

// awaitBlock waits for one that is due. A freeze does not, if a busy machine makes the config servers slow.
func (f *fixture) awaitBlock() {
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		v, err := f.side.View(f.ctx)
		return err == nil && (!fence.WantsBlock(&v.State) || v.Block.Ours() && v.Block.Sent == v.Block.Answered), err
	}))
}

func TestCutoverUnderTheGatewayAsFenceKeepsTheBlockUntilItIsDecided(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{})
	f.config.GatewayFence = true
	f.side = f.open()
	db := f.copying().copied().entrances()[0]
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed)
	f.wantBlockedTo("sealed", db)
	f.moveFence(side.Standby)
	f.require(f.side.OpenSealed(f.ctx, 0, f.attempt+1) != nil, "a side without its seal has opened")
	f.wantBlockedTo("after an opening that found no seal", db)
	f.moveFence(side.Sealed)
	f.ok(f.asAnEarlierReleaseBeganIt().side.OpenSealed(f.ctx, 0, f.attempt)) // It is upgraded in the pause.
	f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
}

func TestRefusedCommandDoesNotPassForAChangeOfTheBlock(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{FailPoints: true})
	server := f.cluster.Sets[0].Members[0]
	refuse := func(mode string) {
		f.okay(server.Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", mode, "data", store.Doc("failCommands", bson.A{fence.BlockCommand}, "errorCode", 20))))
	}
	refuse("alwaysOn")
	f.wantText(f.side.Prepare(f.ctx), "set MongoDB's write block")
	refuse("off")
	f.copying().copied().moveFence(side.Sealed)
	refuse("alwaysOn")
	f.wantText(f.side.OpenSealed(f.ctx, 0, f.attempt), "lift MongoDB's write block")
	refuse("off")
	f.moveFence(side.Live)
	f.wantBlocked("live", false)

	// The same code answers both commands beside a block that has a reason, which is not Tidemark's to change.
	f.okay(server.Run(f.ctx, store.Doc(fence.BlockCommand, 1, "global", true, "reason", "DiskUseThresholdExceeded")))
	f.ok(f.side.SendBlock(f.ctx, true))
	f.ok(f.side.SendBlock(f.ctx, false))
}
