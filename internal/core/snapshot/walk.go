package snapshot

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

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
	// Waiting says that every chunk has been handled, and only what was left for Later remains.
	Waiting bool
}

// Walk is one pass over one range.
type Walk struct {
	// ahead is how many chunks may be read and not yet done.
	ahead int
	// scanBytes bounds one scan.
	scanBytes int
	// room is for the work that handlers leave for Later.
	room *semaphore.Weighted
	// Changed, if set, is called when the walk begins Waiting.
	Changed func()

	mu       sync.Mutex
	progress Progress
	shed     bool
}

// NewWalk returns a walk that has yet to start, and will have up to so many chunks in flight.
func NewWalk(r side.Range, chunks int) *Walk {
	return &Walk{ahead: chunks, scanBytes: scanBytes, room: semaphore.NewWeighted(laterBytes), progress: Progress{Rest: r}}
}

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

// stride is one move of a walk's progress. It leaves the window once handled is closed, and counts once done is.
type stride struct {
	Progress
	later         later
	handled, done chan struct{}
}

// Run scans what remains, in chunks as request describes them, and hands each
// to handle. After an error it may be run again, and repeats only the chunks
// that were in flight.
func (w *Walk) Run(ctx context.Context, reader side.Scanner, request side.ScanRequest, pace Pacer, handle Handler) error {
	group, ctx := errgroup.WithContext(ctx)
	strides, waiting := make(chan *stride, w.ahead-1), make(chan *stride, mostWaiting)
	defer w.setWaiting(false)
	group.Go(func() error { return w.retire(ctx, strides, waiting) })
	group.Go(func() error { return w.record(ctx, waiting) })
	group.Go(func() error {
		defer close(strides)
		request.Range = w.Progress().Rest
		for last := false; !last; {
			next := &stride{later: later{walk: ctx, room: w.room}, handled: make(chan struct{}), done: make(chan struct{})}
			select {
			case strides <- next:
			case <-ctx.Done():
				return ctx.Err()
			}
			chunk, unpaid, err := w.read(ctx, reader, request, pace, &next.Progress)
			if err != nil {
				return err
			}
			request.Range, last = next.Rest, next.Done
			group.Go(func() error { return next.handle(ctx, group, chunk, handle) })
			if err := pace(ctx, unpaid); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// read reads the next chunk, and describes in next the progress that it makes.
// It leaves the last scan's bytes unpaid, so that the chunk need not wait for that.
func (w *Walk) read(ctx context.Context, reader side.Scanner, request side.ScanRequest, pace Pacer, next *Progress) (chunk side.Chunk, unpaid int, err error) {
	if w.takeShed() {
		parts, err := reader.Split(ctx, request.Table, request.Range, 2)
		if err != nil {
			return chunk, 0, err
		}
		if len(parts) > 1 {
			request.Range, next.Shed = parts[0], parts[1:]
		}
	}
	chunk.Covered, chunk.High = request.Range, side.Positions{}
	room := scansFor(request.MaxBytes, w.scanBytes) * scanWeight
	for request.MaxBytes = min(request.MaxBytes, w.scanBytes); ; request.Range = chunk.Rest {
		part, err := reader.Scan(ctx, request)
		if err != nil {
			return chunk, 0, err
		}
		unpaid = bytesOf(part.Entries) + part.Omitted
		weight := scanWeight - scanWeight*part.Omitted/(unpaid+1)
		room -= weight
		if len(chunk.Entries) > 0 && part.Sums != chunk.Sums {
			return chunk, 0, errors.New("only some of the nodes that were scanned give sums")
		}
		extend(&chunk, part, max(room, 0)/weight)
		next.Tally.Bytes += int64(unpaid)
		if room <= 0 || chunk.Last {
			break
		}
		if err := pace(ctx, unpaid); err != nil {
			return chunk, 0, err
		}
	}
	if !chunk.Last {
		chunk.Covered.To = chunk.Rest.From
	}
	next.Rest, next.Done, next.Tally.Rows = chunk.Rest, chunk.Last, int64(len(chunk.Entries))
	return chunk, unpaid, nil
}

// extend adds the next scan to a chunk, which may have so many more to come.
// The chunk's high watermark is the latest of them all.
func extend(chunk *side.Chunk, part side.Chunk, toCome int) {
	chunk.Rest, chunk.Last, chunk.Sums, chunk.Hashed = part.Rest, part.Last, part.Sums, part.Hashed
	chunk.High.Raise(part.High)
	chunk.Vanished = append(chunk.Vanished, part.Vanished...)
	switch {
	case len(chunk.Entries) > 0:
		chunk.Entries = append(chunk.Entries, part.Entries...)
	case part.Last:
		chunk.Entries = part.Entries
	default:
		chunk.Entries = slices.Grow(part.Entries, toCome*len(part.Entries))
	}
}

func bytesOf(entries []side.Entry) (bytes int) {
	for i := range entries {
		bytes += max(len(entries[i].Row), len(entries[i].Key))
	}
	return bytes
}

// handle leaves the wait for the later work to another goroutine, which does not keep the chunk in memory.
func (s *stride) handle(ctx context.Context, group *errgroup.Group, chunk side.Chunk, handle Handler) error {
	tally, err := handle(context.WithValue(ctx, laterKey{}, &s.later), chunk)
	s.Tally.Add(tally)
	switch {
	case s.later.begun.Load():
		group.Go(func() error { return s.end(err, s.later.group.Wait()) })
	case err == nil:
		close(s.done)
	}
	if err == nil {
		close(s.handled)
	}
	return err
}

func (s *stride) end(failures ...error) error {
	err := cmp.Or(failures...)
	if err == nil {
		close(s.done)
	}
	return err
}

// retire takes the strides out of the window, in their order.
func (w *Walk) retire(ctx context.Context, strides <-chan *stride, waiting chan<- *stride) error {
	defer close(waiting)
	begun := false
	for s := range strides {
		select {
		case <-s.handled:
		case <-ctx.Done():
			return ctx.Err()
		}
		select {
		case waiting <- s:
		case <-ctx.Done():
			return ctx.Err()
		}
		if begun = begun || s.later.begun.Load(); begun && s.Done {
			w.setWaiting(true)
		}
	}
	return nil
}

func (w *Walk) setWaiting(waiting bool) {
	w.mu.Lock()
	w.progress.Waiting = waiting
	w.mu.Unlock()
	if waiting && w.Changed != nil {
		w.Changed()
	}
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
