package docstore

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/tidemark/tidemark/internal/base/idle"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/shard"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// copyStepTimeout bounds how long one step of a mend holds up this replica.
const copyStepTimeout = time.Second

var errNoTampering = fmt.Errorf("%w: the node was started without --allow-tamper", side.ErrInvalid)

func (n *node) Write(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	if command.GetTamper() != nil && !n.config.AllowTamper {
		return nil, wire.ToStatus(errNoTampering)
	}
	if command.Executed() != nil {
		idle.KeepPlace()
	}
	if load := command.GetLoad(); load != nil {
		yield.FollowAside(ctx)
		bytes := int64(min(max(len(load.Items), leastLoadBytes), loadBytesInLog))
		if err := n.admitLoad(ctx, bytes); err != nil {
			return nil, wire.ToStatus(err)
		}
		defer n.loads.Release(bytes)
	}
	if err := n.checkSeen(ctx, command.Executed()); err != nil {
		return nil, err
	}
	if err := n.checkMark(ctx, markOf(command.Seen)); err != nil {
		return nil, err
	}
	if err := n.awaitDrain(ctx, command); err != nil {
		return nil, err
	}
	if execute := command.Executed(); execute != nil && n.log.Status().Leading {
		damaged, forget := n.state.Foresee(execute)
		defer forget()
		if err := n.yieldToSoundPeer(ctx, damaged); err != nil {
			return nil, err
		}
	}
	if command.Executed().GetWait() {
		return n.proposeInTurn(ctx, command)
	}
	for {
		result, err := n.propose(ctx, command, nil)
		if !result.GetUnsettled() {
			return result, err
		}
		// The fence now lets in no more of them, and logging it again gives a position after the last.
		if err := n.settleForFence(ctx, wire.Fence(command.GetMoveFence()).Step); err != nil {
			return nil, wire.ToStatus(fmt.Errorf("%w: settling the transactions under way: %v", side.ErrUnavailable, err)) //nolint:errorlint // It is not about this shard's leader.
		}
	}
}

// proposeInTurn logs a command once the intents that hold its keys are out of its way.
func (n *node) proposeInTurn(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	execute := command.Executed()
	overdue := n.state.AwaitWritable(ctx, execute, n.turns.has)
	t := newTurn(command)
	n.turns.take(ctx, t, func(id wire.TxnID) { n.state.Want(id, execute) })
	result, err := n.propose(ctx, command, t)
	if err != nil {
		n.turns.end(t)
		return nil, err
	}
	result.Overdue = overdue
	return result, nil
}

// propose is logCommand for a result that is to be given out.
func (n *node) propose(ctx context.Context, command *pb.Command, t *turn) (*pb.Result, error) {
	result, err := n.logCommand(ctx, command, t)
	if err == nil {
		err = n.confirmCommand(ctx, command, result)
	}
	if err != nil {
		if n.state.Trust != nil && errors.Is(err, raftlog.ErrUnknown) {
			n.state.Trust.Due.Raise() // Others may be waiting for this command to be confirmed.
		}
		return nil, err
	}
	return n.marked(result), nil
}

// logCommand ends the command's turn, if it has one, unless that lasts until it is settled.
func (n *node) logCommand(ctx context.Context, command *pb.Command, t *turn) (*pb.Result, error) {
	command.Epoch, command.Clock = n.epoch, max(command.Clock, uint64(side.StampAt(time.Now())))
	data, err := shard.Encode(command)
	if err != nil {
		return nil, err
	}
	if len(data) > raftlog.MaxEntryBytes {
		return nil, wire.ToStatus(fmt.Errorf("%w: %w", side.ErrInvalid, raftlog.ErrTooLarge))
	}
	proposal, err := n.log.SubmitWithin(ctx, data, n.patienceFor(command), func() error { return wire.ToStatus(n.state.CheckRevision(command)) })
	if err != nil {
		return nil, err
	}
	if settle := command.GetSettle(); settle != nil {
		n.state.BeginSettling(settle)
		n.turns.endSettled(settle)
	} else if t != nil && !t.isGroup() {
		n.turns.end(t)
	}
	result, err := proposal.Wait(ctx)
	if err != nil {
		return nil, err
	}
	if refusal, refused := result.(error); refused {
		return nil, wire.ToStatus(refusal)
	}
	return result.(*pb.Result), nil
}

// patienceFor is how long a command may wait to share a sync. Among many shards the
// application's writes come one by one, and a sync for each would fill a small node.
func (n *node) patienceFor(command *pb.Command) time.Duration {
	const manyShards, oneCore = 16, 10 * time.Millisecond
	if command.Executed() == nil && command.GetSettle() == nil || len(n.config.Shards) < manyShards {
		return 0
	}
	return oneCore / time.Duration(runtime.GOMAXPROCS(0))
}

// awaitDrain holds a fence move until the cursors that it names have been
// applied. They are then committed, and come before it in any log that has it.
// An opening names none, and needs the seal of its attempt instead.
func (n *node) awaitDrain(ctx context.Context, command *pb.Command) error {
	drained := command.GetMoveFenceDrained()
	if drained == nil {
		return nil
	}
	command.Kind = &pb.Command_MoveFence{MoveFence: drained.Fence}
	_, err := fromLeader(ctx, n, drained.Least, func(least []*pb.Cursor) (*pb.Empty, error) {
		if to := wire.Fence(drained.Fence); to.Step == side.Live {
			return nil, n.state.RequireAttempt(command.Migration, to.Attempt)
		}
		return nil, n.state.AwaitCursors(ctx, command.Migration, least)
	})
	return err
}

// checkSeen refuses a caller that has seen an entry which the log has lost.
func (n *node) checkSeen(ctx context.Context, execute *pb.Execute) error {
	for _, seen := range execute.GetAlsoSeen() {
		if err := n.checkMark(ctx, markOf(seen)); err != nil {
			return err
		}
	}
	return n.checkMark(ctx, side.Mark{Commit: execute.GetSeenIndex(), Epoch: execute.GetSeenEpoch()})
}

func markOf(m *pb.Mark) side.Mark { return side.Mark{Commit: m.GetIndex(), Epoch: m.GetEpoch()} }

func (n *node) checkMark(ctx context.Context, seen side.Mark) error {
	if seen.Commit == 0 || n.state.Holds(seen, n.log.Status().Applied) == nil {
		return nil
	}
	// This replica may only be behind its group.
	if _, err := n.log.Barrier(ctx); err != nil {
		return err
	}
	return wire.ToStatus(n.state.Holds(seen, n.state.Applied()))
}

func (n *node) marked(result *pb.Result) *pb.Result {
	result.Epoch = n.state.EpochAt(result.Index)
	return result
}

// admitLoad holds a load outside the log, where it is in nobody's way.
func (n *node) admitLoad(ctx context.Context, bytes int64) error {
	defer n.waitingBytes.Add(-bytes)
	if n.waitingBytes.Add(bytes) > maxWaitingBytes {
		return fmt.Errorf("%w: %d MiB of loads are waiting", side.ErrUnavailable, maxWaitingBytes>>20)
	}
	if err := n.loads.Acquire(ctx, bytes); err != nil {
		return err
	}
	err := n.awaitRoom(ctx)
	if err != nil {
		n.loads.Release(bytes)
	}
	return err
}

// linearized answers once this replica holds every command committed so far.
func linearized[Request, Reply any](ctx context.Context, n *node, request Request, answer func(Request) (*Reply, error)) (*Reply, error) {
	if _, err := n.log.Barrier(ctx); err != nil {
		return nil, err
	}
	reply, err := answer(request)
	return reply, wire.ToStatus(err)
}

// fromLeader is linearized on the leader only, so that all reads see one
// replica's bytes even when the replicas differ through damage.
func fromLeader[Request, Reply any](ctx context.Context, n *node, request Request, answer func(Request) (*Reply, error)) (*Reply, error) {
	if status := n.log.Status(); !status.Leading {
		return nil, &raftlog.NotLeaderError{Leader: status.Leader}
	}
	return linearized(ctx, n, request, answer)
}

func (n *node) Read(ctx context.Context, command *pb.Command) (*pb.Result, error) {
	idle.KeepPlace()
	bytes := int64(max(len(command.GetExecute().GetItems()), leastReadBytes))
	defer n.readBytes.Add(-bytes)
	if n.readBytes.Add(bytes)-bytes >= maxHeldReadBytes {
		return nil, wire.ToStatus(fmt.Errorf("%w: the shard has too many reads waiting", side.ErrUnavailable))
	}
	if err := n.checkSeen(ctx, command.GetExecute()); err != nil {
		return nil, err
	}
	began := n.log.Status()
	var overdue []*pb.Part
	result, err := fromLeader(ctx, n, command, func(command *pb.Command) (*pb.Result, error) {
		// If this replica has led throughout, only it had answered commands when the read began.
		horizon := began.Applied
		if now := n.log.Status(); !began.Leading || now.Term != began.Term {
			horizon = now.Applied
		}
		if execute := command.GetExecute(); execute.GetWait() {
			overdue = n.state.AwaitReadable(ctx, execute, horizon)
		}
		return n.state.Read(command, horizon)
	})
	if err != nil {
		return nil, err
	}
	result.Overdue = overdue
	return n.confirmRead(ctx, command, n.marked(result))
}

func (n *node) Status(ctx context.Context, request *pb.StatusRequest) (*pb.StatusReply, error) {
	return fromLeader(ctx, n, request, func(request *pb.StatusRequest) (*pb.StatusReply, error) {
		if request.Settled {
			n.state.AwaitSettled(ctx)
		}
		return n.state.Status(request)
	})
}

func (n *node) Scan(ctx context.Context, request *pb.ScanRequest) (*pb.ScanReply, error) {
	yield.FollowAside(ctx)
	pace := yield.For(ctx)
	defer pace.Close()
	// A paced scan takes turns by itself.
	if pace == nil {
		if err := n.scans.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer n.scans.Release(1)
		// Other scans would wait in Go's scheduler, ahead of replay. This lets them join the line.
		runtime.Gosched()
	}
	return fromLeader(ctx, n, request, func(r *pb.ScanRequest) (*pb.ScanReply, error) { return n.state.Scan(r, pace) })
}

func (n *node) Split(ctx context.Context, request *pb.SplitRequest) (*pb.SplitReply, error) {
	return fromLeader(ctx, n, request, n.state.Split)
}

func (n *node) Lookup(ctx context.Context, request *pb.LookupRequest) (*pb.LookupReply, error) {
	return fromLeader(ctx, n, request, n.state.Lookup)
}

func (n *node) GetTopology(context.Context, *pb.Empty) (*pb.Topology, error) {
	topology := new(pb.Topology)
	for _, replicas := range n.config.Shards {
		topology.Shards = append(topology.Shards, &pb.Topology_Group{Replicas: replicas})
	}
	return topology, nil
}

func (n *node) Scrub(ctx context.Context, request *pb.ScrubRequest) (*pb.ScrubReply, error) {
	if request.OnlyMissing {
		reply := new(pb.ScrubReply)
		n.reportLosses(request, reply)
		return reply, nil
	}
	pace := yield.For(ctx)
	defer pace.Close()
	reply, err := linearized(ctx, n, request, func(r *pb.ScrubRequest) (*pb.ScrubReply, error) { return n.state.Scrub(r, pace) })
	if err == nil && len(request.Resume) == 0 {
		n.reportLosses(request, reply)
	}
	if err == nil && request.WithPeers && len(reply.Resume) == 0 {
		n.reportOutvoted(ctx, request.Collections, reply)
	}
	return reply, err
}

func (n *node) Accept(ctx context.Context, span *pb.Span) (*pb.Empty, error) {
	return linearized(ctx, n, span, func(span *pb.Span) (*pb.Empty, error) { return new(pb.Empty), n.state.Accept(span) })
}

func (n *node) Corrupt(ctx context.Context, tamper *pb.Tamper) (*pb.Empty, error) {
	if !n.config.AllowTamper {
		return nil, wire.ToStatus(errNoTampering)
	}
	return linearized(ctx, n, tamper, func(tamper *pb.Tamper) (*pb.Empty, error) { return new(pb.Empty), n.state.Corrupt(tamper) })
}

func (n *node) ReadPinned(ctx context.Context, request *pb.PinnedRequest) (*pb.PinnedReply, error) {
	return n.state.ReadPinned(ctx, request)
}

func (n *node) Copy(ctx context.Context, request *pb.CopyRequest) (*pb.Empty, error) {
	peers, from := n.config.Shards[n.config.Shard], int(request.FromReplica)
	if from >= len(peers) || from == n.config.Replica || request.Span == nil {
		return nil, wire.ToStatus(fmt.Errorf("%w: a copy needs a span and another replica", side.ErrInvalid))
	}
	var err error
	for next := request.Span.From; ; {
		if next, err = n.state.CopyStep(ctx, n.source(from), request.Span, next); next == nil {
			return new(pb.Empty), err
		}
	}
}

func (n *node) source(replica int) shard.Source {
	return shard.Source{
		Replica: replica,
		Propose: n.proposeOnLeader,
		ReadPinned: func(ctx context.Context, request *pb.PinnedRequest) (*pb.PinnedReply, error) {
			conn, err := n.config.Network.Dial(n.peers()[replica])
			if err != nil {
				return nil, err
			}
			ctx, cancel := context.WithTimeout(ctx, copyStepTimeout)
			defer cancel()
			return pb.NewShardClient(conn).ReadPinned(ctx, request)
		},
	}
}

func (n *node) proposeOnLeader(ctx context.Context, command *pb.Command) error {
	_, err := n.writeOn(ctx, n.config.Shard, raftlog.Once, command)
	return err
}
