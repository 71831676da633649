// Package storage is a storage node of the row store. It follows its group's
// slice of the primary's log into Pebble, and serves reads and scans.
//
// # Concurrency
//
// One goroutine applies the log, and takes a Pebble snapshot after each commit.
// Reads see only those snapshots, so each knows its exact position, and waits
// until the node has reached the position that it names. Whatever changes rows
// holds node.writing. A turnstile bounds the reads that run and those that wait.
// Scans and scrubs that give way run in a second process: see package reader.
//
// # Stored keys
//
//	'm'                  version u8, group u32, groups u32, log index u64, epoch u64
//	'r' table u32, key   the row
//	's' table u32, key   the row's xxh3, u64, or the 9 bytes of a damaged row's brand
//	'd' table u32, key   the end of a damaged span that starts at key
//
// Numbers are big-endian. A sum is written with its row but lands in other
// files, so a scrub finds a removed row as well as a changed one, and a write
// never has to read.
package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/lsm"
	"github.com/tidemark/tidemark/internal/engine/reader"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// Config describes one storage node.
type Config struct {
	Dir string
	// Listen defaults to the node's address in Topology. Listener, if set, takes its place.
	Listen   string
	Listener net.Listener
	// Node is this node's place in Topology.Storage.
	Node        int
	Topology    layout.Topology
	Network     *transport.Network
	AllowTamper bool
	// CacheBytes is the memory for Pebble's tables and cache. The default is 512 MiB.
	CacheBytes int64
	// FlushEvery bounds how much of the log a restart reads again, and so how
	// much the primary keeps. The default is 30 s.
	FlushEvery time.Duration
	// Reader starts what calls RunReader.
	Reader reader.Launcher
}

type node struct {
	rowpb.UnimplementedStorageServer
	config        Config
	group, groups int
	options       *pebble.Options
	db            *lsm.DB
	losses        *loss.Record
	history       *history
	primary       *wire.Primary
	peers         *wire.Group
	gets, scans   *turnstile
	reader        *reader.Client

	// stranded says that the disk is empty, the log has been trimmed, and the group has no other node.
	stranded  atomic.Bool
	forgoings chan forgoing

	writing sync.Mutex
	// noting keeps a read's note of damage and the commit of a rewrite apart.
	noting sync.Mutex
	// flushed is a log index that the disk has reached durably.
	flushed atomic.Uint64
	// flushedAt is when it last was, in Unix nanoseconds.
	flushedAt atomic.Int64
}

// Run runs the node until ctx ends, and then returns nil. It gets past damaged
// files as package loss describes.
func Run(ctx context.Context, config Config) error {
	for {
		n, err := newNode(config)
		if err != nil {
			return err
		}
		if err = n.run(ctx); !lsm.IsDamage(err) || ctx.Err() != nil {
			return err
		}
		slog.Error("the storage node has stopped, to replace its files", "node", config.Node, "error", err)
		if failure := n.salvage(ctx); failure != nil {
			return errors.Join(err, failure)
		}
		if config.Listener != nil {
			_ = config.Listener.Close()
			config.Listen, config.Listener = config.Listener.Addr().String(), nil
		}
	}
}

func (n *node) rowsDir() string { return filepath.Join(n.config.Dir, "rows") }

func (n *node) run(ctx context.Context) (err error) {
	config := n.config
	// Pebble makes its files readable by all.
	if err := errors.Join(os.MkdirAll(config.Dir, 0o700), os.Chmod(config.Dir, 0o700)); err != nil {
		return err
	}
	if n.losses, err = loss.Open(config.Dir, len(n.peers.Nodes) > 0); err != nil {
		return err
	}
	if err := loss.FinishReplace(n.rowsDir()); err != nil {
		return err
	}
	if n.db, err = lsm.Open(n.rowsDir(), n.options, byte(rowSpace)); err != nil {
		return err
	}
	n.db.AllowCheckpoints()
	defer func() {
		n.history.reset(point{}, nil)
		err = errors.Join(err, n.db.Close())
	}()
	at, err := n.readMark()
	if err != nil {
		return fmt.Errorf("%s: %w", config.Dir, err)
	}
	n.history.reset(at, n.db.NewSnapshot())
	n.flushed.Store(at.index)

	listener := config.Listener
	if listener == nil {
		if listener, err = config.Network.Listen(ctx, config.Listen); err != nil {
			return err
		}
	}
	server, host := config.Network.NewServer(), reader.NewHost(checkpointsDir(config.Dir), n, config.Reader)
	rowpb.RegisterStorageServer(server, n)
	host.Register(server)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return transport.Serve(ctx, server, host.Share(listener)) })
	tasks.Go(func() error { return host.Run(ctx) })
	tasks.Go(func() error { return n.report(ctx) })
	n.follow(ctx)
	return errors.Join(tasks.Wait(), n.flush())
}

func newNode(config Config) (*node, error) {
	topology := config.Topology
	if err := topology.Validate(); err != nil {
		return nil, err
	}
	if config.Node < 0 || config.Node >= len(topology.Storage) {
		return nil, fmt.Errorf("there is no storage node %d among %d", config.Node, len(topology.Storage))
	}
	self, group := topology.Storage[config.Node], topology.GroupOf(config.Node)
	config.Listen, config.FlushEvery = cmp.Or(config.Listen, self), cmp.Or(config.FlushEvery, 30*time.Second)
	others := slices.DeleteFunc(slices.Clone(topology.Members(group)), func(address string) bool { return address == self })
	peers, err := wire.DialGroup(config.Network, others)
	h := newHistory()
	gets, scans := newTurnstiles(h)
	return &node{
		config: config, group: group, groups: topology.Groups(),
		options: diskOptions(cmp.Or(config.CacheBytes, 512<<20)),
		history: h, forgoings: make(chan forgoing), gets: gets, scans: scans,
		primary: wire.NewPrimary(config.Network, topology.Primaries),
		peers:   peers,
		reader:  &reader.Client{Network: config.Network, Address: self},
	}, err
}
