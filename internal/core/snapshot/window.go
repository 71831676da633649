package snapshot

import (
	"context"
	"sync/atomic"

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

	// Each scan of a database costs several round trips beside its rows, so there a chunk is one scan, of at least databaseChunkBytes.
	// Replay passes its watermark only at the next batch, so a worker holds databaseBytes to hide that wait.
	databaseChunkBytes = 4 << 20
	databaseBytes      = 96 << 20
	// A load into one of a database's shards holds its rows a second time, as documents. More than partLoads would only wait.
	partLoads = 6
)

// Window is how much one worker's walks have in flight. It is safe for concurrent use.
type Window struct {
	// ChunkBytes is the size of a chunk, and Chunks how many each walk may hold.
	ChunkBytes, Chunks int
	scanBytes          int

	loads *semaphore.Weighted
	parts []*semaphore.Weighted
	// Of the parts of chunks that have their turn, some are held for replay, and the rest are loading.
	held, loading atomic.Int64
	// trailing counts those that are held before their turn.
	trailing atomic.Int64
	horizons horizons
	// silences has an entry for each part, and witness picks the one that is asked whether it goes on.
	silences []silence
	witness  atomic.Uint32
}

// WaitsForReplay reports whether more of what is in flight waits for replay than for the target.
func (w *Window) WaitsForReplay() bool {
	loading := w.loading.Load()
	return w.held.Load() > loading || loading == 0 && w.trailing.Load() > 0
}

// NewWindow returns the window of a worker with so many slots and cores, between sides with these layouts.
func NewWindow(source, target side.Layout, slots, cores int) *Window {
	w := &Window{scanBytes: scanBytes, silences: make([]silence, target.AllParts())}
	wanted := max(partBytes*target.Shards, transactionBytes*target.Parts)
	if source.Nodes == 0 {
		wanted = max(wanted, databaseChunkBytes)
	}
	w.ChunkBytes = scanBytes * max(min(scansFor(wanted, scanBytes), workerBytes/slots/leastChunks/scanBytes), 1)
	w.Chunks = max(min(workerBytes/slots/w.ChunkBytes, target.Shards/shardsPerChunk), leastChunks)
	if source.Nodes == 0 {
		w.scanBytes, w.Chunks = w.ChunkBytes, max(w.Chunks, databaseBytes/slots/w.ChunkBytes)
	}
	loads := max(loadingBytesPerCore*cores*target.Shards/w.ChunkBytes, slots*leastChunks)
	if target.PartLanes > 0 {
		loads = partLoads
	}
	w.loads = semaphore.NewWeighted(int64(loads * target.AllParts() / target.Shards))
	for range target.AllParts() {
		w.parts = append(w.parts, semaphore.NewWeighted(int64((loads+target.Shards-1)/target.Shards)))
	}
	return w
}

// NewWalk returns a walk within the window.
func (w *Window) NewWalk(r side.Range) *Walk {
	walk := NewWalk(r, w.Chunks)
	walk.scanBytes = w.scanBytes
	return walk
}

// turn runs a load when the shard's turn comes. The worker's lanes would queue behind any
// more, on its cores and its link. A stalled shard holds only its own share of the turns.
//
// The load is held for replay only within its turn. If it had to queue, replay has long passed
// its watermark by then, and one look at the cursors serves all the loads behind it.
func (w *Window) turn(ctx context.Context, part int, hold, load func() error) error {
	if err := w.parts[part].Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.parts[part].Release(1)
	w.held.Add(1)
	err := w.horizons.timed(hold)
	if w.held.Add(-1); err != nil {
		return err
	}
	w.loading.Add(1)
	defer w.loading.Add(-1)
	if err := w.loads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer w.loads.Release(1)
	return load()
}

// laterTurn is turn for a few rows that wait longer than the rest. They would keep those from their turns.
func (w *Window) laterTurn(ctx context.Context, part int, hold, load func() error) error {
	w.trailing.Add(1)
	err := w.horizons.timed(hold)
	if w.trailing.Add(-1); err != nil {
		return err
	}
	return w.turn(ctx, part, func() error { return nil }, load)
}

func scansFor(bytes, each int) int { return (bytes + each - 1) / each }
