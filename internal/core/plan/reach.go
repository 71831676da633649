package plan

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/side"
)

const reachTimeout = 2 * time.Second

// Silence is what has not answered: one shard of a side, or with anyNode, any of its nodes.
type Silence struct {
	Side  side.Role `json:"side"`
	Shard int       `json:"shard"`
}

const anyNode = -1

// Reach fails unless every node of both sides soon answers this process. It returns what did not.
func (s *Sides) Reach(ctx context.Context) ([]Silence, error) {
	ctx, cancel := context.WithTimeout(ctx, reachTimeout)
	defer cancel()
	roles, silent := []side.Role{side.Source, side.Target}, make([][]Silence, 2)
	failures := fanout.All(len(roles), fanout.NoLimit, func(i int) (err error) {
		silent[i], err = s.reach(ctx, roles[i])
		return err
	})
	return slices.Concat(silent...), cmp.Or(failures...)
}

// reach asks each shard for its head. A side that can be pinged has answered once that has.
func (s *Sides) reach(ctx context.Context, role side.Role) (silent []Silence, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	one, heard := s.Side(role), make(chan []error, 1)
	go func() {
		heard <- fanout.All(one.Layout().Shards, fanout.NoLimit, func(shard int) error {
			_, err := one.Head(ctx, shard)
			return err
		})
	}()
	var unpinged error
	if pinger := one.As.Pinger; pinger != nil {
		if unpinged = pinger.Ping(ctx); unpinged == nil {
			return nil, nil
		}
		silent = append(silent, Silence{role, anyNode})
	}
	failures := <-heard
	for shard, failure := range failures {
		if failure != nil {
			silent = append(silent, Silence{role, shard})
		}
	}
	return silent, cmp.Or(unpinged, cmp.Or(failures...))
}
