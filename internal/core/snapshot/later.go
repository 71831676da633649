package snapshot

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// A walk reads on past so many chunks whose later work is unfinished. After an error it repeats them.
	mostWaiting = 64
	// laterBytes is how much all the later work of a worker may hold.
	laterBytes = 16 << 20
)

// later is the work that one chunk's handler has left running.
type later struct {
	walk  context.Context
	room  *semaphore.Weighted
	group errgroup.Group
	begun atomic.Bool
}

type laterKey struct{}

// Later lets a Handler return before some of its work has ended, so that the walk reads on. The chunk counts as done only when that has.
// The work must hold no more than so many bytes, and nothing of the chunk. If there is no room for those, Later does it at once.
func Later(ctx context.Context, bytes int, work func(context.Context) error) error {
	l, _ := ctx.Value(laterKey{}).(*later)
	if l == nil || !l.room.TryAcquire(int64(bytes)) {
		return work(ctx)
	}
	l.begun.Store(true)
	l.group.Go(func() error {
		defer l.room.Release(int64(bytes))
		ctx, cancel := context.WithCancel(context.WithoutCancel(ctx)) // The handler's may end with it.
		defer cancel()
		defer context.AfterFunc(l.walk, cancel)()
		return work(ctx)
	})
	return nil
}
