package mongo

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestURLOfOneMemberFollowsThePrimary(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 2, CacheGiB: 0.25})
	f := newFixture(t, c).copying().copied()
	first, err := c.Sets[0].Primary(f.ctx)
	f.ok(err)
	f.config.URL = f.database.URLThrough(mongotest.Migrator, first) + "?directConnection=true"
	f.side = f.open()
	f.okay(first.Run(f.ctx, store.Doc("replSetStepDown", 300, "secondaryCatchUpPeriodSecs", 30)))
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	f.ok(persist(ctx, func() error { return f.side.Rehearse(ctx) }))
	f.ok(f.apply(f.put(account(1, 1, "after the election"))))
	f.wantRows(account(1, 1, "after the election"))
}

// proxyOnly reaches one member, and only by the name proxy.
type proxyOnly struct {
	member atomic.Pointer[mongotest.Process]
}

func (p *proxyOnly) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if address != "proxy:1" {
		return nil, errors.New("no route to host")
	}
	return new(net.Dialer).DialContext(ctx, network, p.member.Load().Addr)
}

func TestURLOfAProxyIsKeptToWhereNoMemberIsReachedByName(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25, NoAuth: true})
	f := &fixture{TB: t, ctx: t.Context()}
	first, err := c.Sets[0].Primary(f.ctx)
	f.ok(err)
	proxy := new(proxyOnly)
	proxy.member.Store(first)
	client, _, err := store.Connect(f.ctx, "mongodb://proxy:1/ledger?directConnection=true", proxy)
	f.ok(err)
	defer func() { _ = client.Disconnect(f.ctx) }()
	// The proxy passes to another member before that one is elected.
	for _, member := range c.Sets[0].Members {
		if member != first {
			proxy.member.Store(member)
		}
	}
	f.ok(persist(f.ctx, func() error { // It refuses until it has become a secondary.
		_, err := proxy.member.Load().Run(f.ctx, store.Doc("replSetFreeze", 300))
		return err
	}))
	first.Kill()
	ctx, cancel := context.WithTimeout(f.ctx, 30*time.Second)
	defer cancel()
	f.ok(persist(ctx, func() error { return client.Ping(ctx, nil) }))
}
