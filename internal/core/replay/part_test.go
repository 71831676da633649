package replay_test

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

// outage is a feed of four lanes to two shards, of which the first is down.
type outage struct {
	*memtest.Pair
	feed *replay.Feed
	// ids has a row of each lane.
	ids      [4]int64
	over     atomic.Bool
	failures atomic.Int64
	// refuse, if set, judges each batch that reaches a shard.
	refuse func(side.Batch) error
}

func outageStory(t *testing.T, tell func(*testing.T, *outage)) {
	story(t, memside.Options{BatchChanges: 4}, memside.Options{Shards: 2, Lanes: 4}, func(t *testing.T, p *memtest.Pair) {
		o, config := &outage{Pair: p}, p.FeedConfig()
		for id := range int64(100) {
			o.ids[p.LaneOf(p.Table, p.Key(id)).Index] = id
		}
		p.Table.EveryVersion, config.Outlast = true, func(error) { o.failures.Add(1) }
		p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			if call.Shard == 0 && !o.over.Load() {
				return errors.New("connection refused")
			}
			if batch, ok := call.Request.(side.Batch); ok && o.refuse != nil && o.refuse(batch) != nil {
				return o.refuse(batch)
			}
			return deliver(ctx)
		})
		o.feed = replay.NewFeed(config)
		tell(t, o)
	})
}

func (o *outage) run(t *testing.T) {
	go func() {
		if err := o.Run(t.Context(), o.feed); t.Context().Err() == nil {
			t.Errorf("the feed ended with %v", err)
		}
	}()
}

// flood gives a row of each shard 30 MB of versions, and returns their values.
func (o *outage) flood() (values []int64) {
	note := record.TextValue(strings.Repeat("x", 100_000))
	for value := range int64(300) {
		for _, id := range []int64{o.ids[0], o.ids[2]} {
			o.Source.Write(o.Table, o.Key(id), record.NewRow(record.IntValue(id), record.IntValue(value), note))
		}
		values = append(values, value)
	}
	time.Sleep(time.Minute)
	return values
}

func TestADeadShardDelaysOnlyItsOwnLanes(t *testing.T) {
	outageStory(t, func(t *testing.T, o *outage) {
		o.run(t)
		values := o.flood()
		wantHistory(t, o.Pair, o.ids[2], values...)
		wantHistory(t, o.Pair, o.ids[0])
		if held := o.feed.HeldBytes(); held > 5*replay.BatchBytes(4) || o.failures.Load() == 0 {
			t.Errorf("the feed holds %d bytes, and has told of %d failures", held, o.failures.Load())
		}
		o.over.Store(true)
		time.Sleep(2 * time.Second)
		wantHistory(t, o.Pair, o.ids[0], values...)
	})
}

func TestAllLanesWaitWhereNothingMoreCanBeSpilled(t *testing.T) {
	for name, hinder := range map[string]func(*testing.T, *outage){
		"at the limit":   func(_ *testing.T, o *outage) { o.feed.LimitSpill(8 << 20) },
		"with no folder": func(t *testing.T, _ *outage) { t.Setenv("TMPDIR", filepath.Join(t.TempDir(), "absent")) },
	} {
		t.Run(name, func(t *testing.T) {
			outageStory(t, func(t *testing.T, o *outage) {
				hinder(t, o)
				o.run(t)
				values := o.flood()
				if applied := len(o.History(o.Target, o.ids[2])); applied == 0 || applied == len(values) {
					t.Errorf("the healthy shard has %d versions of %d", applied, len(values))
				}
				o.over.Store(true)
				time.Sleep(2 * time.Second)
				wantHistory(t, o.Pair, o.ids[0], values...)
				wantHistory(t, o.Pair, o.ids[2], values...)
			})
		})
	}
}

func TestLanesMeetWithoutThoseOfADeadShard(t *testing.T) {
	outageStory(t, func(t *testing.T, o *outage) {
		o.refuse = func(batch side.Batch) error {
			if len(batch.Changes) != 1 {
				return nil
			}
			return &side.RejectedError{Rows: []side.Rejection{{Table: o.Table, Key: batch.Changes[0].Key, Reason: "it collides", Collides: true}}}
		}
		o.run(t)
		o.Do(o.PutOp(o.ids[2], 20), o.PutOp(o.ids[3], 10))
		wantSameRows(t, o.Pair)
		if accused := o.Accused(); len(accused) > 0 {
			t.Errorf("%v were set aside", accused)
		}
	})
}

// witness is a follower that notes the positions of the changes that it is shown.
type witness struct {
	replay.Follower
	shown chan side.Position
}

func (w witness) Applied(changes []side.Change, _ []side.Rejection, _ side.Position) {
	for _, c := range changes {
		w.shown <- c.Position
	}
}

func TestANewOwnerDoesNotCheckAgainWhatALaneAheadHadProven(t *testing.T) {
	outageStory(t, func(t *testing.T, o *outage) {
		first, stop := context.WithCancel(t.Context())
		go func() { _ = o.Run(first, o.feed) }()
		o.Put(o.ids[2], 1)
		time.Sleep(aWhile)
		config, proven := o.FeedConfig(), o.feed.Cursors()[2].Position
		o.Put(o.ids[2], 2)
		time.Sleep(aWhile)
		stop()
		o.over.Store(true)
		w := witness{config.Followers[2], make(chan side.Position, 9)}
		config.Checkpoints[2].Proven, config.Followers[2] = proven, w
		o.feed = replay.NewFeed(config)
		o.run(t)
		time.Sleep(aWhile)
		if shown := len(w.shown); shown != 1 || !proven.Before(<-w.shown) || !slices.Equal(o.History(o.Target, o.ids[2]), []int64{1, 2}) {
			t.Errorf("the follower was shown %d changes, and not the one after %v", shown, proven)
		}
	})
}
