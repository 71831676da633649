package rowstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Standing implements side.Fencer.
func (s *Store) Standing(ctx context.Context, shard int) (side.Standing, error) {
	return side.StandingOf(s.Fence(ctx, shard))
}
