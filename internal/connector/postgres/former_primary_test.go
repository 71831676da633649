package postgres_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/witness"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/pgtest"
)

func TestFirstRequestAfterAPromotionDoesNotReachTheOldPrimary(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	heir := f.server.NewStandby(t, "standby")
	f.config.ServeOnly = true
	f.listFirst(heir.Port)
	gateways := make([]fixture, 6) // their looks fall at different moments
	for i := range gateways {
		gateways[i] = *f
		gateways[i].side = f.open()
		f.ok(gateways[i].note("before"))
	}
	f.ok(heir.Promote(f.ctx))
	for _, g := range gateways {
		err := g.note("after")
		f.require(inDoubt(err) && side.Refused(err), "the write gave %v", err)
	}
	f.want(firstNote, "before")
}

// cutOffGateway opens the side as a gateway that has heard the control nodes once, with another port at the head of its URL.
func (f *fixture) cutOffGateway(port int) (told *witness.Witnesses) {
	told = new(witness.Witnesses)
	told.Hear(nil)
	f.config.ServeOnly, f.config.Reigns = true, told
	f.listFirst(port)
	f.eventually(func() bool { return f.note("before") == nil })
	return told
}

func TestGatewayWhoseStandbyHasShutDownNeedsNoControlNode(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.server.NewStandby(t, "standby")
	told := f.cutOffGateway(standby.Port)
	standby.Stop()
	f.eventually(func() bool { f.ok(f.note("alone")); return time.Since(told.Heard()) > 7*time.Second })

	f.ok(os.Remove(filepath.Join(standby.Dir, "data", "standby.signal")))
	f.ok(standby.Start(f.ctx))
	err := f.note("beside another primary")
	f.require(inDoubt(err) && side.Refused(err), "the write gave %v", err)
}

// A standby behind a firewall that rejects connections looks like one that has crashed, whether or not it is promoted.
func TestGatewayThatLosesAStandbyNeedsWordFromTheControlNodes(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	var behind atomic.Pointer[pgtest.Server]
	behind.Store(f.server.NewStandby(t, "standby"))
	link := *f
	var cut context.CancelFunc
	link.ctx, cut = context.WithCancel(f.ctx)
	port := link.alias(&behind)
	told := f.cutOffGateway(port)

	cut()
	f.eventually(func() bool {
		return f.on(behind.Load()).text("SELECT count(*) FROM pg_stat_activity WHERE application_name = 'tidemark'") == "0"
	})
	err := f.note("cut off")
	f.require(inDoubt(err) && side.Refused(err), "the write gave %v", err)
	f.require(inDoubt(f.execute(f.op(record.Get, "acct", 1)).Err), "a read was served")
	f.want(firstNote, "before")

	f.eventually(func() bool { told.Hear(nil); return f.note("told") == nil })
	f.eventually(func() bool { err = f.note("told long ago"); return inDoubt(err) })
	knownbug.Expect(t, "a healthy primary is not served without both a standby and the control nodes", "no control node says", err)
	f.ok(behind.Load().Promote(f.ctx))
	f.require(inDoubt(f.note("lost")), "the old primary is served")
}

func TestGatewayServesAgainWhenACrashedStandbyIsBack(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	standby := f.server.NewStandby(t, "standby")
	f.cutOffGateway(standby.Port)
	standby.Kill()
	f.require(inDoubt(f.note("cut off")), "the write was not in doubt")
	f.ok(standby.Start(f.ctx))
	f.eventually(func() bool { return f.note("every host answers") == nil })
}

func TestFirstRequestAfterAnAddressHasMovedDoesNotReachTheOldPrimary(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t), acct)
	heir := f.server.NewStandby(t, "standby")
	f.ok(heir.Promote(f.ctx))
	var behind atomic.Pointer[pgtest.Server]
	f.config.URL = strings.Replace(f.config.URL, fmt.Sprint(":", f.server.Port), fmt.Sprint(":", f.alias(&behind)), 1)
	f.config.ServeOnly = true
	for range 10 { // a look at the address may fall between the two writes
		behind.Store(f.server)
		f.side = f.open()
		f.ok(f.note("before"))
		behind.Store(heir)
		f.require(f.note("after") != nil || f.text(firstNote) != "after", "the old primary took the write")
	}
}

// A server that archives its log may have a standby that it knows nothing of.
func TestGatewayBehindAForwardedPortLogsInForNoRequest(t *testing.T) {
	t.Parallel()
	f := prepared(t, ownDatabase(t, "archive_mode = on", "archive_command = 'true'"), acct)
	var behind atomic.Pointer[pgtest.Server]
	behind.Store(f.server)
	f.config.URL = strings.Replace(f.config.URL, fmt.Sprint(":", f.server.Port), fmt.Sprint(":", f.alias(&behind)), 1)
	f.config.ServeOnly = true
	watcher := f.session(pgtest.Admin)
	logins := func() (n int) {
		f.ok(watcher.conn.QueryRow(f.ctx, "SELECT sessions FROM pg_stat_database WHERE datname = current_database()").Scan(&n))
		return n
	}
	before := logins()
	f.side = f.open()
	const requests = 200
	for range requests {
		f.ok(f.execute(f.op(record.Get, "acct", 1)).Err)
	}
	made := logins() - before
	f.require(made < requests/5, "%d reads made %d sessions", requests, made)
}

func TestGatewayWaitsForNoCancelRequestThatAProxyDrops(t *testing.T) {
	const cancelRequest = 80877102
	t.Parallel()
	f := prepared(t, ownDatabase(t, "archive_mode = on", "archive_command = 'true'"), acct)
	var served atomic.Int64
	meanwhile := make(chan int64, 100)
	port := f.listen(func(client net.Conn) {
		defer client.Close()
		from := bufio.NewReader(client)
		if head, err := from.Peek(8); err == nil && binary.BigEndian.Uint32(head[4:]) == cancelRequest {
			before := served.Load()
			_, _ = io.Copy(io.Discard, from) // until it is given up
			meanwhile <- served.Load() - before
		} else if server, err := net.Dial("tcp", fmt.Sprint("127.0.0.1:", f.server.Port)); err == nil {
			go func() { _, _ = io.Copy(server, from); server.Close() }()
			_, _ = io.Copy(client, server)
		}
	})
	f.config.URL = strings.Replace(f.config.URL, fmt.Sprint(":", f.server.Port), fmt.Sprint(":", port), 1)
	f.config.ServeOnly = true
	f.side = f.open()
	f.eventually(func() bool {
		f.ok(f.execute(f.op(record.Get, "acct", 1)).Err)
		served.Add(1)
		return len(meanwhile) > 0
	})
	reads := <-meanwhile
	f.require(reads > 1, "%d reads were served while a cancel request went unheard", reads)
}
