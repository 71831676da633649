package snapshot

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// scanBytes bounds one scan. A larger chunk is gathered from several, so the
	// side that is read sees the same short calls however many shards the other has.
	scanBytes = 2 << 20
	// A scan takes scanWeight of a chunk's room, or down to 1 if much of it is abridged away.
	scanWeight = 4
	// partBytes is a shard's part of a chunk that is worth a call.
	partBytes = 256 << 10
	// transactionBytes is the same where each part takes a transaction of several calls.
	transactionBytes = 512 << 10
	// A walk has leastChunks in flight, or one for every shardsPerChunk, as far as workerBytes
	// allow. Among many shards one is always slow for a second or two, and every chunk waits for it.
	leastChunks, shardsPerChunk = 3, 2
	workerBytes                 = 256 << 20
	// A worker has about so many bytes of loads on their way for each of its cores, and at least leastChunks loads for each slot.
	loadingBytesPerCore = 3 << 20
)

// Window is how much one worker's walks have in flight. It is safe for concurrent use.
type Window struct {
	// ChunkBytes is the size of a chunk, and Chunks how many each walk may hold.
	ChunkBytes, Chunks int

	loads  *semaphore.Weighted
	shards []*semaphore.Weighted
}

// NewWindow returns the window of a worker with so many slots and cores, for a target with this layout.
func NewWindow(target side.Layout, slots, cores int) *Window {
	w := new(Window)
	wanted := max(partBytes*target.Shards, transactionBytes*target.Parts)
	w.ChunkBytes = scanBytes * max(min(scansFor(wanted), workerBytes/slots/leastChunks/scanBytes), 1)
	w.Chunks = max(min(workerBytes/slots/w.ChunkBytes, target.Shards/shardsPerChunk), leastChunks)
	loads := max(loadingBytesPerCore*cores*target.Shards/w.ChunkBytes, slots*leastChunks)
	w.loads = semaphore.NewWeighted(int64(loads))
	for range target.Shards {
		w.shards = append(w.shards, semaphore.NewWeighted(int64((loads+target.Shards-1)/target.Shards)))
	}
	return w
}

// turn runs a load when the shard's turn comes. The worker's lanes would queue behind any
// more, on its cores and its link. A stalled shard holds only its own share of the turns.
func (w *Window) turn(ctx context.Context, shard int, load func() error) error {
	for _, turns := range []*semaphore.Weighted{w.shards[shard], w.loads} {
		if err := turns.Acquire(ctx, 1); err != nil {
			return err
		}
		defer turns.Release(1)
	}
	return load()
}

func scansFor(bytes int) int { return (bytes + scanBytes - 1) / scanBytes }
