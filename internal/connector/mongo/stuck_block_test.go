package mongo

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestCutoverGoesPastAShardsPrimaryThatFrozeWithinAChangeOfTheBlock(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 2, Members: 3, Impatient: true}).copying().copied()
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.require(f.blockIsOn(), "the standby is not blocked")
	var home struct{ Primary string }
	f.ok(f.cluster.Admin.Database("config").Collection("databases").FindOne(f.ctx, store.Doc("_id", f.database.Name)).Decode(&home))
	away := slices.IndexFunc(f.cluster.Sets, func(set *mongotest.ReplicaSet) bool { return set.Name != home.Primary })
	primary, err := f.cluster.Sets[away].Primary(f.ctx)
	f.ok(err)
	f.moveFence(side.Sealed)
	within := func(limit time.Duration, call func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(f.ctx, limit)
		defer cancel()
		return call(ctx)
	}

	// A lifting has heard from every primary, and one of them freezes before the command arrives.
	f.ok(primary.Pause())
	f.require(within(time.Second, func(ctx context.Context) error { return f.side.SendBlock(ctx, false) }) != nil, "the command needed no frozen primary")
	f.ok(persist(f.ctx, func() error { return f.side.AwaitPrimaries(f.ctx) }))
	f.moveFence(side.Live)
	f.ok(within(10*time.Second, func(ctx context.Context) error { return f.side.Lift(ctx, side.Fence{}) }))
	f.require(!f.blockIsOn(), "every shard has a primary, and the block stays")
	f.ok(primary.Resume())
	f.wantBlocked("once the primary has woken", false)
}

// Its opening could not lift the block before that has ended, and payments would wait.
func TestCutoverWaitsForABlockThatIsStillBeingSet(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1, FailPoints: true}).copying().copied()
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.setBlockByHand(false)
	f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", store.Doc("times", 2),
		"data", store.Doc("failCommands", []string{"_shardsvrSetUserWriteBlockMode"}, "failInternalCommands", true, "blockConnection", true, "blockTimeMS", 2500))))
	go func() { _ = f.side.Admin.RunCommand(f.ctx, store.Doc(fence.BlockCommand, 1, "global", true)).Err() }() // The config servers go on without its sender.
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		r, err := f.side.ReadBlock(f.ctx)
		return r.Begun, err
	}))
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.require(f.blockIsOn(), "a cutover could begin before the command had ended")
	f.moveFence(side.Sealed, side.Live)
}
