package plan

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Risks lists those of both sides, accepted or not.
func (s *Sides) Risks(ctx context.Context) ([]side.Problem, error) {
	return side.FindProblems(ctx, s.Source.Risks, s.Target.Risks)
}
