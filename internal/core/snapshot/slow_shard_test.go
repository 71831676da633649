package snapshot_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/snapshot"
)

const slowShards, slowChunkRows, slowChunks = 8, 400, 400

// whole has a chunk keep all its room until its last share is done.
func whole(divide snapshot.Divider) snapshot.Handler {
	return func(ctx context.Context, chunk side.Chunk) (plan.Tally, error) {
		shares, err := divide(ctx, chunk)
		var group errgroup.Group
		for _, share := range shares {
			group.Go(func() error { _, err := share.Do(); return err })
		}
		if err == nil {
			err = group.Wait()
		}
		return plan.Tally{}, err
	}
}

// slowSides is a source that takes no time, and shards that each take a second for their share of a chunk, or slowness times that while it is their turn.
type slowSides struct {
	side.Scanner
	side.Loader
	pair           *memtest.Pair
	began          time.Time
	turn, slowness time.Duration
	busy           [slowShards]chan struct{}
	read, mostHeld int64
	loaded         atomic.Int64
}

func (s *slowSides) Scan(context.Context, side.ScanRequest) (chunk side.Chunk, _ error) {
	for range slowChunkRows {
		s.read++
		chunk.Entries = append(chunk.Entries, side.Entry{Key: s.pair.Key(s.read), Row: s.pair.Row(s.read+1<<40, 0)})
	}
	chunk.Last, s.mostHeld = s.read == slowChunks*slowChunkRows, max(s.mostHeld, s.read-s.loaded.Load())
	return chunk, nil
}

func (s *slowSides) Load(_ context.Context, load side.Load) (int, error) {
	s.busy[load.Shard] <- struct{}{}
	defer func() { <-s.busy[load.Shard] }()
	for rows := range slices.Chunk(load.Entries, 10) {
		cost := time.Duration(len(rows)) * time.Second * slowShards / slowChunkRows
		if int(time.Since(s.began)/s.turn)%slowShards == load.Shard {
			cost *= s.slowness
		}
		time.Sleep(cost)
	}
	s.loaded.Add(int64(len(load.Entries)))
	return 0, nil
}

// copyBesideSlowShards returns the seconds that a copy between slowSides takes on the bubble's clock, and the most rows that were read and not yet loaded.
func copyBesideSlowShards(t *testing.T, divided bool, turn, slowness time.Duration) (seconds int, mostHeld int64) {
	synctest.Test(t, func(t *testing.T) {
		p := memtest.NewPair(t, memside.Options{}, memside.Options{Shards: slowShards})
		sides := &slowSides{pair: p, began: time.Now(), turn: turn, slowness: slowness}
		for i := range sides.busy {
			sides.busy[i] = make(chan struct{}, 1)
		}
		copier := snapshot.Copier{
			Target: side.Side{Store: p.Standby.Store, As: &side.Capabilities{Loader: sides}}, Job: plan.Job{ID: 1}, Table: p.Table,
			Window: snapshot.NewWindow(p.Live.Layout(), p.Standby.Layout(), 8, 8), Hold: unheld{},
		}
		walk, request := snapshot.NewWalk(side.Range{}, 3), side.ScanRequest{Table: p.Table, MaxBytes: 1 << 20}
		if divided {
			p.Must(walk.RunDivided(t.Context(), sides, request, unpaced, copier.Divide))
		} else {
			p.Must(walk.Run(t.Context(), sides, request, unpaced, whole(copier.Divide)))
		}
		if progress := walk.Progress(); !progress.Done || progress.Tally.Rows != slowChunks*slowChunkRows || sides.loaded.Load() != progress.Tally.Rows {
			t.Errorf("the walk ended at %+v, with %d rows loaded", progress, sides.loaded.Load())
		}
		seconds, mostHeld = int(time.Since(sides.began).Seconds()), sides.mostHeld
	})
	return seconds, mostHeld
}

func TestShardsThatAreSlowInTurnDoNotSetEachOthersPace(t *testing.T) {
	const turn, slowness = 15 * time.Second, 2
	// The shards' own limit is 427 s.
	wholeSeconds, wholeHeld := copyBesideSlowShards(t, false, turn, slowness)
	seconds, held := copyBesideSlowShards(t, true, turn, slowness)
	if seconds > 500 || wholeSeconds < 600 || held > wholeHeld {
		t.Errorf("the copy took %d s and held %d rows; with whole chunks, %d s and %d", seconds, held, wholeSeconds, wholeHeld)
	}
}

func TestSharesKeepNoneOfTheirChunksMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows = 20
		p := memtest.NewPair(t, memside.Options{}, memside.Options{Shards: 2})
		p.StartReplay()
		p.MoveGates(side.GateWiped, side.GateOpen)
		var chunk side.Chunk
		for id := range int64(rows) {
			chunk.Entries = append(chunk.Entries, side.Entry{Key: p.Key(id), Row: p.Row(id, id)})
		}
		copier := snapshot.Copier{Target: p.Standby, Job: plan.Job{ID: 1}, Table: p.Table, Window: snapshot.NewWindow(p.Live.Layout(), p.Standby.Layout(), 1, 1), Hold: unheld{}}
		shares, err := copier.Divide(t.Context(), chunk)
		p.Must(err)
		for _, entry := range chunk.Entries {
			clear(entry.Key)
			clear(entry.Row)
		}
		for _, share := range shares {
			_, err := share.Do()
			p.Must(err)
		}
		for id := range int64(rows) {
			if value := p.Value(p.Target, id); value != id {
				t.Errorf("row %d was loaded as %d", id, value)
			}
		}
	})
}
