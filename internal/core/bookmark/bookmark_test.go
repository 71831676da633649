package bookmark_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/side"
)

// restless is a live side whose log moves on every 10 ms, with a change only when it is given one.
type restless struct {
	side.Store
	head, moves atomic.Uint64
	changed     atomic.Bool
	busy        bool
}

func (r *restless) OpenLog(context.Context, side.LogRequest) (side.Log, error) { return r, nil }
func (r *restless) Bookmark(context.Context, uint64) (uint64, error)           { return 0, nil }
func (r *restless) Release(side.Position)                                      {}
func (r *restless) Close()                                                     {}

func (r *restless) ReadKept(_ context.Context, read func() error) (side.Positions, error) {
	return nil, read()
}

func (r *restless) MoveBookmark(context.Context, uint64, uint64) (bool, error) {
	r.moves.Add(1)
	return true, nil
}

func (r *restless) Next(ctx context.Context) (batch side.LogBatch, _ error) {
	time.Sleep(10 * time.Millisecond)
	if batch.Through = side.EndOf(r.head.Add(1)); r.changed.Swap(false) || r.busy {
		batch.Changes = []side.Change{{Position: batch.Through}}
	}
	return batch, ctx.Err()
}

func TestInALullTheBookmarkMovesOnlyWhenThatIsWanted(t *testing.T) {
	for name, c := range map[string]struct {
		happen      func(*restless, *side.Lull)
		least, most uint64
	}{
		"nothing":                {func(*restless, *side.Lull) {}, 0, 0},
		"a head that is passed":  {func(r *restless, l *side.Lull) { l.Want(side.EndOf(r.head.Load())) }, 1, 1},
		"a head that lies ahead": {func(r *restless, l *side.Lull) { l.Want(side.EndOf(r.head.Load() + 50)) }, 1, 1},
		"a change":               {func(r *restless, _ *side.Lull) { r.changed.Store(true) }, 9, 11},
		"work elsewhere":         {func(_ *restless, l *side.Lull) { l.Allow(false) }, 9, 11},
		"a log that falls behind": {func(_ *restless, l *side.Lull) {
			l.Want(side.EndOf(1e6))
			time.Sleep(2 * time.Second)
			l.Want(side.EndOf(2e6))
		}, 9, 11},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				live, lull := new(restless), new(side.Lull)
				lull.Allow(true)
				log, err := bookmark.Open(t.Context(), side.Side{Store: live, As: &side.Capabilities{Bookmarker: live}}, side.LogRequest{Lull: lull}, side.Position{}, 0)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(log.Close)
				go func() {
					for batch, err := log.Next(t.Context()); err == nil; batch, err = log.Next(t.Context()) {
						lull.Give(batch)
					}
				}()
				time.Sleep(time.Minute)
				c.happen(live, lull)
				time.Sleep(time.Second)
				if moves := live.moves.Load(); moves < c.least || moves > c.most {
					t.Errorf("a second later it has moved %d times, want %d to %d", moves, c.least, c.most)
				}
				if rests := lull.Rests() != nil; rests != (c.most <= 1) {
					t.Errorf("the log may rest: %v", rests)
				}
			})
		})
	}
}

// backlogged is a live side whose log has a batch of changes every 10 ms, and whose moves take 40.
type backlogged struct {
	restless
	mark atomic.Uint64
}

func (b *backlogged) MoveBookmark(_ context.Context, _, to uint64) (bool, error) {
	time.Sleep(40 * time.Millisecond)
	b.moves.Add(1)
	b.mark.Store(to)
	return true, nil
}

func TestOneMoveCoversTheBatchesThatGatheredDuringTheLast(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batches = 1000
		live := new(backlogged)
		live.busy = true
		log, err := bookmark.Open(t.Context(), side.Side{Store: live, As: &side.Capabilities{Bookmarker: live}}, side.LogRequest{Lull: new(side.Lull)}, side.Position{}, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		for commit := uint64(1); commit <= batches; commit++ {
			batch, err := log.Next(t.Context())
			if mark := live.mark.Load(); err != nil || batch.Through.Commit != commit || mark < commit || mark > live.head.Load() {
				t.Fatalf("batch %d ends at %v, with the bookmark at %d: %v", commit, batch.Through, mark, err)
			}
		}
		if moves := live.moves.Load(); moves > batches/2 {
			t.Errorf("%d batches took %d moves", batches, moves)
		}
	})
}
