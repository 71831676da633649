package docstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

const standInTimeout = 2 * time.Second

var errUnconfirmedChanges = fmt.Errorf("%w: no peer has confirmed the latest changes", side.ErrUnavailable)

// ReadChanges returns the next part of the change log. A mend does not reach into that log, so
// a leader that has been damaged takes what it logged until then from a peer, if one is sound.
func (n *node) ReadChanges(ctx context.Context, request *pb.ChangesRequest) (*pb.ChangesReply, error) {
	if request.StandIn {
		return n.standIn(ctx, request)
	}
	return fromLeader(ctx, n, request, func(request *pb.ChangesRequest) (*pb.ChangesReply, error) {
		reply, err := n.ownChanges(ctx, request)
		if err != nil || len(n.peers()) == 1 {
			return reply, err
		}
		if !n.restsOnConfirmed(ctx, nil, wire.Position(reply.Through).Commit) {
			if sound := n.dispute.Load().soundReplica(); sound == "" {
				return nil, errUnconfirmedChanges
			} else if sound != n.peers()[n.config.Replica] {
				if reply, err = n.changesOf(ctx, sound, request); err != nil {
					return nil, errUnconfirmedChanges
				}
				return reply, nil
			}
		}
		if tainted, err := n.state.TaintedAfter(wire.Position(request.After)); err != nil || !tainted {
			return reply, err
		}
		for _, peer := range n.otherPeers() {
			if sound, err := n.changesOf(ctx, peer, request); err == nil {
				return sound, nil
			}
		}
		return reply, ctx.Err()
	})
}

func (n *node) ownChanges(ctx context.Context, request *pb.ChangesRequest) (*pb.ChangesReply, error) {
	reply, err := n.state.ReadChanges(ctx, request)
	if err != nil {
		return nil, err
	}
	through := reply.Through.GetCommit()
	reply.Reached = &pb.Mark{Index: through, Epoch: n.state.EpochAt(through)}
	return reply, n.state.Holds(markOf(request.Seen), through)
}

func (n *node) changesOf(ctx context.Context, peer string, request *pb.ChangesRequest) (*pb.ChangesReply, error) {
	ctx, cancel := context.WithTimeout(ctx, standInTimeout)
	defer cancel()
	conn, err := n.config.Network.Dial(peer)
	if err != nil {
		return nil, err
	}
	return pb.NewShardClient(conn).ReadChanges(ctx, &pb.ChangesRequest{Migration: request.Migration, After: request.After, Seen: request.Seen, StandIn: true})
}

func (n *node) standIn(ctx context.Context, request *pb.ChangesRequest) (*pb.ChangesReply, error) {
	after := wire.Position(request.After)
	if err := n.log.WaitApplied(ctx, after.Commit); err != nil {
		return nil, err
	}
	if tainted, err := n.state.TaintedAfter(after); err != nil || tainted {
		return nil, errors.Join(errors.New("this replica cannot vouch for its change log either"), err)
	}
	return n.ownChanges(ctx, request)
}
