package docstore

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// The second shard stays open, as it does for an earlier wave's table.
func TestReadDoesNotOutlastTheClosingOfItsFirstShard(t *testing.T) {
	b := openBank(t, 2, 1, 2)
	reading := b.stallTxn(side.Txn{b.get(0), b.get(1)}, 1, beforeDeciding)
	for _, step := range []side.FenceStep{side.Frozen, side.Closed} {
		_, err := b.MoveFence(b.ctx, 0, side.Fence{Attempt: 2, Step: step})
		b.must(err)
	}
	if reading.finish() == nil {
		t.Error("a read committed with a row that the other side may have changed since")
	}
}

func TestLateReaderReleasesNothingOfAShardsNextLife(t *testing.T) {
	b := openBank(t, 1, 1, 1)
	write := func(times int) side.Position {
		for range times {
			b.eventually(func() error { return b.do(b.add(0, 1)).Err })
		}
		head, err := b.Head(b.ctx, 0)
		b.must(err)
		return head
	}
	start := write(1)
	putBack := b.cluster.BackUp(0, 0)
	reached := write(20)
	log, err := b.OpenLog(b.ctx, side.LogRequest{After: start})
	b.must(err)
	defer log.Close()
	for batch := (side.LogBatch{}); batch.Through.Before(reached); b.must(err) {
		batch, err = log.Next(b.ctx)
	}
	putBack()
	for _, times := range []int{1, 40} { // short of the old position, and past it
		write(times)
		if err := log.(*changeLog).release(b.ctx, reached); !errors.Is(err, side.ErrAhead) {
			t.Errorf("the late release gave %v", err)
		}
		_, err = ask(b.ctx, b.Side, 0, pb.ShardClient.ReadChanges, &pb.ChangesRequest{Migration: b.migration, After: &pb.Position{Commit: start.Commit, Index: start.Index}})
		b.must(err)
	}
	if _, err := log.Next(b.ctx); !errors.Is(err, side.ErrAhead) {
		t.Errorf("the late reader went on, with %v", err)
	}
}
