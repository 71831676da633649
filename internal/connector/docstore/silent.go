package docstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Silent implements side.Pinger.
func (s *Side) Silent(ctx context.Context) []side.Part { return side.SilentShards(ctx, s) }
