// Package wal reads PostgreSQL's log through a logical replication slot.
//
// A position's Commit is where the commit record starts. Its Index is twice the
// row's place in the transaction, plus one; the even index before it is for the
// Delete of a changed key. Rows of every published table are counted, so a
// position does not depend on which tables a reader knows.
//
// An open Log has two goroutines. One reads and decodes into a short queue. The
// other reports to the server, also while that queue is full.
package wal

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	queuedBatches = 4
	reportGap     = 200 * time.Millisecond
)

// Source is what a Log reads.
type Source struct {
	Slot  Slot
	State state.State
	// Tables are the migration's tables, and Relations those that still fit, by name.
	Tables    []*record.Table
	Relations map[string]*catalog.Relation
	// Fetch returns what is now stored under keys.
	Fetch func(context.Context, *record.Table, []record.Key) ([]side.Entry, error)
}

// Log is an open stream. It implements side.Log.
type Log struct {
	source  Source
	stream  *stream
	batches chan *batch
	// failure is set before batches is closed.
	failure error

	received, released atomic.Uint64 // LSNs
	stop               context.CancelFunc
	running            sync.WaitGroup
}

// Open starts to read after request.After.
func Open(ctx context.Context, source Source, request side.LogRequest) (*Log, error) {
	stream, err := source.start(ctx, request)
	if err != nil {
		return nil, err
	}
	l := &Log{source: source, stream: stream, batches: make(chan *batch, queuedBatches)}
	ctx, l.stop = context.WithCancel(context.WithoutCancel(ctx))
	l.running.Go(func() {
		l.failure = l.read(ctx, newDecoder(source, request))
		close(l.batches)
		l.stop()
	})
	l.running.Go(func() { l.report(ctx) })
	return l, nil
}

func (l *Log) read(ctx context.Context, d *decoder) error {
	drained := func() error {
		l.received.Store(uint64(d.received))
		if b := d.takeBatch(); b != nil {
			select {
			case l.batches <- b:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	}
	l.stream.socket.drained = drained
	for {
		message, err := l.stream.receive('d') // CopyData
		if err == nil {
			err = d.decode(message)
		}
		if err == nil && len(d.batch.incomplete) >= maxIncomplete {
			err = drained()
		}
		if err != nil {
			return err
		}
	}
}

// report confirms each release once, and otherwise confirms nothing. A server
// that is shutting down waits for the confirmed position to reach the log's
// end, or, if there is none, for the received one.
func (l *Log) report(ctx context.Context) {
	defer l.stream.conn.Close()
	ticker := time.NewTicker(reportGap)
	defer ticker.Stop()
	var confirmed uint64
	for ctx.Err() == nil {
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
		var fresh uint64
		if released := l.released.Load(); released > confirmed {
			fresh, confirmed = released, released
		}
		if l.stream.report(pglogrepl.LSN(l.received.Load()), pglogrepl.LSN(fresh)) != nil {
			return
		}
	}
}

// Next returns the next batch once queries can see all of its transactions.
func (l *Log) Next(ctx context.Context) (side.LogBatch, error) {
	select {
	case <-ctx.Done():
		return side.LogBatch{}, ctx.Err()
	case b, ok := <-l.batches:
		if !ok {
			return side.LogBatch{}, l.explain(ctx)
		}
		if err := l.source.finish(ctx, b); err != nil {
			return side.LogBatch{}, err
		}
		return b.LogBatch, nil
	}
}

// explain says why the stream ended.
func (l *Log) explain(ctx context.Context) error {
	if err := l.source.Slot.Usable(ctx); errors.Is(err, side.ErrHistoryLost) {
		return err
	}
	return fmt.Errorf("read the log: %w", l.failure)
}

// Release lets the server remove the log up to p.
func (l *Log) Release(p side.Position) {
	for lsn := uint64(resumeAt(p)); ; {
		if old := l.released.Load(); lsn <= old || l.released.CompareAndSwap(old, lsn) {
			return
		}
	}
}

// Close reports the last release and gives up the slot.
func (l *Log) Close() {
	l.stop()
	_ = l.stream.conn.SetWriteDeadline(time.Now().Add(reportGap)) // fails only if it is closed already
	l.running.Wait()
}
