package docstore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/base/transport"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/spanning"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// A leader demands the decision of an intent that has reached one of these ages.
// That aborts a transaction which is only slow, and it is then tried again.
const (
	// The sequencer holds hot keys while it waits, and the intent's transaction may be waiting for those.
	urgentAge    = 30 * time.Millisecond
	wantedAge    = 600 * time.Millisecond
	abandonedAge = 3 * time.Second
)

const (
	tidyInterval = time.Second
	tidyTimeout  = 5 * time.Second
)

// chaseIntents settles the intents whose coordinators have not, while this replica leads.
func (n *node) chaseIntents(ctx context.Context) error {
	var chases sync.WaitGroup
	defer chases.Wait()
	asking := make([]atomic.Bool, len(n.config.Shards))
	for tidied := (time.Time{}); retry.Sleep(ctx, upkeepInterval) == nil; {
		status := n.log.Status()
		if !status.Leading {
			n.awaitNews(ctx, status)
			continue
		}
		overdue := n.state.WantedIntents(wantedAge, urgentAge)
		if time.Since(tidied) >= tidyInterval {
			tidied = time.Now()
			maps.Copy(overdue, n.state.OldIntents(abandonedAge))
		}
		for decider, ids := range overdue {
			if asking[decider].CompareAndSwap(false, true) {
				chases.Go(func() {
					defer asking[decider].Store(false)
					_ = n.chase(ctx, decider, ids) // They are still overdue next time.
				})
			}
		}
		if !n.state.HasIntents() {
			n.awaitNews(ctx, status)
		}
	}
	return nil
}

// chase has a shard decide some transactions now, and settles their intents here.
func (n *node) chase(ctx context.Context, decider int, ids wire.TxnIDs) error {
	return spanning.Chase(ctx, n.writeOn, n.config.Shard, decider, ids)
}

// settleForFence settles the intents that a fence's position must come after.
func (n *node) settleForFence(ctx context.Context, step side.FenceStep) error {
	unsettled := n.state.Unsettled(step)
	return fanout.Each(ctx, slices.Collect(maps.Keys(unsettled)), fanout.NoLimit, func(ctx context.Context, decider int) error {
		return n.chase(ctx, decider, unsettled[decider])
	})
}

// tidyDecisions removes the decisions that their coordinators have not, while this replica leads.
func (n *node) tidyDecisions(ctx context.Context) error {
	var clock wire.Clock
	for retry.Sleep(ctx, tidyInterval) == nil {
		if clock.HearExpired(n.state.ExpiredMicros()); n.log.Status().Leading {
			n.tidy(ctx, clock.Micros()-uint64(wire.AbortLife.Microseconds()))
		}
	}
	return nil
}

func (n *node) tidy(ctx context.Context, expiry uint64) {
	ctx, cancel := context.WithTimeout(ctx, tidyTimeout)
	defer cancel()
	commits, oldAborts := n.state.Decisions(abandonedAge, expiry)
	stamps, byHolder := n.confirmedOf(ctx, commits), map[uint32]*pb.Settle{}
	for id, stamp := range stamps {
		for _, holder := range commits[id] {
			if byHolder[holder] == nil {
				byHolder[holder] = new(pb.Settle)
			}
			byHolder[holder].Add(id, true, stamp)
		}
	}
	failed := make([]bool, len(n.config.Shards))
	_ = fanout.Each(ctx, slices.Collect(maps.Keys(byHolder)), fanout.NoLimit, func(ctx context.Context, holder uint32) error {
		_, err := spanning.Write(n.writeOn).Settle(ctx, int(holder), byHolder[holder])
		failed[holder] = err != nil
		return nil
	})
	settle := new(pb.Settle)
	for id := range stamps {
		if !slices.ContainsFunc(commits[id], func(holder uint32) bool { return failed[holder] }) {
			settle.Forget = wire.TxnIDs(settle.Forget).Append(id)
		}
	}
	if oldAborts {
		settle.ExpireBeforeMicros = expiry
	}
	if oldAborts || len(settle.Forget) > 0 {
		_, _ = n.Write(ctx, &pb.Command{Kind: &pb.Command_Settle{Settle: settle}}) // They are still there next time.
	}
}

// confirmedOf returns the stamps of those of this replica's commits that a peer has too.
func (n *node) confirmedOf(ctx context.Context, commits map[wire.TxnID][]uint32) map[wire.TxnID]uint64 {
	if len(commits) == 0 {
		return nil
	}
	var ids wire.TxnIDs
	for id := range commits {
		ids = ids.Append(id)
	}
	result, _ := n.Write(ctx, &pb.Command{Kind: &pb.Command_Settle{Settle: &pb.Settle{Demand: ids}}}) // They are still there next time.
	return maps.Collect(wire.TxnIDs(result.GetCommitted()).With(result.GetStamps()))
}

// writeOn logs a command on a shard's leader.
func (n *node) writeOn(ctx context.Context, shard int, repeat raftlog.Retry, command *pb.Command) (result *pb.Result, err error) {
	var options []grpc.CallOption
	if command.GetIntend() != nil { // All of a sequencer's documents pass through its one link, and a hot key's are nearly alike.
		options = append(options, transport.Quickly)
	}
	err = n.groups[shard]().Call(ctx, repeat, func(ctx context.Context, conn *grpc.ClientConn) (err error) {
		result, err = pb.NewShardClient(conn).Write(ctx, command, options...)
		return wire.FromStatus(err)
	})
	return result, err
}

// Sequence runs transactions that span shards, in one order with all others that this node is given.
func (n *node) Sequence(ctx context.Context, request *pb.SequenceRequest) (*pb.SequenceReply, error) {
	if status := n.log.Status(); !status.Leading {
		return nil, &raftlog.NotLeaderError{Leader: status.Leader}
	}
	reply, err := n.sequencer.Sequence(ctx, request)
	return reply, wire.ToStatus(err)
}
