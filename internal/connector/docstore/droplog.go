package docstore

import (
	"context"

	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// DropLog releases a shard's change log up to its head.
func (s *Side) DropLog(ctx context.Context, stream int) error {
	head, err := s.Head(ctx, stream)
	if err != nil {
		return err
	}
	return s.settle(ctx, stream, &pb.Command{Kind: &pb.Command_Release{Release: wire.PositionMessage(head)}})
}
