package mongo

import (
	"errors"
	"testing"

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
	guards, ofShard := f.side.guards.On(1)
	f.okay(guards.DeleteMany(f.ctx, ofShard))
	move(10, 20, false)
	_, err := f.side.Bookmark(f.ctx, 10)
	f.require(errors.Is(err, side.ErrLostData), "got %v", err)

	from, err := f.side.Bookmark(f.ctx, 0) // as after a recopy
	f.ok(err)
	move(from, 30, true)
	f.okay(f.side.Bookmark(f.ctx, 30))
}
