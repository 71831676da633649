package snapshot

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/tidemark/tidemark/internal/core/side"
)

func TestAWindowFitsTheWorker(t *testing.T) {
	for _, shards := range []int{1, 8, 9, 30, 400, 5000} {
		for _, slots := range []int{1, 3, 4, 32} {
			for _, w := range []*Window{
				NewWindow(side.Layout{Nodes: 1}, side.Layout{Shards: shards}, slots, 1),
				NewWindow(side.Layout{}, side.Layout{Shards: 1, Parts: shards, PartLanes: 4}, slots, 1),
			} {
				if held := slots * w.Chunks * w.ChunkBytes; held > workerBytes || w.Chunks < leastChunks || w.ChunkBytes < scanBytes {
					t.Errorf("%d slots and %d shards give %d chunks of %d bytes", slots, shards, w.Chunks, w.ChunkBytes)
				}
			}
		}
	}
}

func TestAStalledShardHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shards, loads = 400, 1000
		w := NewWindow(side.Layout{Nodes: 1}, side.Layout{Shards: shards}, 3, 1)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var stalled, done atomic.Int64
		send := func(shard int, load func() error) {
			go func() { _ = w.turn(ctx, shard, func() error { return nil }, load) }()
		}
		for range loads {
			send(0, func() error { stalled.Add(1); <-ctx.Done(); return nil })
		}
		synctest.Wait()
		for i := range loads {
			send(1+i%(shards-1), func() error { done.Add(1); return nil })
		}
		if synctest.Wait(); stalled.Load() != 1 || done.Load() != loads {
			t.Errorf("the stalled shard was sent %d loads, and the others took %d of %d", stalled.Load(), done.Load(), loads)
		}
	})
}
