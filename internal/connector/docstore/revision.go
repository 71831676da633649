package docstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

var _ side.Revised = (*Side)(nil)

// LatestPlanRevision implements side.Revised. Each shard hears of a revision with the first command that names it.
func (s *Side) LatestPlanRevision(ctx context.Context) (latest uint64, err error) {
	replies, err := s.statuses(ctx, &pb.StatusRequest{Joining: s.migration})
	for _, reply := range replies {
		latest = max(latest, reply.GetPlanRevision())
	}
	return latest, err
}
