package e2e

import (
	"context"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/local"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

// Each restart makes a node a new member of etcd, so only the last of these backups knows the others as they then were.
func TestControlNodesLeadFromOneGoodDiskBesideThoseOfFormerMembers(t *testing.T) {
	cluster := startAccounts(t, "--control-nodes", "3")
	control := cluster.Role(node.Control)
	var backups []string
	for i, n := range control {
		backups = append(backups, filepath.Join(t.TempDir(), "disk"))
		awaitRejoined(t, cluster, n)
		check(t, n.Stop(), os.CopyFS(backups[i], os.DirFS(node.DataDir(n.Dir))), n.Start())
		awaitRejoined(t, cluster, n)
	}
	for _, erased := range []*local.Node{nil, control[1]} {
		for i, n := range control {
			check(t, n.Wipe())
			if n != erased { // as by a restart that was killed
				check(t, os.CopyFS(node.DataDir(n.Dir), os.DirFS(backups[i])))
			}
		}
		for _, n := range control {
			check(t, n.Start())
		}
		for _, n := range control {
			awaitRejoined(t, cluster, n)
		}
		expectLive(t, cluster, side.Source)
	}
	cluster.Must("cutover")
}

func TestControlNodesLeadThoughTwoRestartAsTheThirdJoins(t *testing.T) {
	cluster := startAccounts(t, "--control-nodes", "3")
	control := cluster.Role(node.Control)
	for i, into := range []time.Duration{10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond} {
		joining, second, third := control[i], control[(i+1)%3], control[(i+2)%3]
		check(t, joining.Wipe(), joining.Start())
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			if _, err := os.Stat(filepath.Join(node.DataDir(joining.Dir), "etcd", "member", "wal")); err == nil {
				break
			}
		}
		time.Sleep(into)
		check(t, second.Pause(), third.Pause(), second.Kill(), third.Kill(), second.Start(), third.Start())
		for _, n := range control {
			awaitRejoined(t, cluster, n)
		}
	}
}

// slowLink stands before a node's peer port, on whose connections etcd sends its messages.
type slowLink struct{ since atomic.Pointer[time.Time] }

func (l *slowLink) serve(listener net.Listener, port string) {
	for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
		go func() {
			defer caller.Close()
			if member, err := new(net.Dialer).DialContext(context.Background(), "tcp", port); err == nil {
				go func() { _, _ = io.Copy(member, caller); _ = member.Close() }()
				l.delay(caller, member)
			}
		}()
	}
}

// delay grows slowly, so that raft sees no gap between two heartbeats.
func (l *slowLink) delay(to io.Writer, from io.Reader) {
	line := make(chan func(), 1<<14)
	go func() {
		defer close(line)
		for {
			data := make([]byte, 4096)
			n, err := from.Read(data)
			if err != nil {
				return
			}
			due := time.Now()
			if since := l.since.Load(); since != nil {
				due = due.Add(min(1500*time.Millisecond, time.Since(*since)))
			}
			line <- func() { time.Sleep(time.Until(due)); _, _ = to.Write(data[:n]) }
		}
	}()
	for deliver := range line {
		deliver()
	}
}

func startBehindLinks(t *testing.T) (*clitest.Cluster, []*local.Node, []slowLink) {
	cluster := startAccounts(t, "--control-nodes", "3")
	control, links := cluster.Role(node.Control), make([]slowLink, 3)
	spare := must(ports.Find(t.Context(), len(control)))(t)
	t.Cleanup(spare.Release)
	for i, n := range control {
		check(t, n.Kill())
		listen := &n.Argv[slices.Index(n.Argv, "--peer-listen")+1]
		listener := must(new(net.ListenConfig).Listen(t.Context(), "tcp", *listen))(t)
		t.Cleanup(func() { _ = listener.Close() })
		*listen = ports.Address(spare.Base + i)
		go links[i].serve(listener, *listen)
	}
	for _, n := range control {
		check(t, n.Start())
	}
	return cluster, control, links
}

func TestControlNodeRejoinsBesideASlowOne(t *testing.T) {
	cluster, control, links := startBehindLinks(t)
	for i := range control {
		for _, member := range control {
			awaitRejoined(t, cluster, member)
		}
		joining := control[(i+1)%3]
		check(t, joining.Kill())
		links[i].since.Store(new(time.Now().Add(-time.Minute)))
		check(t, joining.Start())
		clitest.Eventually(t, joining.Name+" to rejoin", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			defer cancel()
			_, err := api.GetRoute.Do(ctx, api.NewClient(clitest.Network(t), []string{joining.Address}), api.RouteRequest{After: -1})
			return err == nil
		})
		links[i].since.Store(nil)
	}
}

// Each link is slow in turn, so one of them is that of etcd's leader.
func TestControlNodesAnswerWhileOneOfThemIsSlow(t *testing.T) {
	cluster, control, links := startBehindLinks(t)
	givesRoute := func(n *local.Node) bool {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := api.GetRoute.Do(ctx, api.NewClient(clitest.Network(t), []string{n.Address}), api.RouteRequest{After: -1})
		return err == nil
	}
	for i, n := range control {
		for _, member := range control { // two that are prompt must be there to elect another
			awaitRejoined(t, cluster, member)
		}
		links[i].since.Store(new(time.Now()))
		time.Sleep(2 * time.Second) // until the delay has grown
		clitest.Eventually(t, "a route beside a slow "+n.Name, func() bool { return givesRoute(control[(i+1)%3]) })
		links[i].since.Store(nil)
	}
	check(t, control[1].Kill(), control[2].Kill())
	if givesRoute(control[0]) {
		t.Error("a control node that is cut off from the others gave a route")
	}
}
