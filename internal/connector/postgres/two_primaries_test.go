package postgres_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/postgres"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

// listFirst opens the side with another port at the head of its URL.
func (f *fixture) listFirst(port int) {
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", port, ","), 1)
	f.side = f.open()
}

func (f *fixture) note(text string) error {
	put := f.put("acct", 1, 0, text)
	return f.execute(record.Op{Kind: record.Put, Table: put.Table, Key: put.Key, Row: put.Row}).Err
}

const firstNote = "SELECT note FROM acct WHERE id = 1"

func inDoubt(err error) bool {
	return strings.Contains(fmt.Sprint(err), "in doubt which PostgreSQL server")
}

// claimAsAdvised runs the statement that an error names.
func (f *fixture) claimAsAdvised(err error) {
	f.Helper()
	f.require(inDoubt(err), "got %v, and no doubt about the primary", err)
	f.ok(f.run(f.ctx, pgtest.Migrator, strings.Split(err.Error(), "`")[1]))
}

func TestNothingIsServedOrSwitchedBetweenTwoPrimaries(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	promoted := f.on(f.server.NewStandby(t, "standby"))
	f.listFirst(promoted.server.Port)
	log := f.openLog(f.start)
	f.ok(f.note("before"))
	f.ok(promoted.server.Promote(f.ctx))
	f.eventually(func() bool { return inDoubt(f.side.Rehearse(f.ctx)) })
	err := f.note("between")
	f.require(inDoubt(err) && side.Refused(err), "the gateway's write gave %v", err)
	_, err = f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: 1, Step: side.Frozen})
	f.require(inDoubt(err), "the freeze gave %v", err)
	f.eventually(func() bool { _, err := log.Next(f.ctx); return err != nil })

	promoted.server.Stop()
	err = f.note("while the later one is away")
	f.require(inDoubt(err), "the gateway's write gave %v", err)
	f.ok(promoted.server.Start(f.ctx))

	// A restart of the earlier one does not settle it either.
	f.eventually(func() bool { return strings.Contains(fmt.Sprint(f.side.Rehearse(f.ctx)), "both") })
	f.require(inDoubt(f.side.Rehearse(f.ctx)), "the doubt has ended by itself")
	f.server.Stop()
	f.eventually(func() bool { _, err := f.side.Fence(f.ctx, 0); return err == nil })
	f.ok(f.server.Start(f.ctx))
	f.eventually(func() bool { _, err := f.side.Fence(f.ctx, 0); return inDoubt(err) })

	f.claimAsAdvised(err)
	f.confirmIf(func() bool { return true })
	f.eventually(func() bool { return f.note("after") == nil })
	f.want(firstNote, "after")
	promoted.want(firstNote+" AND note = 'after'", "")
	f.ok(f.side.Rehearse(f.ctx))
	f.cutOver()
}

func TestOldPrimaryThatComesBackIsNotUsed(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	heir := f.on(f.server.NewStandby(t, "standby"))
	heir.listFirst(f.server.Port)
	heir.cutOver()
	heir.awaitReplayOf(f)
	f.server.Kill()
	f.ok(heir.server.Promote(f.ctx))
	f.eventually(func() bool { _, err := heir.side.Fence(f.ctx, 0); return err == nil })
	f.ok(f.server.Start(f.ctx))

	// Neither replay nor the gateway has had a connection so far.
	f.ok(heir.apply(f.put("acct", 1, 0, "replayed")))
	heir.want(firstNote, "replayed")
	var err error
	f.eventually(func() bool { err = heir.side.Rehearse(f.ctx); return inDoubt(err) })
	heir.claimAsAdvised(err)
	f.eventually(func() bool { return !inDoubt(heir.side.Rehearse(f.ctx)) })
	heir.move(side.Sealed, side.Live)
	f.ok(heir.note("served"))
	heir.want(firstNote, "served")

	heir.server.Kill()
	f.eventually(func() bool { return inDoubt(heir.note("lost")) })
	f.want(firstNote, "x")
}

func TestSwitchIsRefusedBesideAPromotedStandbyThatIsNoHostOfTheURL(t *testing.T) {
	f, promoted := withStandby(t)
	f.ok(f.side.Rehearse(f.ctx))
	f.ok(promoted.server.Promote(f.ctx))
	var err error
	f.eventually(func() bool { err = f.side.Rehearse(f.ctx); return err != nil })
	f.ok(f.note("still served"))
	f.claimAsAdvised(err)
	f.eventually(func() bool { return f.side.Rehearse(f.ctx) == nil })
}

// listen returns the port of a listener that gives each connection to serve.
func (f *fixture) listen(serve func(net.Conn)) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	f.ok(err)
	context.AfterFunc(f.ctx, func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(f.ctx, func() { conn.Close() })
			go serve(conn)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}

// alias returns a port at which each new connection reaches the server of the moment.
func (f *fixture) alias(to *atomic.Pointer[pgtest.Server]) int {
	return f.listen(func(client net.Conn) {
		defer client.Close()
		if server, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", to.Load().Port)); err == nil {
			go func() { _, _ = io.Copy(server, client); server.Close() }()
			_, _ = io.Copy(client, server)
		}
	})
}

func TestBusyConnectionsFollowAnAddressThatHasMoved(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	heir := f.on(f.server.NewStandby(t, "standby"))
	var behind atomic.Pointer[pgtest.Server]
	behind.Store(f.server)
	f.config.URL = strings.Replace(f.config.URL, fmt.Sprint(":", f.server.Port), fmt.Sprint(":", f.alias(&behind)), 1)
	f.config.ServeOnly = true
	f.side = f.open()
	f.ok(f.note("before"))
	f.ok(heir.server.Promote(f.ctx))
	heir.confirm()
	behind.Store(heir.server)
	f.eventually(func() bool { return f.note("moved") == nil && heir.text(firstNote) == "moved" })
}

func TestSilentHostAndSecondAddressOfThePrimaryAreInNobodysWay(t *testing.T) {
	f := parallel(t, acct)
	var behind atomic.Pointer[pgtest.Server]
	behind.Store(f.server)
	f.config.URL += "&connect_timeout=3600"
	f.listFirst(f.alias(&behind))
	f.listFirst(f.listen(func(net.Conn) {}))
	f.ok(f.note("served"))
	f.ok(f.side.Rehearse(f.ctx))
	f.cutOver()
}

func TestURLOfTwoUnrelatedPrimariesIsRefused(t *testing.T) {
	t.Parallel()
	f := unprepared(t, ownDatabase(t), "")
	f.config.URL = strings.Replace(f.config.URL, "@", fmt.Sprint("@127.0.0.1:", pgtest.New(t).Port, ","), 1)
	f.eventually(func() bool {
		s, err := postgres.Open(f.ctx, f.config)
		if err == nil {
			s.Close()
		}
		return inDoubt(err)
	})
}
