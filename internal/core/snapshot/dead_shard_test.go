package snapshot_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/snapshot"
)

// heldOnOne holds the loads of shard 1 until it is closed.
type heldOnOne chan struct{}

func (back heldOnOne) AwaitPart(ctx context.Context, part int, _ uint64, _ side.Positions) error {
	if part == 1 {
		select {
		case <-back:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// copyWithDebts does as the board does: it copies a range, and then what that owes.
func copyWithDebts(t *testing.T, copier snapshot.Copier, source side.Scanner, r side.Range) {
	walk := copier.Window.NewWalk(r)
	if err := walk.RunDivided(t.Context(), source, side.ScanRequest{Table: copier.Table, MaxBytes: 1 << 20}, unpaced, copier.Divide); err != nil {
		t.Error(err)
	}
	for _, debt := range walk.Progress().Owed {
		copier.Parts = debt.Parts
		copyWithDebts(t, copier, source, debt.Range)
	}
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
		copying.Go(func() { copyWithDebts(t, copier, p.Live, side.Range{}) })
		time.Sleep(time.Minute)
		if count := lacked(0); count > 0 {
			t.Errorf("the healthy shard lacks %d rows", count)
		}
		close(back)
		if copying.Wait(); lacked(0)+lacked(1) > 0 {
			t.Errorf("once it is back, the shards lack %d and %d rows", lacked(0), lacked(1))
		}
	})
}

// stalledReplay holds every load.
type stalledReplay struct{}

func (stalledReplay) AwaitPart(ctx context.Context, _ int, _ uint64, _ side.Positions) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestCopyPassesOverNoShardWhileAllOfReplayStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := memtest.NewPair(t, memside.Options{ChunkRows: 1}, memside.Options{Shards: 8})
		for id := range int64(100) {
			p.Put(id, id)
		}
		copier := snapshot.Copier{Target: p.Standby, Job: plan.Job{ID: 1}, Table: p.Table, Window: snapshot.NewWindow(p.Live.Layout(), p.Standby.Layout(), 1, 1), Hold: stalledReplay{}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		walk := snapshot.NewWalk(side.Range{}, 3) // So most shards have nothing to wait for.
		err := walk.RunDivided(ctx, p.Live, side.ScanRequest{Table: p.Table, MaxBytes: 1 << 20}, unpaced, copier.Divide)
		if progress := walk.Progress(); err == nil || progress.Tally.Rows > 0 || len(progress.Owed) > 0 {
			t.Errorf("the walk ended with %v, at %+v", err, progress)
		}
	})
}
