package docstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// Standing implements side.Fencer. Each shard hears of a revision with the first command that names it.
func (s *Side) Standing(ctx context.Context, shard int) (side.Standing, error) {
	standing, err := side.StandingOf(s.Fence(ctx, shard))
	if err != nil {
		return standing, err
	}
	// A shard that has left the migration answers only a request that does not claim to be in it.
	reply, err := ask(ctx, s, shard, pb.ShardClient.Status, &pb.StatusRequest{Joining: s.migration})
	standing.PlanRevision = reply.GetPlanRevision()
	return standing, err
}
