package side

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Heads reads the head of each of a side's streams, all at once.
func Heads(ctx context.Context, s Side) (Positions, error) {
	var mu sync.Mutex
	positions := Positions{}
	group, ctx := errgroup.WithContext(ctx)
	for stream := range s.Layout().Shards {
		group.Go(func() error {
			head, err := s.Head(ctx, stream)
			mu.Lock()
			defer mu.Unlock()
			positions[stream] = head
			return err
		})
	}
	return positions, group.Wait()
}
