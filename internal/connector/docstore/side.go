// Package docstore connects a migration to the built-in document store, which
// is always its target. Rows become documents here, so the store knows no
// mapping. It also coordinates transactions that span shards, through package
// spanning. A Side is safe for concurrent use.
package docstore

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/spanning"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// Scheme starts the store's URLs.
const Scheme = "docstore"

const (
	// With two lanes, a shard applies one batch while it syncs the next.
	lanesPerShard = 2
	maxFanOut     = 64
)

// URL returns the URL of the store that has these nodes among its own.
func URL(seeds ...string) string { return Scheme + "://" + strings.Join(seeds, ",") }

// Side is a side.Side, a side.Loader and a side.Scrubber.
type Side struct {
	network   *transport.Network
	migration string
	revision  uint64 // of the plan
	replicas  [][]string
	groups    []*raftlog.Group
	witness   side.Witness
	seeds     []string
	place     string

	coordinator *spanning.Coordinator
	seen        contention
	marks       settledMarks
	turns       turns
	// sequencesAll says that the store has fewShards or fewer.
	sequencesAll bool

	// The migration's tables: their collections' names in order, and two indexes.
	collections  []string
	byCollection map[string]*table
	byShape      map[*record.Table]*table
}

var _ interface {
	side.TargetStore
	side.Scrubber
	side.Gatherer
	side.Comparer
	side.Pinger
	side.Classed
	side.Witnessed
} = (*Side)(nil)

// Open asks a seed for the topology. It connects to a shard when that is first used.
func Open(ctx context.Context, network *transport.Network, config side.Config) (*Side, error) {
	seeds, err := parseURL(config.URL)
	if err != nil {
		return nil, err
	}
	topology, err := askTopology(ctx, network, seeds...)
	if err != nil {
		return nil, fmt.Errorf("reaching the document store at %s: %w", config.URL, err)
	}
	s := &Side{network: network, migration: config.Migration, byCollection: map[string]*table{}, byShape: map[*record.Table]*table{}}
	s.seeds, s.place, s.revision, s.witness = seeds, config.Place, config.PlanRevision, config.WitnessOf(s)
	for _, shard := range topology.Shards {
		s.replicas, s.groups = append(s.replicas, shard.Replicas), append(s.groups, raftlog.NewGroup(network, shard.Replicas))
	}
	s.coordinator, s.seen.ailing = spanning.NewCoordinator(len(s.groups), s.write), make([]atomic.Bool, len(s.groups))
	s.seen.shunned, s.sequencesAll = make([]atomic.Pointer[time.Time], len(s.groups)), len(s.groups) <= fewShards
	s.marks = newSettledMarks(len(s.groups))
	for _, shape := range config.Tables {
		t := newTable(shape)
		s.collections, s.byCollection[t.collection], s.byShape[shape] = append(s.collections, t.collection), t, t
	}
	return s, nil
}

func parseURL(url string) ([]string, error) {
	seeds, ok := transport.Addresses(Scheme, url)
	if !ok {
		return nil, fmt.Errorf("a document store's URL is %s://HOST:PORT[,HOST:PORT...]", Scheme)
	}
	return seeds, nil
}

// Close leaves the connections, which belong to the network.
func (s *Side) Close() { s.marks.stop() }

// Ping finds every shard's leader.
func (s *Side) Ping(ctx context.Context) error {
	_, err := s.statuses(ctx, new(pb.StatusRequest))
	return err
}

// Layout says how the store is divided.
func (s *Side) Layout() side.Layout {
	return side.Layout{Shards: len(s.groups), Lanes: len(s.groups) * lanesPerShard, Nodes: len(s.groups), Stamped: true}
}

// LaneOf returns the index of a key's lane.
func (s *Side) LaneOf(t *record.Table, key record.Key) int {
	return record.PartOf(t.Slot(key), len(s.groups)*lanesPerShard)
}

func (s *Side) shardOf(t *record.Table, key record.Key) int {
	return record.PartOf(t.Slot(key), len(s.groups))
}

func (s *Side) table(shape *record.Table) *table {
	if t := s.byShape[shape]; t != nil {
		return t
	}
	return newTable(shape)
}

func collectionOf(t *record.Table) string { return cmp.Or(t.Collection, t.Name) }

// method is a method of the protocol, such as pb.ShardClient.Scan.
type method[Request, Reply any] = func(pb.ShardClient, context.Context, Request, ...grpc.CallOption) (Reply, error)

// call makes a call on a shard's leader.
func call[Request, Reply any](ctx context.Context, s *Side, shard int, retry raftlog.Retry, m method[Request, Reply], request Request, options ...grpc.CallOption) (Reply, error) {
	return callOn(ctx, s, shard, retry, func(ctx context.Context, conn *grpc.ClientConn) (Reply, error) {
		return m(pb.NewShardClient(conn), ctx, request, options...)
	})
}

// callOn is call for work that needs the connection itself.
func callOn[Reply any](ctx context.Context, s *Side, shard int, retry raftlog.Retry, do func(context.Context, *grpc.ClientConn) (Reply, error)) (reply Reply, err error) {
	if shard < 0 || shard >= len(s.groups) {
		return reply, fmt.Errorf("%w: there is no shard %d", side.ErrInvalid, shard)
	}
	err = s.groups[shard].Call(ctx, retry, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		reply, err = do(ctx, conn)
		return wire.FromStatus(err)
	})
	return reply, side.OnShard(shard, err)
}

// ask makes a call that changes nothing.
func ask[Request, Reply any](ctx context.Context, s *Side, shard int, m method[Request, Reply], request Request) (Reply, error) {
	return call(ctx, s, shard, raftlog.Repeatable, m, request)
}

// write logs a command in the name of the migration and its plan.
func (s *Side) write(ctx context.Context, shard int, retry raftlog.Retry, command *pb.Command) (*pb.Result, error) {
	command.Migration, command.PlanRevision = s.migration, s.revision
	return call(ctx, s, shard, retry, pb.ShardClient.Write, command)
}

// settle logs a command that does no harm if it runs twice.
func (s *Side) settle(ctx context.Context, shard int, command *pb.Command) error {
	_, err := s.write(ctx, shard, raftlog.Repeatable, command)
	return err
}

// inParallel lets every call end by itself, since a shard may be about to answer, and returns the first one's error.
func inParallel(n, limit int, do func(i int) error) error { return cmp.Or(fanout.All(n, limit, do)...) }

func (s *Side) statuses(ctx context.Context, request *pb.StatusRequest) ([]*pb.StatusReply, error) {
	replies := make([]*pb.StatusReply, len(s.groups))
	return replies, inParallel(len(s.groups), maxFanOut, func(shard int) (err error) {
		replies[shard], err = ask(ctx, s, shard, pb.ShardClient.Status, request)
		return err
	})
}
