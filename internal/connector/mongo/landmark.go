package mongo

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changelog"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/core/side"
)

// wholeFrom returns the commit from which a replica set's oplog is whole, or zero if the set has not been initiated again.
// A side that stands by moves no bookmark, so one old write is looked for. An oplog that has dropped it for lack of
// room refuses an early start by itself. A sharded cluster's stream cannot start that far back once its shards have changed.
func (s *Side) wholeFrom(ctx context.Context) (uint64, error) {
	if s.sharded() {
		return 0, nil
	}
	var mark guard.Landmark
	read := func() error {
		_, err := s.atPresent(ctx, func(ctx context.Context) (err error) {
			mark, err = s.guards.Landmark(ctx)
			return err
		})
		return err
	}
	if err := read(); err != nil || mark.ID == "" {
		return 0, err
	}
	commit := func() uint64 { return changestream.CommitOf(mark.At.T, mark.At.I) }
	err := changelog.ErrWriteMissing
	if !mark.At.IsZero() {
		err = s.logDatabase().RequireWrites(ctx, guard.LandmarkField, map[string]uint64{mark.ID: commit()})
	}
	if errors.Is(err, changelog.ErrWriteMissing) {
		if err = call.Limited(ctx, func(ctx context.Context) error { return s.guards.SetLandmark(ctx, mark) }); err == nil {
			err = read()
		}
	}
	if err = call.IgnoringError(err, side.ErrHistoryLost); err != nil || !mark.Anew {
		return 0, err
	}
	return commit(), nil
}

// requireWhole fails if the replica set has been initiated again since a position.
func (s *Side) requireWhole(ctx context.Context, after side.Position) error {
	from, err := s.wholeFrom(ctx)
	if err == nil && after.Commit < from {
		return fmt.Errorf("%w: the replica set has been initiated again", side.ErrHistoryLost)
	}
	return err
}
