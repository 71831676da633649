package snapshot_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/snapshot"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// heldOnOne holds the loads of shard 1 until it is closed.
type heldOnOne chan struct{}

func (back heldOnOne) AwaitPart(_ context.Context, part int, _ uint64, _ side.Positions) error {
	if part == 1 {
		<-back
	}
	return nil
}

func TestCopyGoesOnBesideADeadShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows = 1000
		p := memtest.NewPair(t, memside.Options{ChunkRows: 10}, memside.Options{Shards: 2})
		for id := range int64(rows) {
			p.Put(id, id)
		}
		p.StartReplay()
		p.MoveGates(side.GateWiped, side.GateOpen)
		lacked := func(shard int) (count int) {
			for id := range int64(rows) {
				if p.Standby.Layout().ShardOf(p.Standby.LaneOf(p.Table, p.Key(id))) == shard && p.Value(p.Target, id) != id {
					count++
				}
			}
			return count
		}
		back := make(heldOnOne)
		copier := snapshot.Copier{Target: p.Standby, Job: plan.Job{ID: 1, Generation: 1}, Table: p.Table, Window: snapshot.NewWindow(p.Live.Layout(), p.Standby.Layout(), 1, 1), Hold: back}
		var copying sync.WaitGroup
		copying.Go(func() {
			p.Must(copier.Window.NewWalk(side.Range{}).RunDivided(t.Context(), p.Live, side.ScanRequest{Table: p.Table, MaxBytes: 1 << 20}, unpaced, copier.Divide))
		})
		time.Sleep(time.Minute)
		var stood error
		if count := lacked(0); count > 0 {
			stood = fmt.Errorf("the healthy shard lacks %d rows", count)
		}
		knownbug.Expect(t, "loads stop after one window beside a dead shard", "the healthy shard lacks", stood)
		close(back)
		if copying.Wait(); lacked(0)+lacked(1) > 0 {
			t.Errorf("once it is back, the shards lack %d and %d rows", lacked(0), lacked(1))
		}
	})
}
