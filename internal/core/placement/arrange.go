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
	// A table is indexed late if each shard gets lateIndexRows of it. A smaller index stays in most caches, and its build, by one thread,
	// takes as long as it saves. The build reads every document, so rows over lateIndexRowBytes also need another index to share that with.
	lateIndexRows     = 1_250_000
	lateIndexRowBytes = 4 << 10
)

// Arrange returns the placement of tables of these sizes on a cluster of so many
// shards. The whole tables that are worth moving go, largest first, to the shard that has least.
func Arrange(tables []*record.Table, sizes []side.Size, shards int) side.Placement {
	p := side.NewPlacement()
	for turn, i := range quietTables(tables, sizes) {
		if p.Quiet == nil {
			p.Quiet = map[string]int{}
		}
		p.Quiet[tables[i].Name] = turn
	}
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
			if size := sizes[i]; size.Rows/int64(shards) >= lateIndexRows && (size.Bytes/size.Rows <= lateIndexRowBytes || len(t.Indexes) > 0) {
				p.IndexedLate = append(p.IndexedLate, t.Name)
			}
		}
	}
	if len(large) == 1 { // one shard is as good as another
		large, atHome = nil, true
	}
	if !spread && large == nil {
		return p
	}
	p.Shards, p.ShardLanes = shards, max(shardLanes, (homeLanes+shards-1)/shards)
	// A whole table may join later, and its rows must not be dealt to the lanes of several shards.
	if p.HomeLanes = shardLanes; atHome {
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
