package wal

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Reader implements side.Log. It takes a new Log whenever a look ahead has used one up, a standby has been given up, or a batch has proved too large.
// That goes on after the last batch, where a new Reader would start from the slowest lane.
type Reader struct {
	// request.After is the end of the last batch.
	request side.LogRequest
	log     atomic.Pointer[Log]
	closed  atomic.Bool
	ahead   foresight
	// spent says that log cannot go on from there.
	spent bool
	// ready has the batches that Next is yet to return.
	ready []*batch
	// waited is how long the last wait for the heirs took.
	waited time.Duration
}

// keptBytes bounds the batches that share one wait for the heirs. A wait for each would tie replay's rate to their lag.
const keptBytes = 16 << 20

// NewReader starts to read after request.After.
func NewReader(ctx context.Context, source Source, request side.LogRequest) (*Reader, error) {
	source.mostIncomplete = new(atomic.Int64)
	source.mostIncomplete.Store(maxIncomplete)
	log, err := open(ctx, source, request)
	if err != nil {
		return nil, err
	}
	r := &Reader{request: request}
	r.log.Store(log)
	return r, nil
}

// Next returns the next batch once queries can see all of its transactions, and no promotion can undo what was read for it.
func (r *Reader) Next(ctx context.Context) (next side.LogBatch, err error) {
	if len(r.ready) == 0 {
		if r.ready, err = r.finishSome(ctx); err != nil {
			return next, err
		}
	}
	next = r.ready[0].LogBatch
	r.ready = slices.Delete(r.ready, 0, 1)
	return next, context.Cause(r.log.Load().term)
}

// finishSome returns the next batch. If that has to wait for heirs, it first takes on queued ones, for about as long as the wait will be.
func (r *Reader) finishSome(ctx context.Context) ([]*batch, error) {
	first, err := r.finishNext(ctx)
	if err != nil {
		return nil, err
	}
	some := []*batch{first}
	if !first.ahead {
		return some, nil
	}
	l, until := r.log.Load(), time.Now().Add(r.waited)
	for b, bytes := first, first.sizeBytes; l.failsOver && len(l.batches) > 0 && !r.spent && !b.Urgent && bytes < keptBytes && time.Now().Before(until); bytes += b.sizeBytes {
		if b, err = r.finishNext(ctx); err != nil {
			return nil, err
		}
		some = append(some, b)
	}
	began := time.Now()
	high, err := Kept(ctx, l.term, l.source.Slot.Pool)
	if r.waited = time.Since(began); err != nil {
		return nil, err
	}
	for _, b := range some {
		b.Seen = high.Commit
	}
	return some, nil
}

// finishNext returns the next batch with all that the log lacked.
func (r *Reader) finishNext(ctx context.Context) (*batch, error) {
	b, err := r.take(ctx)
	if err != nil {
		return nil, err
	}
	l := r.log.Load()
	most := l.source.mostIncomplete
	if most.Load() > 1 {
		b.room = side.NewRoom(completeBytes)
	}
	logged := b.sizeBytes
	gone, err := l.source.finish(ctx, b, &l.snapshot, &l.births)
	if errors.Is(err, side.ErrNoRoom) { // Rows have turned large, so the log is read again in smaller batches.
		most.Store(max(min(most.Load(), int64(len(b.incomplete)))/8, 1))
		r.spent = true
		return r.finishNext(ctx)
	} else if err != nil {
		return nil, err
	}
	if n := len(b.incomplete); n > 0 {
		most.Store(max(min(2*most.Load(), maxIncomplete, int64(n)*completeBytes/4/int64(b.sizeBytes-logged+1)), 1))
	}
	if open := b.acquit(gone); len(open) > 0 {
		if r.ahead.through.Before(b.doubted[len(b.doubted)-1]) {
			r.spent = true
			if r.ahead, err = l.foresee(ctx, b); err != nil {
				return nil, err
			}
		}
		for at, row := range open {
			gone[at] = !r.ahead.finds(row, at)
		}
	}
	if b.undo(gone, l.after); !b.Through.Before(r.ahead.through) {
		r.ahead = foresight{}
	}
	r.request.After = b.Through
	return b, nil
}

func (r *Reader) take(ctx context.Context) (*batch, error) {
	for {
		if r.spent {
			if err := r.rewind(ctx); err != nil {
				return nil, err
			}
		}
		b, err := r.log.Load().take(ctx)
		if r.spent = errors.Is(err, errLeftTap); !r.spent || r.closed.Load() {
			return b, err
		}
	}
}

// rewind fails if the primary has changed or restarted. Only the opening of a Reader checks that it has all that was replayed.
func (r *Reader) rewind(ctx context.Context) error {
	old := r.log.Load()
	old.Close()
	if err := context.Cause(old.term); err != nil {
		return err
	}
	if _, _, err := old.source.Slot.flushedSince(ctx, old.primaryStarted); err != nil {
		return err
	}
	log, err := open(ctx, old.source, r.request)
	if err != nil {
		return err
	} else if !log.primaryStarted.Equal(old.primaryStarted) {
		log.Close()
		return errOtherPrimary
	}
	if r.log.Store(log); r.closed.Load() {
		log.Close()
	}
	log.released.CompareAndSwap(0, old.released.Load())
	r.spent = false
	return nil
}

// Release lets the server remove the log up to p.
func (r *Reader) Release(p side.Position) { r.log.Load().Release(p) }

// Close reports the last release and gives up the slot.
func (r *Reader) Close() {
	r.closed.Store(true)
	r.log.Load().Close()
}
