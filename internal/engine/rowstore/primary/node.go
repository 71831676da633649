// Package primary is a replica of the row store's primary, which puts every
// commit in one ordered log. It stores no rows: storage nodes do, by following
// the log. Its own state is the tables, the migration's fence, cursors and spool, and
// how much of the log its readers still need.
//
// # Concurrency
//
// On the leader one goroutine, the sequencer, makes every decision. In a round
// it takes all the work that has queued, runs it against a cache of recent rows,
// logs the effects as one entry, and waits for that to commit. A transaction that
// needs a row outside the cache leaves the round at once; its caller fetches the
// row and queues it again. A client may send the rows along, to spare the primary that.
// The state is immutable, and each entry makes a new one.
//
// # Files
//
//	log/    the replicated log; an entry is a version byte and a rowpb.Entry
//	state   a version byte, a rowpb.State, and their xxh3 as a big-endian u64
package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
	"github.com/tidemark/tidemark/internal/engine/rowstore/layout"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// Config describes one replica.
type Config struct {
	Dir string
	// Listen defaults to the replica's address in Topology. Listener, if set, takes its place.
	Listen   string
	Listener net.Listener
	// Replica is this replica's place in Topology.Primaries.
	Replica     int
	Topology    layout.Topology
	Network     *transport.Network
	AllowTamper bool
	// CacheBytes bounds the cache of recent rows, and that of recent log
	// entries. The default is 256 MiB for each.
	CacheBytes int64
	// MinLogBytes of the log are kept though no reader needs them, for a storage
	// node that returns with an old disk. The default is 256 MiB.
	MinLogBytes int64
	// MaxLogBytes is the most log that is kept for a migration or for a copy
	// that is behind. If a whole storage group falls this far behind, writes are
	// refused instead. The default is 32 GiB.
	MaxLogBytes int64
}

type node struct {
	rowpb.UnimplementedPrimaryServer
	config  Config
	log     *raftlog.Log
	storage wire.Groups
	feed    *feed
	state   atomic.Pointer[state]

	// terms has the latest term that the replica leads in, or 0.
	terms     chan uint64
	sequencer atomic.Pointer[sequencer]
	// failedGroups has a storage group from which a fetch has failed.
	failedGroups chan int
	// lastWritten is the latest entry with changes that this run has applied.
	lastWritten atomic.Uint64
	// These add up the gaps of the open streams of the log, in nanoseconds.
	storageGaps, feedGaps atomic.Int64

	saving sync.Mutex
	// saved is the log index of the state file.
	saved uint64
}

// Run runs the replica until ctx ends, and then returns nil. One whose files are damaged starts again empty, if its peers are sound.
func Run(ctx context.Context, config Config) error {
	for {
		n, err := open(config)
		if err == nil {
			if err = n.run(ctx); config.Listener != nil {
				config.Listen, config.Listener = config.Listener.Addr().String(), nil
			}
		}
		if !errors.Is(err, raftlog.ErrCorrupt) || len(config.Topology.Primaries) == 1 || ctx.Err() != nil {
			return err
		}
		slog.Error("the replica has stopped, to replace its files", "error", err)
		if failure := salvage(ctx, config); failure != nil {
			return errors.Join(err, failure)
		}
	}
}

func salvage(ctx context.Context, config Config) error {
	if err := raftlog.NewGroup(config.Network, config.peers()).AwaitStandIns(ctx); err != nil {
		return err
	}
	if err := os.RemoveAll(config.statePath()); err != nil {
		return err
	}
	return loss.Replace(config.logDir(), func(string) error { return nil })
}

func (c Config) logDir() string    { return filepath.Join(c.Dir, "log") }
func (c Config) statePath() string { return filepath.Join(c.Dir, "state") }

func (n *node) run(ctx context.Context) error {
	config := n.config
	server := config.Network.NewServer()
	n.log.Register(server)
	rowpb.RegisterPrimaryServer(server, n)
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return n.log.Run(ctx) })
	tasks.Go(func() error { return wire.Serve(ctx, config.Network, server, config.Listener, n.config.Listen) })
	tasks.Go(func() error { return n.keepHouse(ctx) })
	tasks.Go(func() error { return n.keepInReach(ctx) })
	n.leadWhenElected(ctx)
	return tasks.Wait()
}

func open(config Config) (n *node, err error) {
	topology := config.Topology
	if err := topology.Validate(); err != nil {
		return nil, err
	}
	if config.Replica < 0 || config.Replica >= len(topology.Primaries) {
		return nil, fmt.Errorf("the primary has no replica %d among %d", config.Replica, len(topology.Primaries))
	}
	config.Listen = cmp.Or(config.Listen, topology.Primaries[config.Replica])
	config.CacheBytes = cmp.Or(config.CacheBytes, 256<<20)
	config.MinLogBytes, config.MaxLogBytes = cmp.Or(config.MinLogBytes, 256<<20), cmp.Or(config.MaxLogBytes, 32<<30)
	n = &node{config: config, feed: newFeed(config.CacheBytes), terms: make(chan uint64, 1), failedGroups: make(chan int, 1)}
	if n.storage, err = wire.DialGroups(config.Network, topology); err != nil {
		return nil, err
	}
	if err := errors.Join(os.MkdirAll(config.Dir, 0o700), loss.FinishReplace(config.logDir())); err != nil {
		return nil, err
	}
	if err := n.loadState(); err != nil {
		return nil, err
	}
	n.log, err = raftlog.Open(raftlog.Config{
		Dir: config.logDir(), Peers: topology.Primaries, Self: config.Replica, Network: config.Network,
		Applied: n.saved, SegmentBytes: min(64<<20, config.MinLogBytes/4),
	}, machine{n})
	return n, err
}

// leadWhenElected runs a sequencer for each term that the replica leads in.
func (n *node) leadWhenElected(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	stop := func() {}
	for {
		select {
		case <-ctx.Done():
			stop()
			return
		case term := <-n.terms:
			stop()
			running.Wait()
			if term != 0 {
				leading, cancel := context.WithCancel(ctx)
				stop = cancel
				s := newSequencer(n, term)
				n.sequencer.Store(s)
				running.Go(func() { s.run(leading) })
			}
		}
	}
}

func (n *node) notLeader() error { return &raftlog.NotLeaderError{Leader: n.log.Status().Leader} }
