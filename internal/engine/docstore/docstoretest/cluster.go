// Package docstoretest runs a document store inside a test's own process, on
// real sockets and files.
package docstoretest

import (
	"context"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/base/ports"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/engine/docstore"
)

// Cluster is a running store that allows tampering. One goroutine at a time may
// call its methods.
type Cluster struct {
	URL     string
	Network *transport.Network
	// Addresses holds each shard's replicas.
	Addresses [][]string

	t     testing.TB
	dir   string
	stops map[[2]int]func()
	// cuts has the pairs of shards whose links are cut.
	cuts sync.Map
}

// Start starts a store, which ends with the test.
func Start(t testing.TB, shards, replicas int) *Cluster {
	t.Helper()
	c := &Cluster{Network: new(transport.Network), Addresses: make([][]string, shards), t: t, dir: t.TempDir(), stops: map[[2]int]func(){}}
	// No outgoing connection takes one of these while its node is stopped.
	reserved, err := ports.Find(t.Context(), shards*replicas)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(reserved.Release)
	t.Cleanup(func() {
		for _, stop := range c.stops {
			stop()
		}
		c.Network.Close()
	})
	listeners := map[[2]int]net.Listener{}
	for shard := range shards {
		for replica := range replicas {
			listener := c.listen(ports.Address(reserved.Base + len(listeners)))
			listeners[[2]int{shard, replica}] = listener
			c.Addresses[shard] = append(c.Addresses[shard], listener.Addr().String())
		}
	}
	for place, listener := range listeners {
		c.run(place[0], place[1], listener)
	}
	c.URL = "docstore://" + strings.Join(c.Addresses[0], ",")
	return c
}

func (c *Cluster) listen(address string) net.Listener {
	listener, err := c.Network.Listen(context.Background(), address)
	if err != nil {
		c.t.Fatal(err)
	}
	return listener
}

func (c *Cluster) nodeDir(shard, replica int) string {
	return filepath.Join(c.dir, fmt.Sprintf("shard%d-%d", shard, replica))
}

func (c *Cluster) run(shard, replica int, listener net.Listener) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() {
		network := &transport.Network{Intercept: func(address string, conn net.Conn) net.Conn { return c.link(shard, address, conn) }}
		defer network.Close()
		done <- docstore.Run(ctx, docstore.Config{
			Shards: c.Addresses, Shard: shard, Replica: replica, Dir: c.nodeDir(shard, replica),
			Listener: listener, Network: network, AllowTamper: true,
		})
	}()
	c.stops[[2]int{shard, replica}] = func() {
		cancel()
		if err := <-done; err != nil {
			c.t.Errorf("replica %d of shard %d: %v", replica, shard, err)
		}
	}
}

// Stop stops a node, if it is running.
func (c *Cluster) Stop(shard, replica int) {
	if stop := c.stops[[2]int{shard, replica}]; stop != nil {
		stop()
		delete(c.stops, [2]int{shard, replica})
	}
}

// Restart stops a node and starts it again.
func (c *Cluster) Restart(shard, replica int) {
	c.Stop(shard, replica)
	c.run(shard, replica, c.listen(c.Addresses[shard][replica]))
}

// Erase stops a node and removes its files.
func (c *Cluster) Erase(shard, replica int) {
	c.Stop(shard, replica)
	if err := os.RemoveAll(c.nodeDir(shard, replica)); err != nil {
		c.t.Fatal(err)
	}
}

// Trimmed fails while a node has the start of its log, from which it could refill a peer with no snapshot.
func (c *Cluster) Trimmed(shard, replica int) error {
	const firstSegment = "log/segments/0000000000000001.seg"
	if _, err := os.Stat(filepath.Join(c.nodeDir(shard, replica), firstSegment)); err == nil {
		return fmt.Errorf("replica %d of shard %d still has %s", replica, shard, firstSegment)
	}
	return nil
}

// Replace stops a node and gives it these files in place of its own.
func (c *Cluster) Replace(shard, replica int, files fs.FS) {
	c.Erase(shard, replica)
	if err := os.CopyFS(c.nodeDir(shard, replica), files); err != nil {
		c.t.Fatal(err)
	}
}

// BackUp stops a node, copies its files, and starts it again. It returns how to restart the node from that copy.
func (c *Cluster) BackUp(shard, replica int) (putBack func()) {
	c.Stop(shard, replica)
	backup := c.t.TempDir()
	if err := os.CopyFS(backup, os.DirFS(c.nodeDir(shard, replica))); err != nil {
		c.t.Fatal(err)
	}
	c.Restart(shard, replica)
	return func() {
		c.Replace(shard, replica, os.DirFS(backup))
		c.Restart(shard, replica)
	}
}
