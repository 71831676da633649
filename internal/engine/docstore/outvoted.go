package docstore

import (
	"context"
	"slices"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// reportOutvoted ends a pass that found nothing with each collection whose sum neither peer shares. A mend by
// an earlier release could leave a replica so, under good checksums. If a peer does not answer, the next pass asks again.
func (n *node) reportOutvoted(ctx context.Context, collections []string, reply *pb.ScrubReply) {
	if len(n.peers()) == 1 || len(reply.Damaged) > 0 {
		return
	}
	doubted := slices.Clone(collections)
	for replica := range n.peers() {
		if replica == n.config.Replica || len(doubted) == 0 {
			continue
		}
		differing, err := n.state.Differing(ctx, n.source(replica))
		if err != nil {
			return
		}
		doubted = slices.DeleteFunc(doubted, func(name string) bool { return !slices.Contains(differing, name) })
	}
	for _, name := range doubted {
		if !slices.ContainsFunc(n.otherPeers(), func(peer string) bool {
			sound, _ := n.isSound(ctx, peer, []string{name})
			return !sound // Its own damage may be why it differs.
		}) {
			reply.Damaged = append(reply.Damaged, &pb.Span{Collection: name})
		}
	}
}
