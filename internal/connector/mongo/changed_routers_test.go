package mongo

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// awaitRouters returns once each has reported to the config servers.
func (f *fixture) awaitRouters() {
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		known, err := f.cluster.Admin.Database("config").Collection("mongos").CountDocuments(f.ctx, doc())
		return int(known) == len(f.cluster.Routers), err
	}))
}

func TestRollbackGoesOnWithoutARouterThatIsDownForGood(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := withAudit(newFixture(t, c)).live()
	f.awaitRouters()
	c.Routers[0].Kill()
	f.ok(persist(f.ctx, func() error { return f.side.Ping(f.ctx) }))
	problems, err := f.side.routers.Problems(f.ctx)
	f.require(err == nil && len(problems) == 1, "just after a router has stopped, the problems are %v (%v)", problems, err)

	f.ok(persist(f.ctx, func() error { // A minute passes.
		_, err := c.Admin.Database("config").Collection("mongos").UpdateMany(f.ctx, doc(), doc("$set", doc("ping", time.Now().Add(-2*time.Minute))))
		return err
	}))
	f.ok(f.side.Rehearse(f.ctx))
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.rolledBack()
	f.ok(c.Routers[0].Start(f.ctx))
	f.wantAccess("rolled back", f.entrances(), access.None)
}

func TestSwitchGoesOnBesideARouterThatWasAdded(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := newFixture(t, c).live()
	f.awaitRouters()
	f.config.URL = f.database.URLThrough(mongotest.Migrator, c.Routers[0])
	knownbug.Expect(t, "a router that is added during a migration blocks every switch", "is not in the URL", f.open().Rehearse(f.ctx))
}
