package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// A router that has forgotten a user's rights, and cannot read them, lets the user's connections keep their old ones.
func TestIdleConnectionStaysFencedWithoutTheConfigServers(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	f.ok(c.HoldCaches(f.ctx))
	entrances := f.entrances()
	for i, db := range entrances {
		f.okay(db.Collection("accounts").InsertOne(f.ctx, accountDocument(int64(i))))
	}
	f.moveFence(side.Frozen, side.Closed)
	f.ok(c.Config.Members[0].Pause())
	for _, db := range entrances {
		_, err := db.Collection("accounts").InsertOne(f.ctx, accountDocument(9))
		f.require(store.HasCode(err, store.CodeUnauthorized), "a write to the closed side gave %v", err)
	}
}
