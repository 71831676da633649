package primary

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

// reachTimeout is how long a replica tries to get any answer from a storage group.
const reachTimeout = time.Second

// keepInReach has a leader give way if a storage group that failed it answers a peer, and does not answer it.
func (n *node) keepInReach(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case group := <-n.failedGroups:
			// The second look is for a group that came back after the first.
			if n.log.Status().Leading && n.reach(ctx, group) != nil && n.peerReaches(ctx, group) && n.reach(ctx, group) != nil && ctx.Err() == nil {
				slog.Warn("only a peer reaches a storage group, so this replica gives up the lead", "group", group)
				n.log.GiveWay(ctx)
			}
		}
	}
}

func (n *node) noteFailure(group int) {
	select {
	case n.failedGroups <- group:
	default:
	}
}

// reach makes a call that reads nothing and waits in no line, so that an overloaded node answers it too.
func (n *node) reach(ctx context.Context, group int) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	return retry.Until(ctx, func() (bool, error) {
		_, err := wire.Read(ctx, n.storage[group], func(ctx context.Context, node *wire.Node) (*rowpb.ScrubReply, error) {
			return node.Scrub(ctx, &rowpb.ScrubRequest{OnlyMissing: true})
		})
		return err == nil, err
	})
}

func (n *node) peerReaches(ctx context.Context, group int) bool {
	return slices.ContainsFunc(n.config.peers(), func(peer string) bool {
		ctx, cancel := context.WithTimeout(ctx, reachTimeout)
		defer cancel()
		conn, err := n.config.Network.Dial(peer)
		if err == nil {
			_, err = wire.Checked(rowpb.NewPrimaryClient(conn).Status(ctx, &rowpb.StatusRequest{Reach: new(uint32(group))}))
		}
		return err == nil
	})
}

func (c Config) peers() []string {
	return slices.Delete(slices.Clone(c.Topology.Primaries), c.Replica, c.Replica+1)
}
