package spool

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A stretch stops growing at stretchBytes. Past memoryBytes of them, the reader waits
	// for the lanes or, if those wait for the cut, leaves further stretches to be read back.
	stretchBytes = 4 << 20
	memoryBytes  = 32 << 20
	// nearBytes take the lanes about a third of a second.
	nearBytes = 8 << 20
)

// Feed is what a Log needs of the feed that reads it.
type Feed struct {
	Request side.LogRequest
	Open    func(context.Context, side.LogRequest) (side.Log, error)
	// Interval is the least time between appends, unless they are full or urgent.
	Interval time.Duration
	// Passed returns a position that all the lanes have committed.
	Passed func() side.Position
	// Waiting is called whenever more of the log has been stored, and the lanes wait for the cut, which is no fault of theirs.
	Waiting func()
	// Near is told of positions that the lanes would reach at once if the cut let them, as it does after a freeze.
	Near func(side.Position)
}

// stretch is one or more of the log's batches, which are stored together.
type stretch struct {
	side.LogBatch
	bytes int
	// parcel, unless it is 0, has the changes in place of the stretch. The first of them has the stamp first.
	parcel uint64
	first  side.Stamp
	// prints tell which keys the parcel has.
	prints []uint64
}

func (s *stretch) extend(batch side.LogBatch) {
	for i := range batch.Changes {
		s.bytes += batch.Changes[i].Bytes()
	}
	if len(s.Changes) > 0 {
		batch.Changes = append(s.Changes, batch.Changes...)
	}
	s.LogBatch = side.LogBatch{Changes: batch.Changes, Through: batch.Through, Urgent: s.Urgent || batch.Urgent, Horizon: max(s.Horizon, batch.Horizon)}
}

// Log gives a feed only what the spool holds, up to the cut. One goroutine reads the target and another stores, so neither waits for the other's calls.
type Log struct {
	side.Log
	writer  *writer
	stop    context.CancelFunc
	running sync.WaitGroup
	// stored is raised when the queue, the cut or the failure changes, and taken when Next has changed the queue.
	stored, taken chansync.Signal

	mu    sync.Mutex
	queue []stretch
	bytes int
	// cut is 0 until this reading counts.
	cut side.Stamp
	// queued is how far the reading has come.
	queued side.Position
	// given is how far the lanes have been let go. Once they have passed nearAfter, near is for Feed.Near.
	given, near, nearAfter side.Position
	failure                error
}

// Open opens a feed's log. Its errors that are the source's come blamed on that.
func (s Spool) Open(ctx context.Context, feed Feed) (side.Log, error) {
	w, err := s.newWriter(ctx, feed)
	if err != nil {
		return nil, blame(err)
	}
	feed.Request.Stamps = &side.Stamping{Ended: w.ended, Highest: func() side.Stamp { return side.Stamp(w.highest.Load()) }}
	l := &Log{writer: w, stored: chansync.NewSignal(), taken: chansync.NewSignal(), queued: feed.Request.After, given: feed.Request.After}
	if feed.Request.Replayed != nil {
		feed.Request.Replayed = l.recall
	}
	if l.Log, err = feed.Open(ctx, feed.Request); err != nil {
		return nil, err
	}
	ctx, l.stop = context.WithCancel(ctx)
	batches := make(chan side.LogBatch, 4)
	var readErr error
	l.running.Go(func() {
		defer close(batches)
		readErr = l.read(ctx, batches)
	})
	l.running.Go(func() {
		err := l.store(ctx, batches)
		if err == nil {
			err = readErr
		}
		l.change(func() { l.failure = err })
	})
	return l, nil
}

func blame(err error) error { return plan.Blame(err, false, 0) }

func (l *Log) change(do func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	do()
	l.stored.Raise()
}

func (l *Log) read(ctx context.Context, batches chan<- side.LogBatch) error {
	for {
		batch, err := l.Log.Next(ctx)
		if err != nil {
			return err
		}
		select {
		case batches <- batch:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// store returns nil once it has stored the last of the batches.
func (l *Log) store(ctx context.Context, batches <-chan side.LogBatch) error {
	for began := (time.Time{}); ; {
		held, full := l.standing()
		interval := l.writer.interval()
		var look <-chan time.Time
		if held && l.writer.awaitsOthers() {
			look = time.After(time.Until(began.Add(interval)))
		}
		more := batches
		if full && !held {
			more = nil
		}
		var next stretch
		select {
		case batch, open := <-more:
			if !open {
				return nil
			}
			next.extend(batch)
			gather(&next, batches, time.Until(began.Add(interval)))
		case <-look:
		case <-l.taken:
			continue
		case <-ctx.Done():
			return ctx.Err()
		}
		began = time.Now()
		number, cut, err := l.writer.append(ctx, next)
		if err != nil {
			return blame(err)
		}
		l.change(func() { l.enqueue(next, number, cut); l.noteNear() })
		if held, _ = l.standing(); held && next.Through != (side.Position{}) {
			l.writer.Waiting()
		}
	}
}

// gather extends a stretch with the batches that come within some time, and then with those that are at hand.
func gather(s *stretch, batches <-chan side.LogBatch, patience time.Duration) {
	due := time.After(patience)
	for s.bytes < stretchBytes && (len(batches) > 0 || patience > 0 && !s.Urgent) {
		select {
		case batch, open := <-batches:
			if !open {
				return
			}
			s.extend(batch)
		case <-due:
			patience = 0
		}
	}
}

func (l *Log) enqueue(s stretch, parcel uint64, cut side.Stamp) {
	l.cut, l.queued = cut, side.Later(l.queued, s.Through)
	switch last := len(l.queue) - 1; {
	case s.Through == side.Position{}:
		return
	case len(s.Changes) == 0 && last >= 0 && !l.replayed(l.queue[last]):
		l.queue[last].extend(s.LogBatch)
		return
	case parcel != 0 && l.bytes >= memoryBytes && l.writer.lanes.least.Before(s.Changes[0].Position):
		s.parcel, s.first, s.prints = parcel, s.Changes[0].Order, printsOf(s.Changes)
		s.Changes, s.bytes = nil, 0
	}
	l.queue, l.bytes = append(l.queue, s), l.bytes+s.bytes
}

func (l *Log) noteNear() {
	if l.writer.Passed().Before(l.nearAfter) {
		return
	}
	l.writer.Near(l.near)
	if l.bytes <= nearBytes && !slices.ContainsFunc(l.queue, func(s stretch) bool { return s.parcel != 0 }) {
		l.near, l.nearAfter = l.writer.through, l.given
	}
}

// replayed reports whether the lanes had passed a stretch before the log was opened.
func (l *Log) replayed(s stretch) bool { return !l.writer.lanes.least.Before(s.Through) }

// held reports whether the queue begins with something that the cut keeps from the lanes.
func (l *Log) held() bool {
	if len(l.queue) == 0 || l.replayed(l.queue[0]) {
		return false
	}
	first := l.queue[0]
	return l.cut == 0 || first.first > l.cut || len(first.Changes) > 0 && first.Changes[0].Order > l.cut
}

func (l *Log) standing() (held, full bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.held(), l.bytes >= memoryBytes
}

var errNotYet = errors.New("nothing may be given yet")

// Next implements side.Log.
func (l *Log) Next(ctx context.Context) (side.LogBatch, error) {
	for {
		switch batch, parcel, err := l.take(); {
		case parcel != 0:
			if err := l.readBack(ctx, parcel); err != nil {
				return side.LogBatch{}, err
			}
		case !errors.Is(err, errNotYet):
			return batch, err
		default:
			select {
			case <-l.stored:
			case <-ctx.Done():
				return side.LogBatch{}, ctx.Err()
			}
		}
	}
}

// take returns the first stretch as far as the cut allows, or the parcel that must first be read for it.
func (l *Log) take() (_ side.LogBatch, parcel uint64, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case len(l.queue) > 0 && !l.held():
	case l.failure != nil:
		return side.LogBatch{}, 0, l.failure
	default:
		return side.LogBatch{}, 0, errNotYet
	}
	first := &l.queue[0]
	if first.parcel != 0 {
		return side.LogBatch{}, first.parcel, nil
	}
	defer l.taken.Raise()
	given := *first
	if n := upTo(first.Changes, l.cut); n < len(first.Changes) && !l.replayed(*first) {
		given = stretch{}
		given.extend(side.LogBatch{Changes: first.Changes[:n:n], Through: first.Changes[n-1].Position, Urgent: first.Urgent})
		first.Changes, first.bytes = first.Changes[n:], first.bytes-given.bytes
	} else {
		l.queue[0], l.queue = stretch{}, l.queue[1:]
	}
	l.bytes, l.given = l.bytes-given.bytes, given.Through
	return given.LogBatch, 0, nil
}

// readBack gives the first stretch its changes again.
func (l *Log) readBack(ctx context.Context, parcel uint64) error {
	changes, err := l.readParcel(ctx, parcel)
	if err != nil {
		return err
	}
	l.change(func() {
		first := &l.queue[0]
		first.extend(side.LogBatch{Changes: changes, Through: first.Through})
		first.parcel, first.first, l.bytes = 0, 0, l.bytes+first.bytes
	})
	return nil
}

// Close implements side.Log.
func (l *Log) Close() {
	l.stop()
	l.running.Wait()
	l.Log.Close()
}
