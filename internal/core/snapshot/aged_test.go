package snapshot_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/snapshot"
)

const laggingChunks, laggingChunkRows, laggingLoad = 600, 100, 100 * time.Millisecond

// laggingSides is a source with a commit every millisecond, which has just written one row of each chunk, and a target whose replay is behind by lag.
type laggingSides struct {
	side.Scanner
	side.Loader
	t       *testing.T
	pair    *memtest.Pair
	began   time.Time
	lag     time.Duration
	read    int64
	mu      sync.Mutex
	writers map[string]uint64
	busy    chan struct{}
}

func (s *laggingSides) commitAt(ago time.Duration) uint64 {
	return uint64((time.Since(s.began) + time.Hour - ago).Milliseconds())
}

func (s *laggingSides) Scan(_ context.Context, request side.ScanRequest) (side.Chunk, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	head := s.commitAt(0)
	chunk := side.Chunk{High: side.Positions{0: side.EndOf(head)}, Ended: head + 1}
	for i := range laggingChunkRows {
		s.read++
		key := s.pair.Key(s.read)
		if s.writers[string(key)] = 1; i == 0 {
			s.writers[string(key)] = head
		}
		if chunk.Entries = append(chunk.Entries, side.Entry{Key: key, Row: s.pair.Row(s.read, 0)}); request.Writers {
			chunk.Writers = append(chunk.Writers, s.writers[string(key)])
		}
	}
	chunk.Last = s.read == laggingChunks*laggingChunkRows
	return chunk, nil
}

func (s *laggingSides) AwaitPart(ctx context.Context, _ int, _ uint64, high side.Positions) error {
	return retry.Sleep(ctx, time.Duration(int64(high[0].Commit)-int64(s.commitAt(s.lag)))*time.Millisecond)
}

func (s *laggingSides) Load(_ context.Context, load side.Load) (int, error) {
	s.mu.Lock()
	for _, entry := range load.Entries {
		if s.writers[string(entry.Key)] > s.commitAt(s.lag) {
			s.t.Errorf("row %q is loaded ahead of replay", entry.Key)
		}
		delete(s.writers, string(entry.Key))
	}
	s.mu.Unlock()
	s.busy <- struct{}{}
	defer func() { <-s.busy }()
	time.Sleep(laggingLoad * time.Duration(len(load.Entries)) / laggingChunkRows)
	return 0, nil
}

// copyUnderLag returns the seconds that a copy between laggingSides takes on the bubble's clock. The target's own limit is 60.
func copyUnderLag(t *testing.T, writers bool, lag time.Duration) (seconds int) {
	synctest.Test(t, func(t *testing.T) {
		p := memtest.NewPair(t, memside.Options{}, memside.Options{})
		sides := &laggingSides{t: t, pair: p, began: time.Now(), lag: lag, writers: map[string]uint64{}, busy: make(chan struct{}, 1)}
		copier := snapshot.Copier{
			Target: side.Side{Store: p.Standby.Store, As: &side.Capabilities{Loader: sides}}, Job: plan.Job{ID: 1}, Table: p.Table,
			Window: snapshot.NewWindow(p.Live.Layout(), p.Standby.Layout(), 1, 1), Hold: sides,
		}
		p.Must(snapshot.NewWalk(side.Range{}, 3).RunDivided(t.Context(), sides, side.ScanRequest{Table: p.Table, MaxBytes: 1 << 20, Writers: writers}, unpaced, copier.Divide))
		if seconds = int(time.Since(sides.began).Seconds()); len(sides.writers) > 0 {
			t.Errorf("%d rows were not loaded", len(sides.writers))
		}
	})
	return seconds
}

func TestOldRowsWaitOnlyForAReplayThatIsFarBehind(t *testing.T) {
	for _, c := range []struct {
		lag         time.Duration
		least, most int
	}{{100 * time.Millisecond, 60, 65}, {time.Second, 60, 65}, {2 * time.Second, 60, 70}, {4 * time.Second, 60, 130}, {20 * time.Second, 3900, 4100}} {
		seconds := copyUnderLag(t, true, c.lag)
		t.Logf("a lag of %v: %d s, and %d s with every row held", c.lag, seconds, copyUnderLag(t, false, c.lag))
		if seconds < c.least || seconds > c.most {
			t.Errorf("under a lag of %v the copy took %d s, want %d to %d", c.lag, seconds, c.least, c.most)
		}
	}
}
