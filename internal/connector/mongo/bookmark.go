package mongo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/core/side"
)

var _ side.Bookmarker = (*Side)(nil)

// Bookmark implements side.Bookmarker. It reads a snapshot of the present, which a deposed primary cannot give.
func (s *Side) Bookmark(ctx context.Context, read uint64) (least uint64, err error) {
	now, err := s.clock.now(ctx)
	if err != nil {
		return 0, err
	}
	var greatest uint64
	err = s.atReading(ctx, timedReading{now, time.Now()}, func(ctx context.Context) (err error) {
		least, greatest, err = s.guards.Bookmarks(ctx)
		return err
	})
	if err != nil || greatest == 0 || least >= read {
		return least, err
	}
	kept := "from before it was live"
	if least > 0 {
		kept = "of about " + changestream.TimeOf(least).UTC().Format(time.RFC3339)
	}
	return least, fmt.Errorf("%w: its changes had been read up to %s, and a replica set has gone back to a state %s, as after a restore",
		side.ErrLostData, changestream.TimeOf(read).UTC().Format(time.RFC3339), kept)
}

// MoveBookmark implements side.Bookmarker.
func (s *Side) MoveBookmark(ctx context.Context, from, to uint64) (bool, error) {
	err := call.Limited(ctx, func(ctx context.Context) error {
		return s.guards.MoveBookmarks(ctx, func(ctx context.Context, work func(context.Context) error) error {
			_, err := s.transact(ctx, forMigration, func(ctx context.Context, _ int) error {
				v, err := s.readScope(ctx, scope{})
				if err == nil { // a late call must not make guards after the end
					err = v.in(s.config.Migration)
				}
				if err != nil {
					return err
				}
				return work(ctx)
			})
			return err
		}, from, to)
	})
	if errors.Is(err, guard.ErrBehind) {
		return false, nil
	}
	return err == nil, err
}
