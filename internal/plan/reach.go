package plan

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/side"
)

const reachTimeout = 2 * time.Second

// Reach fails unless every node of both sides soon answers this process.
func (s *Sides) Reach(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, one := range []side.Side{s.Source, s.Target} {
		group.Go(func() error {
			if pinger, ok := one.(side.Pinger); ok {
				return pinger.Ping(ctx)
			}
			_, err := side.Heads(ctx, one)
			return err
		})
	}
	return group.Wait()
}
