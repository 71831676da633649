package gateway

import (
	"cmp"
	"context"
	"runtime"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// batchesInFlight is for each queue.
	batchesInFlight = 12
	largeInFlight   = 3
	// firstRowBytes is the guess at a row's size, until a queue has returned some.
	firstRowBytes = 2 << 10
	// With manyNodes behind it, a batch of reads is often a single read. Such
	// queues run fewer batches, and take turns, so that reads gather.
	manyNodes           = 16
	sparseReadsInFlight = 2
)

// queues keeps a side's classes and groups apart, so that one that stalls delays no other.
type queues struct {
	// reads has one for each class or group of the side, and writes one for each class.
	reads, writes []*batcher
	// large has the transactions that each fill a batch, so that they keep no other waiting.
	large *batcher

	classed side.Classed

	// hot is set for a side that takes turns. The writes with a hot key then go in deferredWrites, one call at a time.
	hot *hotKeys

	// slowWrites were refused once, and now wait for their rows as long as that takes.
	slowWrites *batcher
	// deferredReads and deferredWrites are like others that have waited in vain, as for a locked table.
	deferredReads, deferredWrites *batcher

	// The rest is set for a grouped side.
	grouped side.Grouped
	// spanningReads have keys in several groups.
	spanningReads *batcher
}

func (b *backend) newQueues() (q queues) {
	leastOps := cmp.Or(b.side.Layout().BacklogOps, defaultBacklogOps)
	queue := func(execute executor) *batcher {
		q := &batcher{most: batchesInFlight, backlog: backlog{least: leastOps}}
		q.run = func(batch []*txn) int { return b.run(q, batch, execute) }
		q.rowBytes.Store(firstRowBytes)
		return q
	}
	line := newLine(runtime.GOMAXPROCS(0))
	reads := func(execute executor, nodes int) *batcher {
		reads := queue(execute)
		if nodes >= manyNodes {
			reads.most, reads.line = sparseReadsInFlight, line
		}
		return reads
	}
	held := &heldRows{execute: b.side.Execute, waits: map[side.RowID]int{}}
	q.large, q.slowWrites = queue(b.side.Execute), queue(held.patiently)
	q.large.most, q.large.backlog.least = largeInFlight, maxLargeAcceptedBytes/2/bytesPerOp
	q.classed = b.side.As.Classed
	switch grouped := b.side.As.Grouped; {
	case q.classed != nil:
		for class := range q.classed.Classes() {
			execute := func(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
				return q.classed.ExecuteClass(ctx, class, knownAttempt, txns)
			}
			q.reads, q.writes = append(q.reads, reads(execute, b.side.Layout().Shards)), append(q.writes, queue(execute))
			q.writes[class].eager = q.classed.Waits(class)
		}
	case grouped != nil && grouped.Groups() > 1:
		q.grouped, q.spanningReads = grouped, queue(b.side.Execute)
		q.writes = []*batcher{queue(grouped.ExecutePromptly)}
		for range grouped.Groups() {
			q.reads = append(q.reads, reads(b.side.Execute, grouped.Groups()))
		}
	default:
		write, inTurn := held.promptly, (*turns)(nil)
		if taker := b.side.As.TurnTaker; taker != nil {
			q.hot, inTurn = newHotKeys(), &turns{taker: taker}
			write = q.hot.watching(write)
		}
		q.reads, q.writes = []*batcher{queue(deferring(b.side.Execute))}, []*batcher{queue(deferring(write))}
		q.deferredReads, q.deferredWrites = queue(b.side.Execute), queue(write)
		q.writes[0].sparing, q.deferredWrites.turns = inTurn != nil, inTurn
	}
	return q
}

func deferring(execute executor) executor {
	return func(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
		return execute(side.Deferring(ctx), knownAttempt, txns)
	}
}

// of returns a transaction's queue, and sets what it is expected to take and return.
func (q *queues) of(t *txn) *batcher {
	queue := q.usualFor(t)
	guess := t.opsBytes + len(t.ops)*(opBytes+int(queue.rowBytes.Load()))
	if t.expectedBytes = min(max(guess, t.neededBytes), side.MaxTxnBytes); t.expectedBytes > 2*maxBatchBytes {
		return q.large
	}
	return queue
}

func (q *queues) usualFor(t *txn) *batcher {
	class := 0
	if q.classed != nil {
		class = q.classed.ClassOf(t.ops)
	}
	switch {
	case t.writes && t.slow:
		return q.slowWrites
	case t.writes && (t.deferredBy == q || q.hot != nil && q.hot.anyIn(t.ops)):
		return q.deferredWrites
	case t.writes:
		return q.writes[class]
	case t.deferredBy == q:
		return q.deferredReads
	case q.grouped == nil:
		return q.reads[class]
	}
	if group, ok := q.grouped.GroupOf(t.ops); ok {
		return q.reads[group]
	}
	return q.spanningReads
}

// setAside moves a write that the side did not take to slowWrites, and reports whether it has.
func (q *queues) setAside(t *txn) bool {
	if q.grouped == nil || !t.writes || t.slow {
		return false
	}
	t.slow = true
	return true
}
