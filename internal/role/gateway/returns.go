package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/retry"
)

// returns counts the rows on their way back. Calls take their room in turn, since each soon ends.
// A reply lasts as long as its client reads, so a large call joins the line only when replies leave room for it.
type returns struct {
	all *semaphore.Weighted
	// lasting is the room of the large calls, and of all replies.
	lasting atomic.Int64
}

func newReturns() *returns { return &returns{all: semaphore.NewWeighted(maxReturnedBytes)} }

// reserve reports whether it has taken a call's room by a deadline.
func (r *returns) reserve(bytes int, large bool, deadline time.Time) bool {
	room := int64(bytes)
	if !large && r.all.TryAcquire(room) {
		return true
	}
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	if !large {
		return r.all.Acquire(ctx, room) == nil
	}
	fits := func() (bool, error) {
		held := r.lasting.Load()
		return held+room <= maxLargeReturnedBytes && r.lasting.CompareAndSwap(held, held+room), nil
	}
	if retry.Until(ctx, fits) != nil {
		return false
	}
	err := r.all.Acquire(ctx, room)
	if err != nil {
		r.lasting.Add(-room)
	}
	return err == nil
}

// endCall frees a call's room, less what its replies keep.
func (r *returns) endCall(bytes int, large bool, kept int) {
	if large {
		r.lasting.Add(int64(kept - bytes))
	} else {
		r.lasting.Add(int64(kept))
	}
	r.all.Release(int64(bytes - kept))
}

// giveBack frees the room of rows that have been sent, or never will be.
func (r *returns) giveBack(bytes int) {
	if bytes > 0 {
		r.lasting.Add(-int64(bytes))
		r.all.Release(int64(bytes))
	}
}
