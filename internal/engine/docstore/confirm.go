package docstore

import (
	"context"
	"fmt"
	"iter"
	"log/slog"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/shard"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

const (
	// confirmTimeout bounds the wait for a peer to apply a command that has committed.
	confirmTimeout = 5 * time.Second
	// compareEvery is the pause after a comparison that no peer agreed with.
	compareEvery = 250 * time.Millisecond
	// soundPeerTimeout bounds what one damaged key costs the others of its batch.
	soundPeerTimeout = 250 * time.Millisecond
)

// takeClaim removes a result's claim, and returns it if there is a peer to ask.
func (n *node) takeClaim(result *pb.Result) (claim *pb.Claim) {
	if claim, result.Claim = result.Claim, nil; len(n.peers()) == 1 {
		return nil
	}
	return claim
}

// confirmCommand comes before a command is answered. This replica may have silently lost or changed a document,
// and its peers then came to another result. If both did, it has one of them lead in its place.
func (n *node) confirmCommand(ctx context.Context, command *pb.Command, result *pb.Result) error {
	claim := n.takeClaim(result)
	if claim == nil || claim.Spare && n.restsOnConfirmed(ctx, wire.Items(command.Executed().GetItems()).All(), result.Index) {
		return nil
	}
	var failures []string
	for verdict, err := range n.verdicts(ctx, claim) {
		if verdict.GetAgrees() {
			n.state.Trust.Confirm(claim.Index)
			return nil
		} else if err != nil {
			failures = append(failures, err.Error())
		}
	}
	if failures == nil {
		slog.Error("both peers came to another result, so this replica is damaged and gives up the lead", "command", claim.Index)
		n.log.GiveWay(ctx)
	}
	return fmt.Errorf("%w: a document is absent or damaged on the leader, and no peer confirms its result: %q", raftlog.ErrUnknown, failures)
}

// confirmRead is confirmCommand for a read. A peer that has a document may only be further on, so the read then goes through the log.
func (n *node) confirmRead(ctx context.Context, command *pb.Command, result *pb.Result) (*pb.Result, error) {
	claim := n.takeClaim(result)
	if !n.restsOnConfirmed(ctx, wire.Items(command.GetExecute().GetItems()).All(), result.Index) {
		return n.Write(ctx, command)
	} else if claim == nil {
		return result, nil
	}
	if claim.Kind != nil {
		for verdict, err := range n.verdicts(ctx, claim) {
			if verdict.GetAgrees() {
				return result, nil
			} else if err == nil {
				break
			}
		}
	}
	return n.Write(ctx, command)
}

// yieldToSoundPeer comes before a command is logged that refuses some keys as damaged. It fails
// if a peer has them sound, and has that one lead. With the third silent, giving way would stop every key.
func (n *node) yieldToSoundPeer(ctx context.Context, damaged wire.Items) error {
	if damaged == nil {
		return nil
	}
	asking, cancel := context.WithTimeout(ctx, soundPeerTimeout)
	defer cancel()
	sound := false
	for verdict, err := range n.verdicts(asking, &pb.Claim{Index: n.log.Status().Applied, Kind: &pb.Claim_Sound{Sound: damaged}}) {
		if sound = err == nil && (sound || verdict.Agrees); err != nil {
			break
		}
	}
	if !sound {
		return nil
	}
	slog.Error("a peer has a sound copy of a document that is damaged here, so this replica gives up the lead")
	n.log.GiveWay(ctx)
	return &raftlog.NotLeaderError{Leader: n.log.Status().Leader}
}

// restsOnConfirmed is Trust.Await, for as long as a peer is given.
func (n *node) restsOnConfirmed(ctx context.Context, items iter.Seq[wire.Item], index uint64) bool {
	return n.state.Trust == nil || n.state.Trust.Await(ctx, items, index, confirmTimeout)
}

// keepCompared has a leader compare its sums with its peers' whenever that is due, until one of them agrees.
func (n *node) keepCompared(ctx context.Context) error {
	for trust := n.state.Trust; trust != nil; {
		select {
		case <-trust.Due:
		case <-ctx.Done():
			return nil
		}
		n.compareUntilAgreed(ctx)
	}
	return nil
}

func (n *node) compareUntilAgreed(ctx context.Context) {
	var judging sync.WaitGroup
	defer judging.Wait()
	defer n.dispute.Store(nil)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for ctx.Err() == nil && n.log.Status().Leading && !n.compare(ctx) {
		if n.state.Trust.Disputed() && n.dispute.Load() == nil {
			d := new(dispute)
			n.dispute.Store(d)
			judging.Go(func() { n.judge(ctx, d) })
		}
		_ = retry.Sleep(ctx, compareEvery)
	}
}

// compare reports whether a peer has this replica's sums. If both have the same others, one of them is to lead.
func (n *node) compare(ctx context.Context) bool {
	result, err := n.logCommand(ctx, shard.Comparison(), nil)
	if err != nil {
		return false
	}
	var others []uint64
	for verdict, err := range n.verdicts(ctx, result.Claim) {
		if verdict.GetAgrees() {
			n.state.Trust.Compared(result.Index, true, false)
			return true
		} else if err == nil {
			others = append(others, verdict.Digest)
		}
	}
	if len(others) == 2 && others[0] == others[1] {
		slog.Error("both peers hold other documents, so this replica is damaged and gives up the lead", "command", result.Index)
		n.log.GiveWay(ctx)
		return false
	}
	if len(others) > 0 && !n.state.Trust.Disputed() {
		slog.Warn("a peer holds other documents, so each answer waits for a peer until the shard is mended or a third replica agrees", "command", result.Index)
	}
	n.state.Trust.Compared(result.Index, false, len(others) > 0)
	return false
}

// verdicts asks both peers, and yields their answers as they come.
func (n *node) verdicts(ctx context.Context, claim *pb.Claim) iter.Seq2[*pb.Verdict, error] {
	type answer struct {
		verdict *pb.Verdict
		err     error
	}
	return func(yield func(*pb.Verdict, error) bool) {
		ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
		defer cancel()
		others := n.otherPeers()
		answers := make(chan answer, len(others))
		for _, peer := range others {
			go func() {
				var verdict *pb.Verdict
				conn, err := n.config.Network.Dial(peer)
				if err == nil {
					verdict, err = pb.NewShardClient(conn).Confirm(ctx, claim)
				}
				answers <- answer{verdict, err}
			}()
		}
		for range others {
			if a := <-answers; !yield(a.verdict, a.err) {
				return
			}
		}
	}
}

// Confirm judges a leader's claim.
func (n *node) Confirm(ctx context.Context, claim *pb.Claim) (*pb.Verdict, error) {
	if err := n.log.WaitApplied(ctx, claim.Index); err != nil {
		return nil, err
	}
	return n.state.Judge(claim)
}
