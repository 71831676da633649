package gateway

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The most in one batch. A single transaction may have more bytes.
	maxBatchTxns  = 1024
	maxBatchBytes = 2 << 20
	// While n batches run, the next starts n² times batchSpacing after the last, or
	// when it is full. A call costs both its ends as much as a dozen transactions do.
	batchSpacing = time.Millisecond
	// A sparing queue has about sparingCalls under way however long each takes, until sparingTxns wait. Larger batches would meet each other's keys.
	sparingCalls, sparingTxns = 3, 16
)

// batcher hands transactions to run, in a few batches at a time. A batch is
// what gathered while the others were running: with none running, it starts at once.
type batcher struct {
	// run returns the work that the side served.
	run func([]*txn) (servedOps int)
	// most is how many batches may run at once.
	most int
	// eager starts the next batch n times batchSpacing after the last, and not n² times.
	eager bool
	// sparing is for a side at which more calls make each slower, and so each turn of a hot key.
	sparing bool
	// turns, if set, has it run one batch at a time.
	turns *turns
	// line, if set, is where a batch that is not full waits for its turn.
	line *line
	// rowBytes is the mean size of the rows that its batches have returned lately.
	rowBytes atomic.Int64

	mu      sync.Mutex
	queue   []*txn
	running int
	backlog backlog
	// started is when the latest batch did.
	started time.Time
	// callTime is how long the last to end took, but grows no faster than by doubling.
	callTime time.Duration
	// turn is the next batch's, once it has joined the line.
	turn  time.Time
	timer *time.Timer
}

// add queues a transaction, unless it is new and would wait too long. It also
// reports whether the caller must call start.
func (b *batcher) add(t *txn) (taken, start bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if t.cause == nil && b.backlog.full() {
		return false, false
	}
	b.backlog.add(t.work())
	b.queue = append(b.queue, t)
	return true, len(b.queue) == 1 || b.sparing && len(b.queue) == sparingTxns || len(b.queue) == maxBatchTxns
}

func (b *batcher) start() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.startLocked()
}

func (b *batcher) startLocked() {
	for batch := b.take(); batch != nil; batch = b.take() {
		go b.work(batch)
	}
}

func (b *batcher) work(batch []*txn) {
	for batch != nil {
		ops, first := 0, batch[0]
		for _, t := range batch {
			ops += t.work()
		}
		began := time.Now()
		served := b.run(batch)
		b.mu.Lock()
		b.callTime = min(time.Since(began), 2*b.callTime+batchSpacing)
		b.backlog.remove(ops, served, time.Now())
		if b.running--; b.turns != nil {
			b.turns.ended(first)
		}
		batch = b.take()
		b.startLocked()
		b.mu.Unlock()
	}
}

// take returns the next batch, or nil if none may start now.
func (b *batcher) take() []*txn {
	if len(b.queue) == 0 || b.running == b.most || b.backlog.runningOps >= b.backlog.least {
		return nil
	}
	if b.turns != nil {
		if wait := time.Until(b.turns.next); wait > 0 {
			b.startAfter(wait)
			return nil
		}
	}
	count, bytes, ops := 0, 0, 0
	for count < min(len(b.queue), maxBatchTxns) && bytes < maxBatchBytes {
		bytes, ops = bytes+b.queue[count].expectedBytes, ops+b.queue[count].work()
		count++
	}
	now, full := time.Now(), count == maxBatchTxns || bytes >= maxBatchBytes
	if wait := b.wait(now); wait > 0 && !full {
		b.startAfter(wait)
		return nil
	}
	batch := slices.Clone(b.queue[:count])
	clear(b.queue[:count])
	if count == len(b.queue) {
		b.queue = b.queue[:0]
	} else {
		b.queue = b.queue[count:]
	}
	b.backlog.runningOps += ops
	if b.running, b.started, b.turn = b.running+1, now, (time.Time{}); b.turns != nil {
		b.turns.began(batch[0])
	}
	return batch
}

// wait returns how long the next batch should go on gathering.
func (b *batcher) wait(now time.Time) time.Duration {
	steps := b.running
	if !b.eager {
		steps *= b.running
	}
	step := batchSpacing
	if b.sparing && len(b.queue) < sparingTxns {
		step = max(step, b.callTime/(sparingCalls*sparingCalls*sparingCalls))
	}
	spacing := time.Duration(steps)*step - now.Sub(b.started)
	if b.line == nil {
		return spacing
	}
	if b.turn.IsZero() {
		b.turn = b.line.join(now)
	}
	return max(spacing, b.turn.Sub(now))
}

func (b *batcher) startAfter(wait time.Duration) {
	if b.timer == nil {
		b.timer = time.AfterFunc(wait, b.start)
	} else {
		b.timer.Reset(wait)
	}
}
