package gateway

import "sync"

// The most in one batch. A single transaction may have more bytes.
const (
	maxBatchTxns  = 1024
	maxBatchBytes = 4 << 20
)

// batcher hands transactions to run, in a few batches at a time. It never waits
// for a batch to fill: a batch is what gathered while the others were running.
type batcher struct {
	run func([]*txn)

	mu    sync.Mutex
	queue []*txn
	// idle is the number of batches that may yet start.
	idle int
}

// add queues a transaction, and reports whether the caller must call start.
func (b *batcher) add(t *txn) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue = append(b.queue, t)
	return len(b.queue) == 1
}

func (b *batcher) start() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.startLocked()
}

func (b *batcher) startLocked() {
	if b.idle > 0 && len(b.queue) > 0 {
		b.idle--
		go b.work()
	}
}

func (b *batcher) work() {
	for batch := b.take(); batch != nil; batch = b.take() {
		b.run(batch)
	}
}

// take returns the next batch, or gives up the caller's turn and returns nil.
func (b *batcher) take() []*txn {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.queue) == 0 {
		b.idle++
		return nil
	}
	count, bytes := 0, 0
	for count < min(len(b.queue), maxBatchTxns) && bytes < maxBatchBytes {
		bytes += len(b.queue[count].request)
		count++
	}
	batch := b.queue[:count:count]
	if b.queue = b.queue[count:]; len(b.queue) == 0 {
		b.queue = nil
	}
	b.startLocked()
	return batch
}
