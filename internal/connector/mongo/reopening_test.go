package mongo

import (
	"context"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRollbackThatIsGivenUpWaitsLittleForTheBlock(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1, FailPoints: true}).live()
	accounts := f.entrances()[0].Collection("accounts")
	failLifts := func(mode string, code int) {
		for _, router := range f.cluster.Routers {
			f.okay(router.Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", mode, "data", store.Doc("failCommands", bson.A{fence.BlockCommand}, "errorCode", code))))
		}
	}
	const codeUnknown = 8

	f.okay(f.side.MoveFence(side.InHaste(f.ctx), 0, side.Fence{Attempt: f.attempt + 1, Step: side.Frozen}))
	frozen, err := f.side.View(f.ctx)
	f.ok(err)
	late, cancel := context.WithTimeout(f.ctx, fence.LastCall)
	defer cancel()
	f.wantText(f.side.BlockInPause(late, &frozen.State), "no time is left")
	f.require(!f.blockIsOn(), "a freeze that was out of time has set the block")

	f.moveFence(side.Frozen)
	f.ok(retry.Until(f.ctx, func() (bool, error) { return f.blockIsOn(), nil }))
	failLifts("alwaysOn", codeUnknown)
	began := time.Now()
	opened := f.carryOut(plan.Abort)
	waiting, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	err = retry.Until(waiting, func() (bool, error) { return len(f.writeOpenings()) > 0, nil })
	f.require(err == nil, "the opening waited for the lift before it made its role")
	f.ok(f.side.Routers.Refresh(f.ctx))
	_, err = accounts.DeleteOne(f.ctx, store.Doc("_id", -1))
	f.require(store.HasCode(err, store.CodeUnauthorized) || time.Since(began) > fence.BlockTime, "before the lift, a write gave %v", err)
	failLifts("off", codeUnknown)
	f.ok(<-opened)
	f.ok(retry.Until(f.ctx, func() (bool, error) { // On a slow machine the opening leaves the rest to the keeper.
		err := f.side.KeepFence(f.ctx)
		return err == nil && !f.blockIsOn(), err
	}))
	f.ok(f.side.Routers.Refresh(f.ctx))
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		_, err := accounts.InsertOne(f.ctx, accountDocument(-1))
		return !store.HasCode(err, codeWritesBlocked), err
	}))
}
