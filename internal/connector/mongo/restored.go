package mongo

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A live side can be restored to the middle of its copy, and taken as it is. Whichever of these two calls comes first ends that copy.

// BuildIndexes implements side.Indexer.
func (s *Side) BuildIndexes(ctx context.Context, t *record.Table) error {
	if err := s.EndCutOffCopies(ctx, t); err != nil {
		return err
	}
	return s.Shaper.BuildIndexes(ctx, t)
}

// SetCursors stores the cursors that start a lane or a later generation.
func (s *Side) SetCursors(ctx context.Context, shard int, cursors side.Cursors) error {
	if err := s.EndCutOffCopies(ctx, s.Config.Tables...); err != nil {
		return err
	}
	return s.Store.SetCursors(ctx, shard, cursors)
}
