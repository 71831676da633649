package read

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changelog"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/core/side"
)

// WholeFrom returns the commit from which the oplogs are whole, or zero if no replica set has been initiated again.
// A side that stands by moves no bookmark, so one old write is looked for in each. An oplog that has dropped it for lack of
// room refuses an early start by itself.
func (s *Reader) WholeFrom(ctx context.Context) (uint64, error) {
	var mark guard.Landmark
	read := func() error {
		_, err := s.AtPresent(ctx, func(ctx context.Context) (err error) {
			mark, err = s.Guards.Landmark(ctx)
			return err
		})
		return err
	}
	if err := read(); err != nil || mark.ID == "" {
		return 0, err
	}
	stands, answered, err := s.stands(ctx, mark)
	var shards []string
	if s.Sharded() {
		shards = s.shardsAtHand(ctx)
	}
	marked := slices.Collect(maps.Keys(mark.Shards))
	removed := len(shards) > 0 && lacksAny(append(answered, shards...), marked) // A new shard may take that one's name.
	if err == nil && (!stands || removed || lacksAny(marked, shards)) {
		if err = call.Limited(ctx, func(ctx context.Context) error { return s.setLandmark(ctx, mark, stands, shards) }); err == nil {
			err = read()
		}
	}
	if err != nil || !mark.Anew {
		return 0, err
	}
	return changestream.CommitOf(mark.At.T, mark.At.I), nil
}

// stands reports whether a landmark has been set, and is missing from no oplog that claims to reach back to it.
// It also names the shards that could say.
func (s *Reader) stands(ctx context.Context, mark guard.Landmark) (stands bool, answered []string, err error) {
	if mark.At.IsZero() {
		return false, nil, nil
	} else if s.Sharded() {
		firsts, err := s.LogDatabase().FirstCommits(ctx, mark.Shards)
		answered = slices.Collect(maps.Keys(firsts))
		return !slices.ContainsFunc(answered, func(shard string) bool { return firsts[shard] != mark.Shards[shard] }), answered, err
	}
	err = s.LogDatabase().RequireWrites(ctx, guard.LandmarkField, map[string]uint64{mark.ID: changestream.CommitOf(mark.At.T, mark.At.I)})
	return !errors.Is(err, changelog.ErrWriteMissing), nil, call.IgnoringError(err, side.ErrHistoryLost)
}

// setLandmark replaces one that does not stand, and gives one that does a write on each of these shards.
func (s *Reader) setLandmark(ctx context.Context, old guard.Landmark, stands bool, shards []string) error {
	writes, err := s.writeOnEach(ctx, shards)
	if err != nil {
		return err
	} else if stands {
		return s.Guards.ExtendLandmark(ctx, old, writes)
	}
	return s.Guards.SetLandmark(ctx, old, writes)
}

// writeOnEach returns the commit of a new write on each of some shards.
func (s *Reader) writeOnEach(ctx context.Context, shards []string) (map[string]uint64, error) {
	from := map[string]uint64{}
	now, err := s.Clock.Now(ctx)
	if err != nil || len(shards) == 0 {
		return from, err
	}
	for _, shard := range shards {
		from[shard] = now
	}
	if err := s.Guards.TouchEachShard(ctx); err != nil {
		return nil, err
	}
	if len(shards) > max(s.Config.Placement.Shards, 1) {
		_ = s.callRolls(ctx, shards) // The leader's own call reports a failure, and the next opening tries again.
	}
	writes, err := s.LogDatabase().FirstCommits(ctx, from)
	maps.DeleteFunc(writes, func(_ string, commit uint64) bool { return commit == 0 })
	return writes, err
}

// requireWhole fails if a replica set has been initiated again since a position.
func (s *Reader) requireWhole(ctx context.Context, after side.Position) error {
	from, err := s.WholeFrom(ctx)
	if err == nil && after.Commit < from {
		return fmt.Errorf("%w: a replica set has been initiated again", side.ErrHistoryLost)
	}
	return err
}
