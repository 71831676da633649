package read

import (
	"context"
	"fmt"

	"github.com/jackc/pglogrepl"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Bookmark implements side.Bookmarker. A promoted standby may lack the last moves
// of the bookmark and nothing else, so there the place of the promotion decides.
func (s *Reader) Bookmark(ctx context.Context, read uint64) (uint64, error) {
	// A backup from before the start has no bookmark, or an earlier wave's.
	if _, err := s.State.Fence(ctx); err != nil {
		return 0, err
	}
	// One from before an upgrade has none yet.
	if err := s.State.Upgrade(ctx); err != nil {
		return 0, err
	}
	mark, timeline, err := s.State.Bookmark(ctx)
	if err != nil || mark >= read {
		return mark, err
	}
	left, err := s.Slot.Left(ctx, timeline)
	if err != nil || uint64(left) > read {
		return mark, err
	}
	return mark, fmt.Errorf("%w: its log had been read to %v, and is another from about %v on, as after a restore or a failover to a standby that was behind",
		side.ErrLostData, pglogrepl.LSN(read), max(left, pglogrepl.LSN(mark)))
}

// MoveBookmark implements side.Bookmarker.
func (s *Reader) MoveBookmark(ctx context.Context, from, to uint64) (bool, error) {
	return s.State.MoveBookmark(ctx, from, to)
}
