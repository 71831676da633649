// Package rowstoretest runs a row store inside a test's process, with real
// sockets and disks. Its nodes accept tampering.
package rowstoretest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/engine/reader"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/primary"
	"github.com/tidemark/tidemark/internal/engine/rowstore/storage"
)

// Options shapes a cluster. A count that is zero means one.
type Options struct {
	Replicas, Groups, Copies int
	// Primary may tune the primary. Start fills in its place in the cluster.
	Primary primary.Config
	// FlushEvery is storage.Config's.
	FlushEvery time.Duration
}

// Cluster is a running row store. It stops when the test ends.
type Cluster struct {
	URL string
	// Network is for the test's clients.
	Network   *transport.Network
	Topology  layout.Topology
	Primaries []*Node
	Storage   []*Node
}

// Start starts a cluster. Its clients wait for it to serve.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c, dir := &Cluster{Network: new(transport.Network)}, t.TempDir()
	t.Cleanup(c.Network.Close)
	c.Topology.Copies = cmp.Or(options.Copies, 1)
	for i := range cmp.Or(options.Replicas, 1) {
		node := newNode(t, filepath.Join(dir, fmt.Sprint("primary", i)))
		node.run = func(ctx context.Context, listener net.Listener, network *transport.Network) error {
			config := options.Primary
			config.Dir, config.Listener, config.Network = node.Dir, listener, network
			config.Replica, config.Topology, config.AllowTamper = i, c.Topology, true
			return primary.Run(ctx, config)
		}
		c.Primaries, c.Topology.Primaries = append(c.Primaries, node), append(c.Topology.Primaries, node.Address)
	}
	for i := range cmp.Or(options.Groups, 1) * c.Topology.Copies {
		node := newNode(t, filepath.Join(dir, fmt.Sprint("storage", i)))
		node.run = func(ctx context.Context, listener net.Listener, network *transport.Network) error {
			config := storage.Config{
				Dir: node.Dir, Listener: listener, Network: network,
				Node: i, Topology: c.Topology, AllowTamper: true, FlushEvery: options.FlushEvery,
			}
			config.Reader = func(ctx context.Context, link reader.Link) error { return storage.RunReader(ctx, config, link) }
			return storage.Run(ctx, config)
		}
		c.Storage, c.Topology.Storage = append(c.Storage, node), append(c.Topology.Storage, node.Address)
	}
	c.URL = "rowstore://" + strings.Join(c.Topology.Primaries, ",")
	for _, nodes := range [][]*Node{c.Primaries, c.Storage} {
		for _, node := range nodes {
			node.Start()
		}
	}
	return c
}

// Node is one node of a cluster. Its methods are for one goroutine at a time.
type Node struct {
	Dir, Address string

	t       testing.TB
	port    *port
	run     func(context.Context, net.Listener, *transport.Network) error
	stop    func()
	cutFrom atomic.Value
}

func newNode(t testing.TB, dir string) *Node {
	p, err := openPort(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	node := &Node{Dir: dir, Address: p.Addr().String(), t: t, port: p}
	t.Cleanup(func() {
		node.Stop()
		_ = p.Close()
	})
	return node
}

// Start starts the node, which must be stopped.
func (n *Node) Start() {
	ctx, cancel := context.WithCancel(context.Background())
	network, listener, done := &transport.Network{Intercept: n.link}, n.port.attach(), make(chan struct{})
	go func() {
		defer close(done)
		defer network.Close()
		defer listener.Close()
		if err := n.run(ctx, listener, network); err != nil {
			n.t.Errorf("node %s: %v", filepath.Base(n.Dir), err)
		}
	}()
	n.stop = func() {
		n.Resume()
		cancel()
		<-done
	}
}

// Stop stops the node if it runs.
func (n *Node) Stop() {
	if n.stop != nil {
		n.stop()
		n.stop = nil
	}
}

// Pause holds up all that passes through the node's port, as if it had frozen.
// Connections that the node itself has made go on.
func (n *Node) Pause() { n.port.pause() }

// Resume ends a pause.
func (n *Node) Resume() { n.port.resume() }

// Erase stops the node and empties its disk.
func (n *Node) Erase() {
	n.Stop()
	if err := os.RemoveAll(n.Dir); err != nil {
		n.t.Fatal(err)
	}
}

// Backup copies the node's disk, with the node stopped meanwhile. It returns a
// function that restarts the node on that old disk.
func (n *Node) Backup() (revert func()) {
	copyDir := func(to, from string) {
		if err := os.CopyFS(to, os.DirFS(from)); err != nil {
			n.t.Fatal(err)
		}
		n.Start()
	}
	backup := n.t.TempDir()
	n.Stop()
	copyDir(backup, n.Dir)
	return func() {
		n.Erase()
		copyDir(n.Dir, backup)
	}
}

// CutFrom loses, from now on, all that the node sends on its own connections to another.
func (n *Node) CutFrom(other *Node) { n.cutFrom.Store(other.Address) }

func (n *Node) link(address string, conn net.Conn) net.Conn { return link{conn, n, address} }

type link struct {
	net.Conn
	from *Node
	to   string
}

func (l link) Write(b []byte) (int, error) {
	if l.from.cutFrom.Load() == l.to {
		return len(b), nil
	}
	return l.Conn.Write(b)
}
