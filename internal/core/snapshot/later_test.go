package snapshot_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/snapshot"
)

// leaving walks with a handler that leaves work for later, under a context that ends with the handler. The work is given its chunk's first id.
func (w *walker) leaving(ctx context.Context, walk *snapshot.Walk, bytes int, work func(ctx context.Context, id int64) error) error {
	return walk.Run(ctx, w.Live, side.ScanRequest{Table: w.Table, MaxBytes: 1 << 20}, unpaced, func(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
		if len(chunk.Entries) == 0 {
			return plan.Tally{}, nil
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		id := chunk.Entries[0].Row.Values(nil, 1)[0].Int()
		return plan.Tally{}, snapshot.Later(ctx, bytes, func(ctx context.Context) error { return work(ctx, id) })
	})
}

func TestAWalkReadsOnPastLaterWorkWhileThereIsRoomForIt(t *testing.T) {
	for _, c := range []struct {
		bytes, least, most int
		waiting            bool
	}{{1, walkRows / 2, walkRows / 2, true}, {6 << 20, 3, 2 + 3, false}} {
		synctest.Test(t, func(t *testing.T) {
			w, walk := newWalker(t), snapshot.NewWalk(side.Range{}, 3)
			var begun, changes atomic.Int64
			walk.Changed = func() { changes.Add(1) }
			ended, release := make(chan error), make(chan struct{})
			go func() {
				ended <- w.leaving(t.Context(), walk, c.bytes, func(ctx context.Context, _ int64) error {
					begun.Add(1)
					<-release
					return ctx.Err()
				})
			}()
			time.Sleep(time.Minute)
			if progress := walk.Progress(); begun.Load() < int64(c.least) || begun.Load() > int64(c.most) || progress.Tally.Rows > 0 || progress.Waiting != c.waiting || changes.Load() > 0 != c.waiting {
				t.Errorf("with %d bytes each, %d chunks are read and the walk is at %+v", c.bytes, begun.Load(), progress)
			}
			close(release)
			w.Must(<-ended)
			if progress := walk.Progress(); !progress.Done || progress.Tally.Rows != walkRows {
				t.Errorf("the walk ended at %+v", progress)
			}
		})
	}
}

func TestProgressStopsAtAChunkWhoseLaterWorkFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, walk := newWalker(t), snapshot.NewWalk(side.Range{}, 3)
		failure := errors.New("the suspects are not on record")
		err := w.leaving(t.Context(), walk, 1, func(ctx context.Context, id int64) error {
			switch {
			case id == 6:
				time.Sleep(time.Second)
				return failure
			case id == 12:
				<-ctx.Done()
			}
			return ctx.Err()
		})
		if progress := walk.Progress(); !errors.Is(err, failure) || progress.Done || progress.Waiting || !slices.Equal(progress.Rest.From, w.Key(6)) || progress.Tally.Rows != 6 {
			t.Fatalf("the walk ended with %v at %+v", err, progress)
		}
	})
}
