package side

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

// EachShard runs do on every shard of a side at once, and stops them all at the
// first error. The error names its shard, if the side has several.
func EachShard(ctx context.Context, s Side, do func(ctx context.Context, shard int) error) error {
	shards := s.Layout().Shards
	group, ctx := errgroup.WithContext(ctx)
	for shard := range shards {
		group.Go(func() error {
			err := do(ctx, shard)
			if err != nil && shards > 1 {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return err
		})
	}
	return group.Wait()
}

// ShardPositions is EachShard for a call that gives a position.
func ShardPositions(ctx context.Context, s Side, get func(ctx context.Context, shard int) (Position, error)) (Positions, error) {
	found := make([]Position, s.Layout().Shards)
	err := EachShard(ctx, s, func(ctx context.Context, shard int) (err error) {
		found[shard], err = get(ctx, shard)
		return err
	})
	if err != nil {
		return nil, err
	}
	positions := make(Positions, len(found))
	for shard, position := range found {
		positions[shard] = position
	}
	return positions, nil
}

// Heads reads the head of each of a side's streams, all at once.
func Heads(ctx context.Context, s Side) (Positions, error) { return ShardPositions(ctx, s, s.Head) }
