package gateway

import (
	"runtime"

	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

const (
	// batchesInFlight is for each queue.
	batchesInFlight = 12
	// With manyNodes behind it, a batch of reads is often a single read. Such
	// queues run fewer batches, and take turns, so that reads gather.
	manyNodes           = 16
	sparseReadsInFlight = 2
)

// queues keeps a side's shards and groups apart, so that one that stalls delays no other.
type queues struct {
	// reads has one for each shard, or for each group, and writes one for each shard.
	reads, writes []*batcher

	// The rest is set for a grouped side.
	grouped side.Grouped
	// spanningReads have keys in several groups.
	spanningReads *batcher
	// slowWrites were refused once, and now wait for their rows as long as that takes.
	slowWrites *batcher
}

func (b *backend) newQueues() (q queues) {
	queue := func(execute executor) *batcher {
		return &batcher{run: func(batch []*txn) { b.run(batch, execute) }, most: batchesInFlight}
	}
	shards := b.side.Layout().Shards
	nodes, write := shards, b.side.Execute
	if grouped, ok := b.side.(side.Grouped); ok && grouped.Groups() > 1 {
		q = queues{grouped: grouped, spanningReads: queue(b.side.Execute), slowWrites: queue(b.side.Execute)}
		nodes, write = grouped.Groups(), grouped.ExecutePromptly
	}
	for range shards {
		q.writes = append(q.writes, queue(write))
	}
	turns := newLine(runtime.GOMAXPROCS(0))
	for range nodes {
		reads := queue(b.side.Execute)
		if nodes >= manyNodes {
			reads.most, reads.line = sparseReadsInFlight, turns
		}
		q.reads = append(q.reads, reads)
	}
	return q
}

func (q *queues) of(t *txn) *batcher {
	switch {
	case q.grouped == nil && t.writes:
		return byShard(q.writes, t)
	case q.grouped == nil:
		return byShard(q.reads, t)
	case t.writes && t.slow:
		return q.slowWrites
	case t.writes:
		return q.writes[0]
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

func byShard(queues []*batcher, t *txn) *batcher {
	if len(queues) == 1 {
		return queues[0]
	}
	return queues[record.PartOf(t.ops[0].Table.Slot(t.ops[0].Key), len(queues))]
}
