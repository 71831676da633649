package plan

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Risks lists those of both sides, accepted or not.
func (s *Sides) Risks(ctx context.Context) ([]side.Problem, error) {
	sides, found := []side.Side{s.Source, s.Target}, make([][]side.Problem, 2)
	err := fanout.Run(ctx, len(sides), fanout.NoLimit, func(ctx context.Context, i int) (err error) {
		found[i], err = sides[i].Risks(ctx)
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(found...), nil
}
