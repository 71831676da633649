package wal

import (
	"context"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Reader implements side.Log. It takes a new Log whenever a look ahead has used one up.
type Reader struct {
	request side.LogRequest
	log     atomic.Pointer[Log]
	closed  atomic.Bool
	ahead   foresight
	// spent says that log has run past request.After.
	spent bool
}

// NewReader starts to read after request.After.
func NewReader(ctx context.Context, source Source, request side.LogRequest) (*Reader, error) {
	log, err := open(ctx, source, request)
	if err != nil {
		return nil, err
	}
	r := &Reader{request: request}
	r.log.Store(log)
	return r, nil
}

// Next returns the next batch once queries can see all of its transactions.
func (r *Reader) Next(ctx context.Context) (side.LogBatch, error) {
	if r.spent {
		if err := r.rewind(ctx); err != nil {
			return side.LogBatch{}, err
		}
	}
	l := r.log.Load()
	b, err := l.take(ctx)
	if err != nil {
		return side.LogBatch{}, err
	}
	gone, err := l.source.finish(ctx, b, &l.snapshot, &l.births)
	if err != nil {
		return side.LogBatch{}, err
	}
	if open := b.acquit(gone); len(open) > 0 {
		if r.ahead.through.Before(b.doubted[len(b.doubted)-1]) {
			r.spent, r.request.After = true, b.Through
			if r.ahead, err = l.foresee(ctx, b); err != nil {
				return side.LogBatch{}, err
			}
		}
		for at, row := range open {
			gone[at] = !r.ahead.finds(row, at)
		}
	}
	if b.undo(gone, l.after); !b.Through.Before(r.ahead.through) {
		r.ahead = foresight{}
	}
	return b.LogBatch, context.Cause(l.term)
}

func (r *Reader) rewind(ctx context.Context) error {
	old := r.log.Load()
	old.Close()
	if err := context.Cause(old.term); err != nil {
		return err
	}
	log, err := open(ctx, old.source, r.request)
	if err != nil {
		return err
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
