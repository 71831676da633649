package replay

import (
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/side"
)

// segment is a lane's changes in a stretch of the stream that ends at through.
type segment struct {
	changes []side.Change
	bytes   int
	through side.Position
	urgent  bool
}

func (s *segment) extend(next segment) {
	s.changes = append(s.changes, next.changes...)
	s.bytes += next.bytes
	s.through = next.through
	s.urgent = s.urgent || next.urgent
}

// cut returns the part of the segment up to a position, and the rest.
func (s segment) cut(at side.Position) (head, tail segment) {
	n := sort.Search(len(s.changes), func(i int) bool { return at.Before(s.changes[i].Position) })
	head = segment{changes: slices.Clip(s.changes[:n]), through: at, urgent: s.urgent}
	head.bytes = weightOf(head.changes)
	s.changes, s.bytes = s.changes[n:], s.bytes-head.bytes
	return head, s
}

func weightOf(changes []side.Change) (bytes int) {
	for i := range changes {
		bytes += changes[i].Weight()
	}
	return bytes
}

// divisible reports whether the segment can be cut between two changes.
func (s segment) divisible() bool {
	return len(s.changes) > 1 && s.changes[0].Position != s.changes[len(s.changes)-1].Position
}

// within cuts a divisible segment after the first of as few equal pieces as have about limit bytes at most.
func (s segment) within(limit int) (head, tail segment) {
	share, last := s.bytes/((s.bytes+limit-1)/limit), s.changes[len(s.changes)-1].Position
	n := 1
	for bytes := s.changes[0].Weight(); s.changes[n].Position != last && bytes+s.changes[n].Weight() <= share; n++ {
		bytes += s.changes[n].Weight()
	}
	return s.cut(s.changes[n-1].Position)
}

// queue passes segments from a feed's reader to one lane. The reader waits once
// it holds two batches.
type queue struct {
	// batchBytes is the usual size of a batch.
	batchBytes    int
	size          *batchSize
	pushed, taken chansync.Signal

	mu      sync.Mutex
	batches []segment
	bytes   int
}

func newQueue(size *batchSize) *queue {
	return &queue{batchBytes: size.usual, size: size, pushed: chansync.NewSignal(), taken: chansync.NewSignal()}
}

func (q *queue) push(s segment) {
	q.mu.Lock()
	last, wasHollow := len(q.batches)-1, q.bytes == 0
	if last >= 0 && q.batches[last].bytes+s.bytes <= q.batchBytes {
		q.batches[last].extend(s)
	} else {
		q.batches = append(q.batches, s)
	}
	q.bytes += s.bytes
	q.mu.Unlock()
	if last < 0 || wasHollow && s.bytes > 0 || q.pressing() {
		q.pushed.Raise()
	}
}

// putBack puts batches that were taken in front of the rest.
func (q *queue) putBack(batches ...segment) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.batches = append(batches, q.batches...)
	for _, s := range batches {
		q.bytes += s.bytes
	}
}

// retry puts back a batch that was too large, to go at once in pieces.
func (q *queue) retry(batch segment) {
	batch.urgent = true
	q.putBack(batch)
}

func (q *queue) full() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes >= 2*q.batchBytes
}

func (q *queue) empty() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.batches) == 0
}

// hollow reports whether the queue holds no change.
func (q *queue) hollow() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes == 0
}

// pressing reports whether the first batch should go without waiting to grow.
func (q *queue) pressing() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return len(q.batches) > 1 || len(q.batches) == 1 && (q.batches[0].urgent || q.bytes >= q.batchBytes)
}

// take returns the next batch, if there is one. It cuts one that has queued to the lane's present size.
func (q *queue) take() (segment, bool) {
	batch, ok := q.takeThrough(side.EndOf(math.MaxUint64))
	if limit := q.size.limit(); limit < q.batchBytes && batch.bytes > limit && batch.divisible() {
		head, tail := batch.within(limit)
		tail.urgent = true
		q.putBack(tail)
		return head, true
	}
	return batch, ok
}

// takeThrough returns the first batch as it has queued, but leaves in the queue what comes after a position.
func (q *queue) takeThrough(limit side.Position) (segment, bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.batches) == 0 {
		return segment{}, false
	}
	s := q.batches[0]
	if limit.Before(s.through) {
		s, q.batches[0] = s.cut(limit)
	} else {
		q.batches[0] = segment{}
		q.batches = q.batches[1:]
	}
	q.bytes -= s.bytes
	q.taken.Raise()
	return s, true
}
