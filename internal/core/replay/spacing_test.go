package replay_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// spread is a feed of one lane, and the tables of its source.
type spread struct {
	*memtest.Pair
	feed   *replay.Feed
	tables []*record.Table
	value  int64
}

func spreadStory(t *testing.T, live side.Role, tell func(*testing.T, *spread)) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		s := &spread{Pair: p}
		for i := range 100 {
			s.tables = append(s.tables, &record.Table{Name: fmt.Sprint("t", i), Key: p.Table.Key, Columns: p.Table.Columns})
		}
		p.Add(s.tables...)
		config := p.FeedConfig()
		config.Copying, config.State.Live = new(atomic.Bool), live
		s.feed = replay.NewFeed(config)
		go func() { _ = p.Run(t.Context(), s.feed) }()
		tell(t, s)
	})
}

// write writes to so many tables every 10 ms, and returns how many batches that took.
func (s *spread) write(tables int, length time.Duration) uint64 {
	before := s.feed.Cursors()[0].Batches
	for range length / (10 * time.Millisecond) {
		var ops []record.Op
		for _, table := range s.tables[:tables] {
			s.value++
			ops = append(ops, record.Op{Kind: record.Put, Table: table, Key: s.Key(1), Row: s.Row(1, s.value)})
		}
		s.Do(ops...)
		time.Sleep(10 * time.Millisecond)
	}
	return s.feed.Cursors()[0].Batches - before
}

func (s *spread) wantGap(t *testing.T, when string, tables int, gap time.Duration) {
	t.Helper()
	s.write(tables, time.Second)
	if got, want := s.write(tables, 4*time.Second), uint64(4*time.Second/gap); got+1 < want || got > want+1 {
		t.Errorf("%s, %d tables took %d batches, not %d", when, tables, got, want)
	}
}

func TestBatchesAreSpacedByTheirTables(t *testing.T) {
	const ms = time.Millisecond
	for live, longest := range map[side.Role]time.Duration{side.Source: 400 * ms, side.Target: 200 * ms} {
		spreadStory(t, live, func(t *testing.T, s *spread) {
			when := fmt.Sprintf("from the %s", live)
			s.wantGap(t, when, 5, 10*ms)
			s.wantGap(t, when, 6, 100*ms)
			s.wantGap(t, when, 12, 200*ms)
			s.wantGap(t, when, 100, longest)
			s.write(1, 6*time.Second)
			s.wantGap(t, when, 1, 10*ms)
		})
	}
}

func TestSpacingOutlastsTheCalmBetweenBursts(t *testing.T) {
	spreadStory(t, side.Source, func(t *testing.T, s *spread) {
		s.write(30, time.Second)
		var batches uint64
		for range 10 {
			batches += s.write(1, 790*time.Millisecond) + s.write(30, 10*time.Millisecond)
		}
		if batches > 21 {
			t.Errorf("8 s took %d batches", batches)
		}
	})
}

func TestGapsShortenForWhoeverWaits(t *testing.T) {
	const ms = time.Millisecond
	spreadStory(t, side.Source, func(t *testing.T, s *spread) {
		s.feed.Hasten(plan.TaskWaits)
		s.wantGap(t, "for a sweep", 30, 100*ms)
		s.feed.Copying.Store(true)
		s.wantGap(t, "for a load", 30, 200*ms)
		s.feed.Hasten(plan.NobodyWaits)
		s.wantGap(t, "in a copy that does not wait", 30, 400*ms)
		s.feed.Copying.Store(false)
		s.feed.Asked(0)
		if got := s.write(30, time.Second); got < 9 {
			t.Errorf("a re-read saw %d batches in a second", got)
		}
		s.wantGap(t, "after a re-read", 30, 400*ms)
		s.feed.Hasten(plan.SwitchWaits)
		s.wantGap(t, "for a switch", 30, 10*ms)
	})
}

func TestASwitchEndsTheGapThatIsUnderWay(t *testing.T) {
	spreadStory(t, side.Source, func(t *testing.T, s *spread) {
		s.write(30, 900*time.Millisecond)
		head, err := s.Live.Head(t.Context(), 0)
		if s.Must(err); !s.feed.Passed().Before(head) {
			t.Fatal("no change is waiting")
		}
		s.feed.Hasten(plan.SwitchWaits)
		if time.Sleep(time.Millisecond); s.feed.Passed().Before(head) {
			t.Error("the lane sat out its gap")
		}
	})
}
