package placement

import (
	"cmp"
	"slices"

	"github.com/tidemark/tidemark/internal/base/knob"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// ManyTables is the number from which a batch pays much for the tables in it. Fewer tables all use every lane.
	ManyTables = 100
	// busyShare of the inserts, of the updates or of the bytes lets a table use every lane. It is a quarter of what one of 16 lanes carries.
	busyShare = 1.0 / 64
	// SmallBytes is half of a chunk's default size, so MongoDB's balancer leaves such a table alone until it has grown severalfold.
	SmallBytes = 64 << 20
)

// quietTables returns the indexes of the tables that need only one lane on each shard, busiest first.
func quietTables(tables []*record.Table, sizes []side.Size) (quiet []int) {
	if knob.On("noquiet") || len(tables) < ManyTables {
		return nil
	}
	var all side.Size
	for _, size := range sizes {
		all.Inserts, all.Updates, all.Bytes = all.Inserts+size.Inserts, all.Updates+size.Updates, all.Bytes+size.Bytes
	}
	share := func(part, whole int64) float64 { return float64(part) / float64(max(whole, 1)) }
	for i, t := range tables {
		size := sizes[i]
		busy := max(share(size.Inserts, all.Inserts), share(size.Updates, all.Updates), share(size.Bytes, all.Bytes)) >= busyShare
		// A loose table's loads go by lane too.
		if !busy && !Of(t, mapping.NewCodec(t), side.NewPlacement(), true).Loose {
			quiet = append(quiet, i)
		}
	}
	slices.SortStableFunc(quiet, func(i, j int) int {
		return cmp.Compare(sizes[j].Inserts+sizes[j].Updates, sizes[i].Inserts+sizes[i].Updates)
	})
	return quiet
}

// Gather puts each small and quiet table of a new placement on one shard, if its collection is free to be placed.
// They are dealt to the shards in turn, busiest first, and then to each shard's lanes.
func Gather(p *side.Placement, tables []*record.Table, sizes []side.Size, free func(*record.Table) bool) {
	if p.Shards == 0 {
		return
	}
	for i, t := range tables {
		turn, quiet := p.Quiet[t.Name]
		if !quiet || sizes[i].Bytes >= SmallBytes || t.Claimed || PinOf(t, *p).ShardKey == nil || !free(t) {
			continue
		}
		if p.Small == nil {
			p.Small = map[string]int{}
		}
		p.Small[t.Name] = turn % p.Shards
	}
}
