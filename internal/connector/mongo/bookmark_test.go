package mongo

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/changelog"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestShardThatLacksItsGuardsHasLostDataAndGetsANewBookmark(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 2}), accounts()).live()
	move := func(from, to uint64, want bool) {
		moved, err := f.side.MoveBookmark(f.ctx, from, to)
		f.require(err == nil && moved == want, "a move from %d gave %t, %v", from, moved, err)
	}
	move(0, 10, true)
	guards, ofShard := f.side.Guards.On(1)
	f.okay(guards.DeleteMany(f.ctx, ofShard))
	move(10, 20, false)
	_, err := f.side.Bookmark(f.ctx, 10)
	f.require(errors.Is(err, side.ErrLostData), "got %v", err)

	from, err := f.side.Bookmark(f.ctx, 0) // as after a recopy
	f.ok(err)
	move(from, 30, true)
	f.okay(f.side.Bookmark(f.ctx, 30))
}

func TestOplogsOfShardsMustHaveTheVeryMovesThatAreStored(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Shards: 2}), accounts()).live()
	f.okay(f.side.MoveBookmark(f.ctx, 0, 10))
	f.okay(f.side.MoveBookmark(f.ctx, 10, 20))
	f.ok(f.side.RequireLastMoves(f.ctx, side.Position{}))
	marks, err := f.side.Bookmarks(f.ctx)
	f.ok(err)
	other := changestream.CommitOf(marks[0].Moved.T-1, 1<<30)
	err = f.side.LogDatabase().RequireWrites(f.ctx, guard.MovedField, map[string]uint64{marks[0].ID: other})
	f.require(errors.Is(err, changelog.ErrWriteMissing), "for a move that was never made, got %v", err)
}
