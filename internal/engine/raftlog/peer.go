package raftlog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tidemark/tidemark/internal/base/idle"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/engine/raftlog/raftlogpb"
)

const (
	// routeKey is the metadata that names the two ends of a stream.
	routeKey    = "raftlog-route"
	routeFormat = "replica %d run %d to replica %d"
	// asideMark is the context, which raft does not use, of an append from a leader that stands aside. Its followers then do too.
	asideMark = "aside"

	laneMessages = 4096
	laneBytes    = 2 * inflightBytes
)

// peer is another replica.
type peer struct {
	id     uint64
	client raftlogpb.ReplicaClient
	// Appends have their own lane, so that heartbeats and votes never queue behind them.
	control, bulk *lane
	// boot is the peer's run that the control lane reached last. That lane
	// connects once at a time, so this never goes back to an earlier run.
	boot atomic.Uint64
	// counted is the run that raft deals with. The raft loop writes it, under Log.mu.
	counted uint64
	// refilling says that a snapshot is on its way to it.
	refilling atomic.Bool
}

func newPeer(l *Log, place int, conn *grpc.ClientConn) *peer {
	p := &peer{id: raftID(place), client: raftlogpb.NewReplicaClient(conn)}
	p.control = &lane{log: l, peer: p, queue: make(chan outbound, laneMessages)}
	p.bulk = &lane{log: l, peer: p, queue: make(chan outbound, laneMessages)}
	return p
}

// lane is an ordered, lossy path to a peer.
type lane struct {
	log         *Log
	peer        *peer
	queue       chan outbound
	queuedBytes atomic.Int64
	up          atomic.Bool
}

// outbound is a message for one run of a peer.
type outbound struct {
	message *raftpb.Message
	boot    uint64
	bytes   int64
}

func dataBytes(m *raftpb.Message) (total int64) {
	for _, e := range m.GetEntries() {
		total += int64(len(e.GetData()))
	}
	return total
}

// offer queues a message, unless the lane is down or full.
func (n *lane) offer(m *raftpb.Message, boot uint64) bool {
	if !n.up.Load() || n.queuedBytes.Load() > laneBytes {
		return false
	}
	out := outbound{message: m, boot: boot, bytes: dataBytes(m)}
	select {
	case n.queue <- out:
		n.queuedBytes.Add(out.bytes)
		return true
	default:
		return false
	}
}

// run keeps the lane connected. It fails only if this replica's log is damaged.
func (n *lane) run(ctx context.Context) error {
	for {
		if err := n.stream(ctx); errors.Is(err, ErrCorrupt) {
			return err
		}
		if retry.Sleep(ctx, tickEvery/2) != nil {
			return ctx.Err()
		}
	}
}

func (n *lane) stream(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	route := fmt.Sprintf(routeFormat, n.log.config.Self, n.log.boot, placeOf(n.peer.id))
	stream, err := n.peer.client.Send(metadata.AppendToOutgoingContext(ctx, routeKey, route), grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	hello, err := stream.Recv()
	if err != nil {
		return err
	}
	n.up.Store(true)
	defer n.up.Store(false)
	if n == n.peer.control {
		n.peer.boot.Store(hello.GetBoot())
		n.log.wake.Raise()
	}
	go func() {
		_, _ = stream.Recv() // returns when the stream breaks, also on an idle lane
		cancel()
	}()
	for {
		select {
		case out := <-n.queue:
			n.queuedBytes.Add(-out.bytes)
			if out.boot != hello.GetBoot() {
				continue
			}
			if err := n.send(stream, out.message); err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (n *lane) send(stream raftlogpb.Replica_SendClient, m *raftpb.Message) error {
	if m.GetType() == raftpb.MsgApp && idle.StandsAside() {
		m.Context = []byte(asideMark)
	}
	if !slices.ContainsFunc(m.GetEntries(), func(e *raftpb.Entry) bool { return isBlank(e.GetData()) }) {
		return stream.Send(m)
	}
	entries, err := n.log.fillBlanks(m.GetEntries())
	if entries == nil {
		return err
	}
	m.Entries = entries
	return stream.Send(m)
}

// fillBlanks returns the entries with their data. It returns none if one has
// been trimmed or replaced since raft saw it.
func (l *Log) fillBlanks(outline []*raftpb.Entry) ([]*raftpb.Entry, error) {
	filled := slices.Clone(outline)
	last := outline[len(outline)-1].GetIndex()
	var stored []Entry
	for i, e := range outline {
		if !isBlank(e.GetData()) {
			stored = stored[min(1, len(stored)):]
			continue
		}
		if len(stored) == 0 {
			var err error
			if stored, err = l.store.Read(e.GetIndex(), last, messageBytes); err != nil {
				return nil, l.confirmDamage(e.GetIndex(), last, err)
			}
		}
		if stored[0].Term != e.GetTerm() {
			return nil, nil
		}
		filled[i], stored = toRaft(stored[0]), stored[1:]
	}
	return filled, nil
}

// confirmDamage tells damage from a read that raced with a new leader's
// overwrite, which cannot touch committed entries.
func (l *Log) confirmDamage(first, last uint64, err error) error {
	committed := l.Status().Committed
	if !errors.Is(err, ErrCorrupt) || first > committed {
		return nil
	}
	_, err = l.store.Read(first, min(last, committed), messageBytes)
	return err
}
