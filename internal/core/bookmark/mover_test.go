package bookmark_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/side"
)

// shelf stores a bookmark, which takes a second to move.
type shelf struct {
	side.Bookmarker
	mark, moves uint64
}

func (s *shelf) MoveBookmark(_ context.Context, from, to uint64) (bool, error) {
	reached := s.mark >= from
	if s.moves++; reached {
		s.mark = max(s.mark, to)
	}
	time.Sleep(time.Second)
	return reached, nil
}

func TestCallersShareAMoveThatBeginsAfterTheirCalls(t *testing.T) {
	for name, c := range map[string]struct {
		from, mark uint64
		fails      bool
	}{"sound": {10, 130, false}, "gone back": {50, 10, true}} {
		synctest.Test(t, func(t *testing.T) {
			live := new(shelf)
			mover := bookmark.NewMover(live)
			var callers sync.WaitGroup
			callers.Go(func() { _ = mover.Move(t.Context(), 0, 10) })
			synctest.Wait()
			for to := uint64(100); to <= 130; to++ {
				callers.Go(func() {
					if err := mover.Move(t.Context(), c.from, to); (err != nil) != c.fails {
						t.Errorf("%s: the move to %d gave %v", name, to, err)
					}
				})
			}
			if callers.Wait(); live.mark != c.mark || !c.fails && live.moves != 2 {
				t.Errorf("%s: %d moves took the bookmark to %d", name, live.moves, live.mark)
			}
		})
	}
}
