package docstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/engine/credit"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/shard"
	"github.com/tidemark/tidemark/internal/engine/docstore/spanning"
	"github.com/tidemark/tidemark/internal/engine/loss"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const (
	// A replica looks after its state every upkeepInterval, or every quietInterval while no command comes.
	upkeepInterval = 20 * time.Millisecond
	quietInterval  = 500 * time.Millisecond
	// A command that comes after the loads in the log waits for at most so many bytes.
	loadBytesInLog = 5 << 20
	// Workers get loadCreditBytes in all, which keeps the log fed. Loads that come without credit are turned away
	// past maxWaitingBytes. Each counts for leastLoadBytes or more.
	loadCreditBytes = 16 << 20
	maxWaitingBytes = 128 << 20
	leastLoadBytes  = 32 << 10
	// Reads are turned away while others of maxHeldReadBytes run or wait. Each counts for leastReadBytes or more.
	maxHeldReadBytes = 64 << 20
	leastReadBytes   = 32 << 10
	// Loads add little to the memtables, so those are flushed once a restart would apply this much log again.
	maxUnflushedLogBytes = 256 << 20
	// Every worker's sweep ends up at the slowest shard, and replay gets no more of it than any one running scan.
	scansPerCore = 2
)

// Config describes one node.
type Config struct {
	// Shards holds each shard's replicas' addresses, alike on every node.
	Shards         [][]string
	Shard, Replica int
	Dir            string
	// Listen defaults to the node's own address in Shards.
	Listen string
	// Listener, if set, takes the place of Listen.
	Listener    net.Listener
	Network     *transport.Network
	AllowTamper bool
}

type node struct {
	pb.UnimplementedShardServer
	config Config
	state  *shard.Shard
	log    *raftlog.Log
	// groups has a client for each shard, made when it is first used.
	groups    []func() *raftlog.Group
	sequencer *spanning.Sequencer
	turns     turns
	// epoch names this run, in the commands that it logs.
	epoch  uint64
	losses *loss.Record
	// saved says, once the node has stopped, that its state holds every command that it acknowledged as leader.
	saved   bool
	dispute atomic.Pointer[dispute]

	scans        *semaphore.Weighted
	loads        *semaphore.Weighted // holds the bytes of the loads in the log
	waitingBytes atomic.Int64
	readBytes    atomic.Int64
	busy         atomic.Bool
	durable      atomic.Uint64
}

// Run serves until ctx ends, and then returns nil. It gets past damaged files as
// package loss describes.
func Run(ctx context.Context, config Config) error {
	if config.Shard < 0 || config.Shard >= len(config.Shards) || config.Replica < 0 || config.Replica >= len(config.Shards[config.Shard]) {
		return fmt.Errorf("the topology has no replica %d of shard %d", config.Replica, config.Shard)
	}
	for {
		n := &node{
			config: config, epoch: rand.Uint64() | 1,
			scans: semaphore.NewWeighted(scansPerCore * int64(runtime.GOMAXPROCS(0))), loads: semaphore.NewWeighted(loadBytesInLog),
		}
		err := n.run(ctx)
		if !n.canSalvage(err) || ctx.Err() != nil {
			return err
		}
		slog.Error("the replica has stopped, to replace its files", "error", err)
		if failure := n.salvage(ctx); failure != nil {
			return errors.Join(err, failure)
		}
		if config.Listener != nil {
			config.Listen, config.Listener = config.Listener.Addr().String(), nil
		}
	}
}

func (n *node) peers() []string { return n.config.Shards[n.config.Shard] }
func (n *node) dataDir() string { return filepath.Join(n.config.Dir, "data") }
func (n *node) logDir() string  { return filepath.Join(n.config.Dir, "log") }

func (n *node) otherPeers() []string {
	return slices.Delete(slices.Clone(n.peers()), n.config.Replica, n.config.Replica+1)
}

func (n *node) run(ctx context.Context) (err error) {
	config := n.config
	peers, listener := n.peers(), config.Listener
	if listener == nil {
		if listener, err = config.Network.Listen(ctx, cmp.Or(config.Listen, peers[config.Replica])); err != nil {
			return err
		}
	}
	defer listener.Close()
	for _, replicas := range config.Shards {
		n.groups = append(n.groups, sync.OnceValue(func() *raftlog.Group { return raftlog.NewGroup(config.Network, replicas) }))
	}
	n.sequencer = spanning.NewSequencer(len(config.Shards), config.Shard, n.writeOn)
	if n.losses, err = loss.Open(config.Dir, len(peers) > 1); err != nil {
		return err
	}
	if err := errors.Join(loss.FinishReplace(n.logDir()), loss.FinishReplace(n.dataDir())); err != nil {
		return err
	}
	place := shard.Place{Shard: config.Shard, Shards: len(config.Shards), Replica: config.Replica, Peers: len(peers) - 1}
	if n.state, err = shard.Open(n.dataDir(), place, n.losses); err != nil {
		return fmt.Errorf("opening %s: %w", config.Dir, err)
	}
	defer func() {
		unsaved := n.state.Close()
		n.saved, err = n.saved && unsaved == nil, errors.Join(err, unsaved)
	}()
	n.log, err = raftlog.Open(raftlog.Config{
		Dir: n.logDir(), Peers: peers, Self: config.Replica,
		Network: config.Network, Applied: n.state.Applied(),
	}, n.state)
	if err != nil {
		return err
	}
	n.state.KeepLoadsInLog(n.log.Locate)
	n.state.MayCopyDamage = func(collections []string) error { return n.mayCopyDamage(ctx, collections) }
	return n.serve(ctx, listener)
}

func (n *node) serve(ctx context.Context, listener net.Listener) error {
	server := n.config.Network.NewServer()
	pb.RegisterShardServer(server, n)
	n.log.Register(server)
	credit.Register(server, loadCreditBytes, n.awaitRoom)
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return n.log.Run(running) })
	group.Go(func() error { return n.keepUp(running) })
	group.Go(func() error { return n.chaseIntents(running) })
	group.Go(func() error { return n.tidyDecisions(running) })
	group.Go(func() error { return n.keepCompared(running) })
	group.Go(func() error { return n.boundLog(running) })
	group.Go(func() error { return n.state.Reclaim(running, n.awaitRoom) })
	group.Go(func() error {
		defer context.AfterFunc(running, server.Stop)()
		if err := server.Serve(listener); running.Err() == nil {
			return err
		}
		return nil
	})
	return group.Wait()
}

// keepUp trims the raft log behind the stored state, and tells loads when to wait.
func (n *node) keepUp(ctx context.Context) error {
	for {
		status := n.log.Status()
		upkeep, err := n.state.Upkeep()
		if err != nil {
			return err
		}
		n.saved = n.saved || status.Leading
		n.log.Trim(upkeep.Durable)
		n.durable.Store(upkeep.Durable)
		n.busy.Store(upkeep.Busy)
		if retry.Sleep(ctx, upkeepInterval) != nil {
			return nil
		}
		if !upkeep.Busy {
			n.awaitNews(ctx, status)
		}
	}
}

// awaitNews returns once the log has moved on from a status, or after quietInterval.
func (n *node) awaitNews(ctx context.Context, since raftlog.Status) {
	ctx, cancel := context.WithTimeout(ctx, quietInterval)
	defer cancel()
	_ = n.log.WaitNews(ctx, since) // The caller looks either way.
}

// boundLog keeps the log that cannot be trimmed short.
func (n *node) boundLog(ctx context.Context) error {
	for retry.Sleep(ctx, 5*upkeepInterval) == nil {
		status := n.log.Status()
		if n.log.BytesAfter(n.durable.Load())-n.log.BytesAfter(status.Applied) > maxUnflushedLogBytes {
			if err := n.state.Flush(); err != nil {
				return err
			}
		}
		n.awaitNews(ctx, status)
	}
	return nil
}

// awaitRoom holds a bulk write while flushes or compactions are behind.
func (n *node) awaitRoom(ctx context.Context) error {
	for n.busy.Load() {
		if err := retry.Sleep(ctx, upkeepInterval/4); err != nil {
			return err
		}
	}
	return ctx.Err()
}
