package replay

import (
	"context"
	"sync"
)

// barrier holds a part's lanes until the last of them has come, and has done something for all.
type barrier struct {
	over chan struct{}

	mu     sync.Mutex
	absent int
	err    error
}

func newBarrier(lanes int) *barrier { return &barrier{over: make(chan struct{}), absent: lanes} }

// pass returns the outcome of last, which only the last lane calls.
func (b *barrier) pass(ctx context.Context, last func() error) error {
	b.mu.Lock()
	b.absent--
	waits := b.absent > 0
	b.mu.Unlock()
	if waits {
		if err := wait(ctx, b.over); err != nil && b.abandon(err) {
			return err
		}
		<-b.over
		return b.err
	}
	if b.err == nil {
		b.err = last()
	}
	close(b.over)
	return b.err
}

// abandon keeps the last lane from its work, unless that has begun. The work uses the lanes, so none may then go on before it ends.
func (b *barrier) abandon(why error) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.absent > 0 {
		b.err = why
	}
	return b.absent > 0
}
