// Package snapshot reads ranges chunk by chunk, and copies them between
// watermarks.
//
// A Walk scans its range in one goroutine and handles several chunks at once,
// which hides the wait for the high watermark. Its progress moves only past
// chunks that are done along with all before them.
package snapshot

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/side"
)

// chunksInFlight is how many chunks of one walk may be read and not yet done.
const chunksInFlight = 3

// Handler does a walk's work on one chunk, even an empty one, and returns what
// it adds to the tally beside the chunk's rows and bytes.
type Handler func(context.Context, side.Chunk) (plan.Tally, error)

// Pacer charges bytes to the budget, and waits while it is overdrawn.
type Pacer func(ctx context.Context, bytes int) error

// Progress is how far a walk has come.
type Progress struct {
	Tally plan.Tally
	// Rest remains to be done, unless Done. Shed has been given up to others.
	Rest side.Range
	Shed []side.Range
	Done bool
}

// Walk is one pass over one range.
type Walk struct {
	mu       sync.Mutex
	progress Progress
	shed     bool
}

// NewWalk returns a walk that has yet to start.
func NewWalk(r side.Range) *Walk { return &Walk{progress: Progress{Rest: r}} }

// Progress returns how far the walk has come.
func (w *Walk) Progress() Progress {
	w.mu.Lock()
	defer w.mu.Unlock()
	progress := w.progress
	progress.Shed = slices.Clone(progress.Shed)
	return progress
}

// Shed asks the walk to give up about half of what it has yet to read.
func (w *Walk) Shed() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.shed = true
}

func (w *Walk) takeShed() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	shed := w.shed
	w.shed = false
	return shed
}

// stride is one move of a walk's progress. It counts once done is closed.
type stride struct {
	Progress
	done chan struct{}
}

// Run scans what remains, in chunks as request describes them, and hands each
// to handle. After an error it may be run again, and repeats only the chunks
// that were in flight.
func (w *Walk) Run(ctx context.Context, reader side.Reader, request side.ScanRequest, pace Pacer, handle Handler) error {
	group, ctx := errgroup.WithContext(ctx)
	strides := make(chan *stride, chunksInFlight-1)
	group.Go(func() error { return w.record(ctx, strides) })
	group.Go(func() error {
		defer close(strides)
		request.Range = w.Progress().Rest
		for last := false; !last; {
			next := &stride{done: make(chan struct{})}
			select {
			case strides <- next:
			case <-ctx.Done():
				return ctx.Err()
			}
			chunk, err := w.read(ctx, reader, request, &next.Progress)
			if err != nil {
				return err
			}
			request.Range, last = next.Rest, next.Done
			bytes := int(next.Tally.Bytes)
			group.Go(func() error { return next.finish(ctx, chunk, handle) })
			if err := pace(ctx, bytes); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// read reads the next chunk, and describes in next the progress that it makes.
func (w *Walk) read(ctx context.Context, reader side.Reader, request side.ScanRequest, next *Progress) (side.Chunk, error) {
	if w.takeShed() {
		parts, err := reader.Split(ctx, request.Table, request.Range, 2)
		if err != nil {
			return side.Chunk{}, err
		}
		if len(parts) > 1 {
			request.Range, next.Shed = parts[0], parts[1:]
		}
	}
	chunk, err := reader.Scan(ctx, request)
	if chunk.Covered = request.Range; !chunk.Last {
		chunk.Covered.To = chunk.Rest.From
	}
	next.Rest, next.Done, next.Tally.Rows = chunk.Rest, chunk.Last, int64(len(chunk.Entries))
	for i := range chunk.Entries {
		next.Tally.Bytes += int64(max(len(chunk.Entries[i].Row), len(chunk.Entries[i].Key)))
	}
	return chunk, err
}

func (s *stride) finish(ctx context.Context, chunk side.Chunk, handle Handler) error {
	tally, err := handle(ctx, chunk)
	if err != nil {
		return err
	}
	s.Tally.Add(tally)
	close(s.done)
	return nil
}

func (w *Walk) record(ctx context.Context, strides <-chan *stride) error {
	for s := range strides {
		select {
		case <-s.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		w.mu.Lock()
		w.progress.Tally.Add(s.Tally)
		w.progress.Rest, w.progress.Done = s.Rest, s.Done
		w.progress.Shed = append(w.progress.Shed, s.Shed...)
		w.mu.Unlock()
	}
	return nil
}

// ChunkBytes is the size of chunk that gives each of a side's shards a part
// worth sending.
func ChunkBytes(layout side.Layout) int {
	const least, perShard, most = 2 << 20, 32 << 10, 16 << 20
	return min(max(least, perShard*layout.Shards), most)
}
