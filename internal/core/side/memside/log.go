package memside

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const maxBatchBytes = 1 << 20

var errLogEnded = errors.New("memside: the log was closed, or taken over, or its shard restarted")

// log is one reader of a stream.
type log struct {
	conn    *conn
	request side.LogRequest
	shard   *shard
	reader  int
	given   side.LogBatch // only Next uses it
	closed  bool          // under the store's mutex
}

func (c *conn) OpenLog(ctx context.Context, request side.LogRequest) (side.Log, error) {
	return ask(ctx, c, Call{Method: "OpenLog", Shard: request.Stream, Request: request}, func() (side.Log, error) {
		sh, err := c.prepared(request.Stream)
		switch {
		case err != nil:
			return nil, err
		case request.Slice.Of != 0 && !c.store.options.Sliced:
			return nil, errors.New("memside: the side is not sliced")
		case sh.head().Before(request.After):
			return nil, side.ErrAhead
		case request.After.Before(sh.trimmed):
			return nil, side.ErrHistoryLost
		}
		sh.reader++
		c.store.wake()
		return &log{conn: c, request: request, shard: sh, reader: sh.reader, given: side.LogBatch{Through: request.After}}, nil
	})
}

func (c *conn) Head(ctx context.Context, stream int) (side.Position, error) {
	return ask(ctx, c, Call{Method: "Head", Shard: stream}, func() (side.Position, error) {
		sh, err := c.prepared(stream)
		if err != nil {
			return side.Position{}, err
		}
		return sh.head(), nil
	})
}

// RenewLog has nothing to mend: a trimmed log is readable from its head on.
func (c *conn) RenewLog(ctx context.Context, stream int) error {
	return tell(ctx, c, Call{Method: "RenewLog", Shard: stream}, func() error {
		_, err := c.prepared(stream)
		return err
	})
}

func (l *log) Next(ctx context.Context) (side.LogBatch, error) {
	last, call := l.given, Call{Method: "Next", Shard: l.request.Stream, Request: l.request}
	batch, err := send(ctx, l.conn, call, func(ctx context.Context) (side.LogBatch, error) { return l.await(ctx, last) })
	if err != nil {
		l.Close()
		return side.LogBatch{}, err
	}
	l.given = batch
	return batch, nil
}

func (l *log) await(ctx context.Context, last side.LogBatch) (side.LogBatch, error) {
	for {
		var changed <-chan struct{}
		batch, err := locked(l.conn.store, func() (side.LogBatch, error) {
			changed = l.conn.store.changed
			return l.read(last.Through)
		})
		if err != nil || last.Through.Before(batch.Through) || last.Horizon < batch.Horizon {
			return batch, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return side.LogBatch{}, ctx.Err()
		}
	}
}

// check says why the log can be read no further.
func (l *log) check() error {
	sh, err := l.conn.prepared(l.request.Stream)
	if err == nil && (l.closed || sh != l.shard || !l.conn.store.options.Sliced && sh.reader != l.reader) {
		return errLogEnded
	}
	return err
}

func (l *log) read(after side.Position) (side.LogBatch, error) {
	if err := l.check(); err != nil {
		return side.LogBatch{}, err
	}
	if after.Before(l.shard.trimmed) {
		return side.LogBatch{}, side.ErrHistoryLost
	}
	batch := side.LogBatch{Through: l.shard.head(), Horizon: l.conn.store.clock}
	size, most := 0, cmp.Or(l.conn.store.options.BatchChanges, math.MaxInt)
	for entry := range l.shard.changesAfter(after) {
		if len(batch.Changes) == most || size >= maxBatchBytes {
			batch.Through, batch.Horizon = batch.Changes[len(batch.Changes)-1].Position, entry.Order-1
			break
		}
		if change, ok := l.decode(entry); ok {
			batch.Changes, size = append(batch.Changes, change), size+len(change.Row)
		}
	}
	if l.request.Stamps == nil {
		batch.Horizon = 0
	}
	for n := max(after.Commit, 1); n <= batch.Through.Commit; n++ {
		if commit := l.shard.log[n-1]; after.Before(side.EndOf(n)) {
			batch.Urgent = batch.Urgent || commit.fence
		}
	}
	return batch, nil
}

func (sh *shard) changesAfter(after side.Position) iter.Seq[logged] {
	return func(yield func(logged) bool) {
		for _, commit := range sh.log[max(after.Commit, 1)-1:] {
			for _, change := range commit.changes {
				if after.Before(change.Position) && !yield(change) {
					return
				}
			}
		}
	}
}

// decode returns a change as this reader sees it, if it does.
func (l *log) decode(entry logged) (side.Change, bool) {
	change, t := entry.Change, l.conn.table(entry.Table.Name)
	if t == nil {
		return change, false
	}
	if l.request.Stamps == nil {
		change.Order, change.Txn = 0, 0
	}
	if change.Kind == side.Put && entry.columns > len(t.Columns) {
		return side.Change{Kind: side.Reshape, Table: t, Position: change.Position, Problem: "the table has gained a column"}, true
	}
	change.Table, change.Row = t, fit(t, change.Row)
	if l.conn.store.options.Role == side.Source {
		change.Row = withEmbedded(t, change.Row, record.Present, record.Value{})
	}
	return change, change.Key == nil || l.request.Slice.Has(t.Slot(change.Key))
}

func (l *log) Release(p side.Position) {
	l.conn.store.mu.Lock()
	defer l.conn.store.mu.Unlock()
	if l.check() == nil && !l.shard.keepsLog && l.shard.trimmed.Before(p) && !l.shard.head().Before(p) {
		l.shard.trimmed = p
	}
}

func (l *log) Close() {
	l.conn.store.mu.Lock()
	defer l.conn.store.mu.Unlock()
	l.closed = true
	l.conn.store.wake()
}

func (c *conn) DropLog(ctx context.Context, stream int) error {
	return tell(ctx, c, Call{Method: "DropLog", Shard: stream}, func() error {
		sh, err := c.prepared(stream)
		if err == nil {
			sh.trimmed = sh.head()
		}
		return err
	})
}
