package side

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/base/fanout"
)

// Part is a shard, a router or another server of a side.
type Part struct {
	// Name is for the operator. It is empty for the side as a whole.
	Name string
	// Spare says that the side serves without it.
	Spare bool
}

// Silent is Pinger's, for any side.
func Silent(ctx context.Context, s Side) []Part {
	if pinger := s.As.Pinger; pinger != nil {
		return pinger.Silent(ctx)
	}
	return SilentShards(ctx, s)
}

// SilentShards names the shards that do not give their heads.
func SilentShards(ctx context.Context, s Store) (parts []Part) {
	shards := s.Layout().Shards
	for shard, err := range fanout.All(shards, fanout.NoLimit, func(shard int) error { _, err := s.Head(ctx, shard); return err }) {
		if err == nil || Classify(err) != Passing {
			continue
		} else if shards == 1 {
			return []Part{{}}
		}
		parts = append(parts, Part{Name: fmt.Sprint("shard ", shard)})
	}
	return parts
}
