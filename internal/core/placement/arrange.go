package placement

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// shardLanes is how many batches one shard is given at once, at least.
	shardLanes = 4
	// MovedBytes is the size from which a whole table is worth moving from home.
	// MongoDB takes five minutes to move a collection, even an empty one.
	MovedBytes = 32 << 30
)

// Arrange returns the placement of tables of these sizes on a cluster of so many
// shards. The whole tables that are worth moving go, largest first, to the shard that has least.
func Arrange(tables []*record.Table, sizes []side.Size, shards int) side.Placement {
	p := side.NewPlacement()
	if shards < 2 {
		return p
	}
	var spread, atHome bool
	var large []int
	for i, t := range tables {
		switch placed := Of(t, mapping.NewCodec(t), p, true); {
		case placed.ShardKey == nil && sizes[i].Bytes >= MovedBytes:
			large = append(large, i)
		case placed.ShardKey == nil || placed.Loose:
			atHome = true
		default:
			spread = true
		}
	}
	if len(large) == 1 { // one shard is as good as another
		large, atHome = nil, true
	}
	if !spread && large == nil {
		return p
	}
	p.Shards, p.ShardLanes = shards, max(shardLanes, (homeLanes+shards-1)/shards)
	if atHome {
		p.HomeLanes = homeLanes
	}
	slices.SortStableFunc(large, func(i, j int) int { return cmp.Compare(sizes[j].Bytes, sizes[i].Bytes) })
	held := make([]int64, shards)
	for _, i := range large {
		if p.Moved == nil {
			p.Moved = map[string]int{}
		}
		shard := slices.Index(held, slices.Min(held))
		p.Moved[tables[i].Name], held[shard] = shard, held[shard]+sizes[i].Bytes
	}
	return p
}
