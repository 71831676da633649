package docstore

import (
	"context"
	"sync"

	"github.com/tidemark/tidemark/internal/core/side"
)

// turns has the calls that swap the same documents run one after another, in the order that they came. Side by side they would spoil each other's reads.
type turns struct {
	mu sync.Mutex
	// last has, for each key's hash, the end of the latest call to want it.
	last map[uint64]chan struct{}
}

// take waits for the earlier calls on the keys that some transactions compute, or for ctx. The caller must call end.
func (t *turns) take(ctx context.Context, txns []side.Txn) (end func()) {
	ended, earlier := make(chan struct{}), map[uint64]chan struct{}{}
	t.mu.Lock()
	if t.last == nil {
		t.last = map[uint64]chan struct{}{}
	}
	for _, txn := range txns {
		for i, op := range txn {
			if key := hashOf(&txn[i]); computes(op) && t.last[key] != ended {
				earlier[key], t.last[key] = t.last[key], ended
			}
		}
	}
	t.mu.Unlock()
	for _, call := range earlier {
		if call != nil {
			select {
			case <-call:
			case <-ctx.Done():
			}
		}
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for key := range earlier {
			if t.last[key] == ended {
				delete(t.last, key)
			}
		}
		close(ended)
	}
}
