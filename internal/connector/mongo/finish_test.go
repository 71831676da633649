package mongo

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// A switch can end once the config servers' primary has the opening. After finish, no leader looks whether that has lasted.
func TestFinishOutlastsAFailoverThatUndoesTheOpening(t *testing.T) {
	t.Parallel()
	const standIn = "tidemark_fence.for.readWrite"
	c := mongotest.New(t, mongotest.Options{Shards: 1, ConfigMembers: 3, CacheGiB: 0.25, FailPoints: true})
	f, _ := abortedThenRates(t, c)
	f.live().keep()
	entrances, openings := f.entrances(), f.writeOpenings()
	f.run(f.admin, "revokeRolesFromRole", standIn, "roles", openings)
	primary, err := c.Config.Primary(f.ctx)
	f.ok(err)
	f.stallReplication(c.Config)
	briefly := func(do func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(f.ctx, 2*time.Second)
		defer cancel()
		return do(ctx)
	}
	// A secondary may still take the write that it was waiting for, so the one that counts is the first that gets no majority.
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		return briefly(func(ctx context.Context) error {
			_, err := primary.Run(ctx, store.Doc("appendOplogNote", 1, "data", store.Doc(), "writeConcern", store.Doc("w", "majority")))
			return err
		}) != nil, nil
	}))
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		_ = briefly(func(ctx context.Context) error {
			return f.admin.RunCommand(ctx, store.Doc("grantRolesToRole", standIn, "roles", openings)).Err()
		})
		f.side.Routers.Reopen(f.ctx)
		_, err := entrances[0].Collection("rates").DeleteOne(f.ctx, store.Doc("_id", -1))
		return err == nil, err
	}))

	retire := func(ctx context.Context) error { return f.side.Retire(ctx, true) }
	f.require(briefly(retire) != nil, "it ended without a majority of the config servers")
	primary.Kill()
	for _, member := range c.Config.Members {
		if member != primary {
			f.okay(member.Run(f.ctx, store.Doc("configureFailPoint", "stopReplProducer", "mode", "off")))
		}
	}
	f.ok(persist(f.ctx, func() error { return retire(f.ctx) }))
	f.side.Routers.Reopen(f.ctx) // as each does by itself within 30 s
	f.wantRatesWritable(entrances)
}
