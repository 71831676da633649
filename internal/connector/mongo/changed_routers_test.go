package mongo

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// awaitRouters returns once each has reported to the config servers.
func (f *fixture) awaitRouters() {
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		known, err := f.cluster.Admin.Database("config").Collection("mongos").CountDocuments(f.ctx, store.Doc())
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
	problems, err := f.side.Routers.Problems(f.ctx)
	f.require(err == nil && len(problems) == 1, "just after a router has stopped, the problems are %v (%v)", problems, err)

	f.ok(persist(f.ctx, func() error { // A minute passes.
		_, err := c.Admin.Database("config").Collection("mongos").UpdateMany(f.ctx, store.Doc(), store.Doc("$set", store.Doc("ping", time.Now().Add(-2*time.Minute))))
		return err
	}))
	f.ok(f.side.Rehearse(f.ctx))
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.rolledBack()
	f.ok(c.Routers[0].Start(f.ctx))
	f.wantAccess("rolled back", f.entrances(), access.None)
}

// routerNames leads the name that a router reports to that router, whatever this machine is called.
type routerNames struct {
	cluster *mongotest.Cluster
	unknown atomic.Bool
}

func (n *routerNames) DialContext(ctx context.Context, network, name string) (net.Conn, error) {
	_, port, _ := net.SplitHostPort(name)
	for _, router := range n.cluster.Routers {
		if _, own, _ := net.SplitHostPort(router.Addr); own == port && !n.unknown.Load() {
			return new(net.Dialer).DialContext(ctx, network, router.Addr)
		}
	}
	return nil, errors.New("no such host")
}

func TestSwitchGoesOnBesideARouterThatWasAdded(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 1, CacheGiB: 0.25})
	f := withAudit(newFixture(t, c)).live()
	f.awaitRouters()
	f.config.URL = f.database.URLThrough(mongotest.Migrator, c.Routers[0])
	names := &routerNames{cluster: c}
	reopen := func() {
		f.side = f.open()
		f.side.Added.Dialer = names
	}
	reopen()
	names.unknown.Store(true)
	knownbug.Expect(t, "an added router whose name leads nowhere blocks every switch", "is not in the URL", f.side.Rehearse(f.ctx))
	names.unknown.Store(false)
	f.ok(f.side.Rehearse(f.ctx))

	entrances := f.entrances()
	f.wantAccess("live", entrances, access.Write)
	reopen()
	f.rolledBack().wantAccess("rolled back", entrances, access.None)
	f.moveFence(side.Sealed, side.Live)
	f.wantAccess("live again", entrances, access.Write)

	f.rolledBack().wantAccess("rolled back again", entrances, access.None)
	reopen() // This process has not looked for routers.
	f.moveFence(side.Sealed, side.Live)
	f.keep()
	f.ok(persist(f.ctx, func() error {
		_, err := entrances[1].Collection("accounts").CountDocuments(f.ctx, store.Doc())
		return err
	}))
}
