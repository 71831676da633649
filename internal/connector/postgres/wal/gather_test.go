package wal

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

func batchOfOne(commit uint32) *batch {
	at := side.EndOf(uint64(commit))
	return &batch{LogBatch: side.LogBatch{Changes: []side.Change{{Position: at}}, Through: at}, sizeBytes: 1, transactions: []uint32{commit}}
}

func TestGatheringEndsAsSoonAsABatchIsRipe(t *testing.T) {
	const gap = time.Millisecond
	for name, c := range map[string]struct {
		edit func(first, second *batch)
		wait time.Duration
	}{
		"small batches":    {func(_, _ *batch) {}, gatherTime},
		"no changes":       {func(first, _ *batch) { first.Changes = nil }, 0},
		"a fence at once":  {func(first, _ *batch) { first.Urgent = true }, 0},
		"a fence later":    {func(_, second *batch) { second.Urgent = true }, gap},
		"enough bytes":     {func(_, second *batch) { second.sizeBytes = gatherBytes - 1 }, gap},
		"a row to look up": {func(_, second *batch) { second.incomplete = []int{0} }, gap},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				first, second, more := batchOfOne(1), batchOfOne(2), make(chan *batch, 1)
				c.edit(first, second)
				defer time.AfterFunc(gap, func() { more <- second }).Stop()
				began := time.Now()
				first.gather(t.Context(), more, began.Add(gatherTime))
				if waited := time.Since(began); waited != c.wait {
					t.Errorf("waited %v, want %v", waited, c.wait)
				}
			})
		})
	}
}

func TestGatheringKeepsAllThatCameBeforeTheStreamEnded(t *testing.T) {
	b, second, third, more := batchOfOne(1), batchOfOne(2), batchOfOne(3), make(chan *batch, 2)
	second.partitions = []partition{{table: 7, oid: 8}}
	more <- second
	more <- third
	close(more)
	b.gather(t.Context(), more, time.Now().Add(time.Hour))
	if len(b.Changes) != 3 || b.Through != third.Through ||
		!slices.Equal(b.transactions, []uint32{1, 2, 3}) || !slices.Equal(b.partitions, second.partitions) {
		t.Errorf("got %+v", b)
	}
}

func TestJoinedBatchKnowsItsIncompleteRowsAndItsFence(t *testing.T) {
	b, next := batchOfOne(1), batchOfOne(2)
	next.incomplete, next.Urgent = []int{0}, true
	if b.join(next); !slices.Equal(b.incomplete, []int{1}) || !b.Urgent {
		t.Errorf("got %+v", b)
	}
}
