package read

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Bookmarks reads a snapshot of the present, which a deposed primary cannot give.
func (s *Reader) Bookmarks(ctx context.Context) (marks []guard.Bookmark, err error) {
	now, err := s.Clock.Now(ctx)
	if err != nil {
		return nil, err
	}
	err = s.AtReading(ctx, store.TimedReading{Commit: now, At: time.Now()}, func(ctx context.Context) (err error) {
		marks, err = s.Guards.Bookmarks(ctx)
		return err
	})
	return marks, err
}

// RequireLastMoves fails unless the oplogs reach back to a position. A bookmark's last move
// comes after all that replay has read, so an oplog that has that has all that is left to read.
func (s *Reader) RequireLastMoves(ctx context.Context, after side.Position) error {
	marks, err := s.Bookmarks(ctx)
	if err != nil {
		return err
	}
	moves := map[string]uint64{}
	for _, mark := range marks {
		if at := changestream.CommitOf(mark.Moved.T, mark.Moved.I); at > after.Commit {
			moves[mark.ID] = at
		}
	}
	return s.LogDatabase().RequireWrites(ctx, guard.MovedField, moves)
}

// Bookmark implements side.Bookmarker.
func (s *Reader) Bookmark(ctx context.Context, read uint64) (uint64, error) {
	marks, err := s.Bookmarks(ctx)
	if err != nil {
		return 0, err
	}
	least := marks[0].Commit
	for _, mark := range marks {
		least = min(least, mark.Commit)
	}
	if least >= read {
		return least, nil
	}
	kept := "from before replay first read it"
	if least > 0 {
		kept = "of about " + changestream.TimeOf(least).UTC().Format(time.RFC3339)
	}
	return least, fmt.Errorf("%w: its changes had been read up to %s, and a replica set has gone back to a state %s, as after a restore",
		side.ErrLostData, changestream.TimeOf(read).UTC().Format(time.RFC3339), kept)
}

// MoveBookmark implements side.Bookmarker. The shards that have no bookmark answer a roll call first,
// so a backup that has this move also has the record of that call.
func (s *Reader) MoveBookmark(ctx context.Context, from, to uint64) (bool, error) {
	if err := s.markReadShards(ctx); err != nil {
		return false, err
	}
	err := call.Limited(ctx, func(ctx context.Context) error {
		return s.Guards.MoveBookmarks(ctx, func(ctx context.Context, work func(context.Context) error) error {
			_, err := s.Transact(ctx, store.ForMigration, func(ctx context.Context, _ int) error {
				v, err := s.ReadScope(ctx, store.Scope{})
				if err == nil { // a late call must not make guards after the end
					err = v.In(s.Config.Migration)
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

// ReadKept implements side.Bookmarker. A read that must outlast an election asks for a majority by itself.
func (s *Reader) ReadKept(_ context.Context, read func() error) (side.Positions, error) {
	return nil, read()
}
