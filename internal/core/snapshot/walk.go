package snapshot

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Divider splits a walk's work on one chunk, even an empty one, into shares, none of which refers to the chunk's memory.
type Divider func(context.Context, side.Chunk) ([]Share, error)

// Share is the work on some of a chunk's rows. Do returns what it adds to the tally beside the chunk's rows and bytes.
type Share struct {
	Bytes int
	Do    func() (plan.Tally, error)
}

const (
	// chunkWeight is what a whole chunk takes of a walk's room.
	chunkWeight = 1 << 16
	// A divided walk may be so many times as far ahead of its progress. All of that is done again after a failure.
	dividedLead = 8
	// A walk that has read all is Waiting once it holds only one part in waitingPart of its room.
	waitingPart = 12
)

// Pacer charges bytes to the budget, and waits while it is overdrawn.
type Pacer func(ctx context.Context, bytes int) error

// Progress is how far a walk has come.
type Progress struct {
	Tally plan.Tally
	// Rest remains to be done, unless Done. Shed has been given up to others.
	Rest side.Range
	Shed []side.Range
	Done bool
	// Owed is what a copy has left out before Rest.
	Owed []plan.Debt
	// Waiting says that nothing is left to read, and that the work under way holds hardly any rows.
	Waiting bool
}

// Walk is one pass over one range.
type Walk struct {
	// OnWaiting, if set, is called when the walk begins Waiting.
	OnWaiting func()

	// ahead is how many chunks' worth of rows may be read and not yet done.
	ahead int
	// scanBytes bounds one scan.
	scanBytes int
	round     atomic.Pointer[round]

	mu       sync.Mutex
	progress Progress
	shed     bool
	// sinceDebt counts the chunks since the last that was owed.
	sinceDebt int
}

// NewWalk returns a walk that has yet to start, and will have up to so many chunks in flight.
func NewWalk(r side.Range, chunks int) *Walk {
	return &Walk{ahead: chunks, scanBytes: scanBytes, progress: Progress{Rest: r}}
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

// stride is one move of a walk's progress. It counts once done is closed.
type stride struct {
	Progress
	done    chan struct{}
	covered side.Range
	// mu guards Tally among the chunk's shares, and the parts that they have passed over.
	mu     sync.Mutex
	passed []int
}

// RunDivided scans what remains, in chunks as request describes them, and does the shares of each. A share gives its room back as it ends,
// so those that are slow hold only their own rows. After an error it may be run again, and repeats only the chunks that were in flight.
func (w *Walk) RunDivided(ctx context.Context, reader side.Scanner, request side.ScanRequest, pace Pacer, divide Divider) error {
	return w.run(ctx, reader, request, pace, dividedLead, divide)
}

func (w *Walk) run(ctx context.Context, reader side.Scanner, request side.ScanRequest, pace Pacer, lead int, divide Divider) error {
	group, ctx := errgroup.WithContext(ctx)
	strides, room := make(chan *stride, lead*w.ahead-1), semaphore.NewWeighted(int64(w.ahead)*chunkWeight)
	defer w.setWaiting(false)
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
			if err := room.Acquire(ctx, chunkWeight); err != nil {
				return err
			}
			chunk, unpaid, err := w.read(ctx, reader, request, pace, &next.Progress)
			if err != nil {
				return err
			}
			request.Range, last, next.covered = next.Rest, next.Done, chunk.Covered
			group.Go(func() error {
				shares, err := divide(ctx, chunk)
				if err == nil {
					next.start(group, room, shares)
				}
				return err
			})
			if err := pace(ctx, unpaid); err != nil {
				return err
			}
		}
		whole := int64(w.ahead) * chunkWeight
		err := room.Acquire(ctx, whole-whole/waitingPart)
		w.setWaiting(err == nil && !room.TryAcquire(whole/waitingPart))
		return err
	})
	return group.Wait()
}

func (w *Walk) setWaiting(waiting bool) {
	w.mu.Lock()
	w.progress.Waiting = waiting
	w.mu.Unlock()
	if waiting && w.OnWaiting != nil {
		w.OnWaiting()
	}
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
	chunk.Covered, chunk.High, chunk.Round = request.Range, side.Positions{}, w.inRound(&request)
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
		if room <= 0 || chunk.Last || w.inRound(&request) != chunk.Round { // A slow chunk would otherwise grow too old to be loaded.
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
	chunk.Writers, chunk.Ended = append(chunk.Writers, part.Writers...), part.Ended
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

// start runs a chunk's shares, which divide its weight by their sizes.
func (s *stride) start(group *errgroup.Group, room *semaphore.Weighted, shares []Share) {
	var open atomic.Int64
	open.Store(int64(len(shares)))
	bytes, unshared := 0, int64(chunkWeight)
	for _, share := range shares {
		bytes += share.Bytes + 1
	}
	for _, share := range shares {
		weight := chunkWeight * int64(share.Bytes+1) / int64(bytes)
		unshared -= weight
		group.Go(func() error {
			tally, err := share.Do()
			if err != nil && !s.owes(err) {
				return err
			}
			s.mu.Lock()
			s.Tally.Add(tally)
			s.mu.Unlock()
			if room.Release(weight); open.Add(-1) == 0 {
				close(s.done)
			}
			return nil
		})
	}
	if room.Release(unshared); len(shares) == 0 {
		close(s.done)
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
		w.owe(s)
		w.mu.Unlock()
	}
	return nil
}
