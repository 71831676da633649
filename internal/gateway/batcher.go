package gateway

import (
	"sync"
	"time"
)

const (
	// The most in one batch. A single transaction may have more bytes.
	maxBatchTxns  = 1024
	maxBatchBytes = 4 << 20
	// While n batches run, the next starts n² times batchSpacing after the last, or
	// when it is full. A call costs both its ends as much as a dozen transactions do.
	batchSpacing = time.Millisecond
)

// batcher hands transactions to run, in a few batches at a time. A batch is
// what gathered while the others were running: with none running, it starts at once.
type batcher struct {
	run func([]*txn)
	// most is how many batches may run at once.
	most int
	// line, if set, is where a batch that is not full waits for its turn.
	line *line

	mu      sync.Mutex
	queue   []*txn
	running int
	// started is when the latest batch did.
	started time.Time
	// turn is the next batch's, once it has joined the line.
	turn  time.Time
	timer *time.Timer
}

// add queues a transaction, and reports whether the caller must call start.
func (b *batcher) add(t *txn) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue = append(b.queue, t)
	return len(b.queue) == 1 || len(b.queue) == maxBatchTxns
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
		b.run(batch)
		b.mu.Lock()
		b.running--
		batch = b.take()
		b.startLocked()
		b.mu.Unlock()
	}
}

// take returns the next batch, or nil if none may start now.
func (b *batcher) take() []*txn {
	if len(b.queue) == 0 || b.running == b.most {
		return nil
	}
	count, bytes := 0, 0
	for count < min(len(b.queue), maxBatchTxns) && bytes < maxBatchBytes {
		bytes += len(b.queue[count].request)
		count++
	}
	now, full := time.Now(), count == maxBatchTxns || bytes >= maxBatchBytes
	if wait := b.wait(now); wait > 0 && !full {
		b.startAfter(wait)
		return nil
	}
	batch := b.queue[:count:count]
	if b.queue = b.queue[count:]; len(b.queue) == 0 {
		b.queue = make([]*txn, 0, count)
	}
	b.running, b.started, b.turn = b.running+1, now, time.Time{}
	return batch
}

// wait returns how long the next batch should go on gathering.
func (b *batcher) wait(now time.Time) time.Duration {
	spacing := time.Duration(b.running*b.running)*batchSpacing - now.Sub(b.started)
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
