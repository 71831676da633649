package mongo

import (
	"context"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// within repeats a call until it succeeds, and gives its last error if that takes longer than the limit.
func (f *fixture) within(limit time.Duration, try func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(f.ctx, limit)
	defer cancel()
	return retry.Until(ctx, func() (bool, error) {
		err := try(ctx)
		return err == nil, err
	})
}

func TestMemberThatHasRunAloneIsReachedAgain(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25})
	f := newFixture(t, c)
	f.ok(c.Sets[0].Reinitiate(f.ctx))
	f.ok(f.within(time.Minute, f.side.Ping))
}

func TestRouterThatHasLostItsShardsIsLeftOut(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25, FailPoints: true})
	f := newFixture(t, c).live()
	// It answers heartbeats and logins, and what it would pass to a shard hangs.
	cutOff := func(router *mongotest.Process, mode string) {
		f.okay(router.Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", mode,
			"data", store.Doc("failCommands", bson.A{"find", "aggregate"}, "blockConnection", true, "blockTimeMS", 8000))))
	}
	allAnswer := func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
		defer cancel()
		return store.InParallel(ctx, make([]int, 64), func(ctx context.Context, _ int) error {
			_, err := f.side.ReadView(ctx)
			return err
		})
	}
	cutOff(c.Routers[0], "alwaysOn")
	f.ok(f.within(time.Minute, allAnswer))

	cutOff(c.Routers[0], "off")
	c.Routers[1].Kill()
	f.ok(f.within(time.Minute, allAnswer))
}

func TestSilentShardCostsNoRouterItsConnections(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	shard := c.Sets[0].Members[0]
	f.ok(shard.Pause())
	defer time.AfterFunc(8*time.Second, func() { _ = shard.Resume() }).Stop() // by when a lone router would have been cut off
	f.ok(store.InParallel(f.ctx, make([]int, 8), func(ctx context.Context, _ int) error {
		return f.side.DB.RunCommand(ctx, store.Doc("count", "accounts")).Err() // which the driver does not send again
	}))
}

func TestOpeningReachesTheRoutersPastSilentConnections(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := withAudit(newFixture(t, c))
	links := []*link{f.linkTo(c.Routers[0]), f.linkTo(c.Routers[1])}
	f.side = f.open()
	f.ok(c.HoldCaches(f.ctx))
	entrances := f.copying().copied().entrances()
	f.moveFence(side.Sealed)
	f.wantAccess("sealed", entrances, access.None)
	for _, l := range links {
		l.silenced.Store(l.made.Load())
	}
	f.ok(<-f.carryOut(plan.Commit))
	for _, db := range entrances {
		// Left alone, a call on a silent connection is given up after 30 s.
		f.ok(f.within(20*time.Second, func(ctx context.Context) error {
			_, err := db.Collection("accounts").DeleteOne(ctx, store.Doc("_id", -1))
			return err
		}))
	}
}
