package replay_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

func TestATrackerOfManyShardsWaitsForTheFrontBeforeItAsksAShard(t *testing.T) {
	story(t, memside.Options{}, memside.Options{Shards: 32}, func(t *testing.T, p *memtest.Pair) {
		var reads atomic.Int64
		p.Target.Intercept(func(ctx context.Context, _ memside.Call, deliver func(context.Context) error) error {
			reads.Add(1)
			return deliver(ctx)
		})
		tracker := replay.NewTracker(p.FeedConfig().Direction)
		high := side.Positions{0: side.EndOf(900)}
		hold := func(high side.Positions) <-chan error {
			released := make(chan error, 1)
			go func() { released <- tracker.Await(t.Context(), 3, 1, high) }()
			return released
		}
		announce := func(generation, commit uint64) {
			tracker.Announce(plan.Front{Generation: generation, Positions: side.Positions{0: side.EndOf(commit)}})
			synctest.Wait()
		}

		announce(1, 899)
		released := hold(high)
		if announce(0, 950); len(released) > 0 {
			t.Fatal("released by lanes that are short of the watermark, or of an older generation")
		}
		if announce(1, 900); len(released) == 0 || reads.Load() > 0 {
			t.Fatalf("at the watermark: released %v, after %d reads", len(released) > 0, reads.Load())
		}

		// Some other shard holds the front back, and this one has come far enough.
		announce(0, 0)
		released = hold(p.Start)
		if time.Sleep(2 * time.Second); len(released) == 0 || <-released != nil {
			t.Fatal("one slow shard held up another")
		}
	})
}

func TestASweepAccusesNobodyWhileReplayIsBehind(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		p.Put(1, 1)
		accuse := replay.NewTracker(p.FeedConfig().Direction).Behind(p.Accuse)
		go func() { _ = accuse(t.Context(), []plan.Suspect{{Table: p.Table.Name, Key: p.Key(1)}}) }()
		if time.Sleep(time.Minute); len(p.Accused()) > 0 {
			t.Fatal("a key was accused before its change was replayed")
		}
		if own(t, p); len(p.Accused()) != 1 {
			t.Fatalf("once replay had caught up, the accused were %v", p.Accused())
		}
	})
}

func TestASweepWaitsOutAStaleFrontOnceAndNotForEachShard(t *testing.T) {
	story(t, memside.Options{}, memside.Options{Shards: 32}, func(t *testing.T, p *memtest.Pair) {
		tracker := replay.NewTracker(p.FeedConfig().Direction)
		tracker.Announce(plan.Front{})
		began := time.Now()
		p.Must(tracker.Behind(p.Accuse)(t.Context(), []plan.Suspect{{Table: p.Table.Name, Key: p.Key(1)}}))
		if waited := time.Since(began); waited > 2*time.Second {
			t.Errorf("the accusation waited %v, though replay was not behind", waited)
		}
	})
}

func TestATrackerTellsOfEachWait(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		tracker := replay.NewTracker(p.FeedConfig().Direction)
		own(t, p)
		p.Put(1, 1)
		if p.Must(tracker.AwaitPresent(t.Context())); !tracker.Awaited() {
			t.Error("a wait went untold")
		}
		if p.Must(tracker.AwaitPresent(t.Context())); tracker.Awaited() {
			t.Error("a position that was known to be passed counted as a wait")
		}
	})
}
