package mongo

import (
	"context"
	"github.com/tidemark/tidemark/internal/base/knob"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Risks implements side.Lifecycle.
func (s *Side) Risks(ctx context.Context) ([]side.Problem, error) {
	defer knob.Span("mongo/mongo.Risks")()
	return side.FindProblems(ctx, // One finder a line.
		s.UnlistedShards,
		s.movingDocuments,
		s.reusedKeys,
		s.piecemealVersions,
		s.UnkeptChecks,
		s.FenceRisks,
		s.BypassRisks,
	)
}
