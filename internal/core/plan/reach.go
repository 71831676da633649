package plan

import (
	"cmp"
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/side"
)

const reachTimeout = 2 * time.Second

// Reach fails unless every node of both sides soon answers this process. It returns the sides of which some node did not.
func (s *Sides) Reach(ctx context.Context) (silent []side.Role, _ error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	roles := []side.Role{side.Source, side.Target}
	failures := fanout.All(len(roles), fanout.NoLimit, func(i int) error {
		one := s.Side(roles[i])
		if pinger := one.As.Pinger; pinger != nil {
			return pinger.Ping(ctx)
		}
		_, err := side.Heads(ctx, one)
		return err
	})
	for i, failure := range failures {
		if failure != nil {
			silent = append(silent, roles[i])
		}
	}
	return silent, cmp.Or(failures...)
}
