package docstore

import (
	"context"

	"github.com/tidemark/tidemark/internal/engine/raftlog"
)

// Standings waits until every replica has caught up or ctx ends, and describes those of each shard.
func (s *Side) Standings(ctx context.Context) [][]raftlog.Standing {
	shards := make([][]raftlog.Standing, len(s.groups))
	_ = inParallel(len(shards), len(shards), func(shard int) error {
		shards[shard] = s.groups[shard].Standings(ctx)
		return nil
	})
	return shards
}
