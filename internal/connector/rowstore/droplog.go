package rowstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
)

// DropLog releases the log up to its head.
func (s *Store) DropLog(ctx context.Context, stream int) error {
	head, err := s.Head(ctx, stream)
	if err == nil {
		_, err = s.command(ctx, &rowpb.CommandRequest{Command: &rowpb.CommandRequest_Release{Release: head.Commit}})
	}
	return err
}
