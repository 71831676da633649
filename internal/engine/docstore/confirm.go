package docstore

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// confirmTimeout bounds the wait for a peer to apply a command that has committed.
const confirmTimeout = 5 * time.Second

var errOtherMisses = errors.New("the replica did not miss the same documents")

// confirmMisses comes before a write is refused for want of a document. This replica may have
// lost that silently, and its peers then apply the write. So one of them must have missed it too.
func (n *node) confirmMisses(ctx context.Context, result *pb.Result) error {
	if result.Misses == 0 || len(n.peers()) == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	others, misses := n.otherPeers(), &pb.Misses{Index: result.Index, Digest: result.Misses}
	answers := make(chan error, len(others))
	for _, peer := range others {
		go func() {
			conn, err := n.config.Network.Dial(peer)
			if err == nil {
				_, err = pb.NewShardClient(conn).Confirm(ctx, misses)
			}
			answers <- err
		}()
	}
	var failures []string
	for range others {
		err := <-answers
		if err == nil {
			return nil
		}
		failures = append(failures, err.Error())
	}
	return fmt.Errorf("%w: the leader lacks a document, and no peer confirms that: %q", raftlog.ErrUnknown, failures)
}

// Confirm fails unless this replica had the same misses as its leader.
func (n *node) Confirm(ctx context.Context, misses *pb.Misses) (*pb.Empty, error) {
	if err := n.log.WaitApplied(ctx, misses.Index); err != nil {
		return nil, err
	}
	if !n.state.Missed(misses) {
		return nil, errOtherMisses
	}
	return new(pb.Empty), nil
}
