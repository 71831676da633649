// Package wal reads PostgreSQL's log through a logical replication slot.
//
// A position's Commit is where the commit record starts. Its Index is twice the
// row's place in the transaction, plus one; the even index before it is for the
// Delete of a changed key. Rows of every published table are counted, so a
// position does not depend on which tables a reader knows.
//
// An open Log has two goroutines. One reads and decodes into a short queue. The
// other reports to the server, also while that queue is full. Far behind, the
// first reads windows of the log through SQL, while the stream waits at their end.
// A third looks for a standby to decode on, as offload.go describes.
package wal

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/primary"
	"github.com/tidemark/tidemark/internal/connector/postgres/standby"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	queuedBatches = 4
	reportGap     = 200 * time.Millisecond
	// shutdownGap is how often a reader that is held up looks whether the server is shutting down.
	shutdownGap = 500 * time.Millisecond
	roundRest   = time.Minute
)

// Source is what a Log reads.
type Source struct {
	Slot     Slot
	State    state.State
	Standbys *standby.Finder
	// Tables are the migration's tables, each before those that are embedded in it, and Relations those that still fit, by name.
	Tables    []*record.Table
	Relations map[string]*catalog.Relation
	// Lookup is that of side.Reader.
	Lookup func(context.Context, side.LookupRequest) ([]side.Entry, side.Positions, error)
	// Generate gives logged rows their generated values. Each key now holds the row at its place in present, if any.
	Generate func(ctx context.Context, t *record.Table, logged, present []record.Row) ([]record.Row, error)
	// MissingParents returns those of some keys that t lacks, though rows would be embedded under them in a column. It waits for no table's lock.
	MissingParents func(ctx context.Context, t *record.Table, column int, keys []record.Key) ([]side.Rejection, error)

	lineage lineage
	// mostIncomplete, if set, is fewer than maxIncomplete while the rows that are read back are large.
	mostIncomplete *atomic.Int64
}

// Log is an open stream.
type Log struct {
	source Source
	// term is that of the primary whose log it is.
	term    context.Context
	after   side.Position
	batches chan *batch
	// failure is set before batches is closed.
	failure error
	// roundsResume is when to try a round again after one has failed.
	roundsResume time.Time
	// due is when Next may again return a small batch of changes.
	due time.Time
	// snapshot is the last that Next took.
	snapshot snapshot
	births   births
	// heldUp says that the queue has been full since the reader last looked how far behind it is.
	heldUp bool

	// offered is a tap that is ready, and tapped is the same once it is being read.
	offered, tapped atomic.Pointer[tap]
	// failsOver says that the slot outlives a promotion, and safe is how far the standbys that may be promoted have the log.
	failsOver      bool
	safe           pglogrepl.LSN
	primaryStarted time.Time
	passing        passing

	received, released atomic.Uint64 // LSNs
	alive              context.Context
	stop               context.CancelCauseFunc
	running            sync.WaitGroup
}

func open(ctx context.Context, source Source, request side.LogRequest) (*Log, error) {
	source.lineage = lineageOf(source.Tables)
	term, err := primary.Term(ctx, source.Slot.Pool)
	if err != nil {
		return nil, err
	}
	status, err := source.Slot.status(ctx)
	if err != nil {
		return nil, err
	}
	stream, err := source.start(ctx, request)
	if err != nil {
		return nil, err
	}
	l := &Log{source: source, term: term, after: request.After, batches: make(chan *batch, queuedBatches), failsOver: status.failover, primaryStarted: status.started, passing: status.passing}
	if (stream.held != nil) != (l.passing == passesSome) {
		stream.close()
		return nil, errAbsenceChanged
	}
	l.received.Store(uint64(resumeAt(request.After)))
	ctx, l.stop = context.WithCancelCause(context.WithoutCancel(ctx))
	l.alive = ctx
	l.running.Go(func() {
		defer context.AfterFunc(term, func() { l.stop(context.Cause(term)) })()
		l.stop(l.read(ctx, newDecoder(source, request), l.attach(ctx, stream)))
		l.failure = context.Cause(ctx)
		close(l.batches)
	})
	if l.passing != passesSome { // Skipping the slot ahead would wait for the standby, as it would after a round.
		l.running.Go(func() { l.offload(ctx) })
	}
	if status.failover || l.passing == passesAll {
		l.running.Go(func() { l.watchAbsence(ctx) })
	}
	return l, nil
}

// attached is a stream that is being reported to, until detach closes it.
type attached struct {
	*stream
	detach func()
}

func (l *Log) attach(ctx context.Context, s *stream) attached {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = s.conn.SetWriteDeadline(time.Now().Add(reportGap)) }) // fails only if it is closed already
	var reporting sync.WaitGroup
	reporting.Go(func() { l.report(ctx, s) })
	return attached{s, func() { cancel(); reporting.Wait() }}
}

func (l *Log) read(ctx context.Context, d *decoder, s attached) error {
	flush := func() error {
		l.received.Store(uint64(d.received))
		if b := d.takeBatch(); b != nil {
			return l.queue(ctx, b)
		}
		return nil
	}
	for {
		r, err := l.follow(ctx, d, s.stream, flush)
		if s.detach(); err != nil {
			return l.source.diagnose(ctx, d, err)
		} else if r == nil {
			return l.followTap(ctx, d, l.offered.Load(), flush)
		}
		if s, err = l.catchUp(ctx, d, r, flush); err != nil {
			return err
		}
	}
}

// queue waits for room. A server that is shutting down would wait with it, for its log to be read, so then it gives up.
func (l *Log) queue(ctx context.Context, b *batch) error {
	l.heldUp = l.heldUp || len(l.batches) == cap(l.batches)
	for {
		select {
		case l.batches <- b:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(shutdownGap):
		}
		if err := l.source.Slot.Pool.Ping(ctx); strings.HasPrefix(state.Code(err), "57P") {
			return fmt.Errorf("the server is shutting down: %w", err)
		}
	}
}

// follow reads a stream until it is so far behind that a round is faster or, returning none, until it has reached a tap.
func (l *Log) follow(ctx context.Context, d *decoder, s *stream, flush func() error) (*round, error) {
	s.socket.drained = flush
	for from, before := d.received, d.transactions; ; {
		message, err := s.receive('d') // CopyData
		if err == nil {
			err = d.decode(message)
		}
		if err == nil && d.full() {
			err = flush()
		}
		if err != nil {
			return nil, err
		}
		if d.txn.open {
			continue
		}
		if t := l.offered.Load(); t != nil && d.received >= t.from && l.tapped.Load() == nil {
			return nil, nil
		}
		if d.received < from+stretchBytes {
			continue
		}
		if small(d.transactions-before, d.received-from) {
			if r, err := l.lookAhead(ctx, d.received); err != nil {
				return nil, err
			} else if r != nil {
				r.most = windowBytes(d.transactions-before, d.received-from)
				return r, nil
			}
		}
		from, before, l.heldUp = d.received, d.transactions, false
	}
}

// lookAhead returns a round if there is a backlog. A tap is kept for as long as the other side is the slower one.
func (l *Log) lookAhead(ctx context.Context, at pglogrepl.LSN) (*round, error) {
	if t := l.tapped.Load(); t != nil {
		if end, err := t.replayed(ctx); err != nil || l.heldUp || end < at+backlogBytes {
			return nil, err
		}
		return nil, errBacklog
	}
	if time.Now().Before(l.roundsResume) || l.passing == passesSome {
		return nil, nil
	}
	r, err := l.source.Slot.planRound(ctx, at)
	l.restFromRounds(ctx, err)
	return r, nil
}

// catchUp reads a round, and returns a stream that goes on from where that has come to.
func (l *Log) catchUp(ctx context.Context, d *decoder, r *round, flush func() error) (next attached, err error) {
	var starting sync.WaitGroup
	request := d.request
	request.After = Before(r.end)
	starting.Go(func() { next, err = l.restart(ctx, request) })
	failure := r.read(ctx, d, flush)
	r.close(ctx)
	starting.Wait()
	if d.resume(); failure == nil || err != nil {
		return next, err
	}
	next.detach()
	l.restFromRounds(ctx, failure)
	return l.restart(ctx, d.request)
}

// restart first moves the slot's restart point, which is quicker than for the stream to read from there.
func (l *Log) restart(ctx context.Context, request side.LogRequest) (attached, error) {
	if err := l.source.Slot.advance(ctx, pglogrepl.LSN(l.released.Load())); err != nil {
		return attached{}, err
	}
	s, err := l.source.start(ctx, request)
	if err != nil {
		return attached{}, err
	}
	return l.attach(ctx, s), nil
}

func (l *Log) restFromRounds(ctx context.Context, why error) {
	if why != nil && ctx.Err() == nil {
		l.roundsResume = time.Now().Add(roundRest)
		slog.InfoContext(ctx, "reading the log's backlog as one stream", "why", why)
	}
}

// report confirms each release once, and otherwise confirms nothing. A server
// that is shutting down waits for the confirmed position to reach the log's
// end, or, if there is none, for the received one.
func (l *Log) report(ctx context.Context, s *stream) {
	defer s.close()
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
		if s.report(pglogrepl.LSN(l.received.Load()), pglogrepl.LSN(fresh)) != nil {
			return
		}
	}
}

// take returns the next batch as it was decoded.
func (l *Log) take(ctx context.Context) (*batch, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case b, ok := <-l.batches:
		if !ok {
			return nil, l.explain(ctx)
		}
		b.gather(ctx, l.batches, l.due)
		if len(b.Changes) > 0 {
			l.due = time.Now().Add(gatherTime)
		}
		return b, l.confirm(ctx, b.Through)
	}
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
	l.stop(nil)
	l.running.Wait()
}
