package read

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Warm implements side.RollCaller. The state and the rolls are on the primary shard.
func (s *Reader) Warm(ctx context.Context) error {
	if !s.Sharded() {
		return nil
	}
	if _, err := s.RecentView(ctx, func(*store.View) bool { return false }); err != nil || s.rolls.laned.Load() != nil {
		return err
	}
	return s.MarkWrites(ctx)
}
