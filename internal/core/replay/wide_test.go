package replay_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
)

func place(t *testing.T, p *memtest.Pair, quiet map[string]int, tables ...*record.Table) {
	placed := &plan.Plan{Migration: "story", Tables: tables, Placement: side.Placement{ByKey: true, Ordered: true, Quiet: quiet}}
	target, err := p.Target.Open(t.Context(), side.Config{Migration: placed.Migration, Tables: tables, Placement: placed.Placement})
	p.Must(err)
	p.Direction = placed.With(p.Live, target).Direction(side.Source)
}

// flooded replays 2,000 new rows a second of a quiet table into three shards of four lanes, with a lag that never ends.
// It returns how many lanes list the table once the feed has ended by itself, or after 20 s.
func flooded(t *testing.T, prepare func(*memtest.Pair)) (widened int) {
	story(t, memside.Options{}, memside.Options{Shards: 3, Lanes: 12}, func(t *testing.T, p *memtest.Pair) {
		place(t, p, map[string]int{p.Table.Name: 1}, p.Table)
		prepare(p)
		config := p.FeedConfig()
		config.Outlast = func(error) {}
		feed, ended := replay.NewFeed(config), make(chan error, 1)
		go func() { ended <- p.Run(t.Context(), feed) }()
		for id := int64(0); id < 40_000 && len(ended) == 0; id++ {
			if p.Source.Write(p.Table, p.Key(id), p.Row(id, id)); id%200 == 0 {
				time.Sleep(aWhile)
			}
		}
		for _, cursor := range feed.Cursors() {
			if cursor.Wide.Has(p.Table.Name) {
				widened++
			}
		}
		if len(ended) > 0 && (!errors.Is(<-ended, replay.ErrWidened) || widened == 0) {
			t.Error("the feed has ended for another reason")
		}
	})
	return widened
}

// slowShard has each batch of the last shard take some time.
func slowShard(by time.Duration) func(*memtest.Pair) {
	return func(p *memtest.Pair) {
		p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			if call.Method == "Apply" && call.Shard == 2 {
				select {
				case <-time.After(by):
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return deliver(ctx)
		})
	}
}

func TestOneNewFeedWidensATableOnEveryShard(t *testing.T) {
	if widened := flooded(t, slowShard(300*time.Millisecond)); widened != 12 {
		t.Errorf("%d lanes list the table", widened)
	}
}

func TestNoTableIsWidenedInVain(t *testing.T) {
	for name, prepare := range map[string]func(*memtest.Pair){
		"a shard is down":        slowShard(time.Hour),
		"it keeps every version": func(p *memtest.Pair) { p.Table.EveryVersion = true },
	} {
		if widened := flooded(t, prepare); widened > 0 {
			t.Errorf("%d lanes list the table, though %s", widened, name)
		}
	}
}

// A table is a fifth of its lane's load, and that lane has the most of its part. But it is only 2% of the feed's.
func TestABacklogOfManyQuietTablesEndsNoFeed(t *testing.T) {
	story(t, memside.Options{}, memside.Options{Lanes: 16}, func(t *testing.T, p *memtest.Pair) {
		tables, quiet := []*record.Table{}, map[string]int{}
		for n := range 50 {
			table := *p.Table
			table.Name = fmt.Sprint("t", n)
			if tables, quiet[table.Name] = append(tables, &table), 0; n >= 5 {
				quiet[table.Name] = 1 + n%15
			}
		}
		p.Add(tables...)
		place(t, p, quiet, tables...)
		ended := own(t, p)
		for id := range int64(30_000) {
			if p.Source.Write(tables[id%50], p.Key(id), p.Row(id, id)); id%100 == 0 {
				time.Sleep(aWhile)
			}
		}
		if len(ended) > 0 {
			t.Errorf("the feed ended: %v", <-ended)
		}
	})
}

func TestLanesOfAWidenedPartAreProvenOnlyAsFarAsTheLeast(t *testing.T) {
	story(t, memside.Options{}, memside.Options{Shards: 2, Lanes: 4}, func(t *testing.T, p *memtest.Pair) {
		wide := side.Cursor{Wide: side.Wide("").With("accounts")}
		checkpoints := []plan.Checkpoint{{Proven: side.EndOf(1)}, {Proven: side.EndOf(2)}, {Cursor: wide, Proven: side.EndOf(4)}, {Cursor: wide, Proven: side.EndOf(3)}}
		replay.ShareProof(p.Direction, plan.Feed{}, checkpoints)
		if !slices.EqualFunc(checkpoints, []uint64{1, 2, 3, 3}, func(c plan.Checkpoint, want uint64) bool { return c.Proven == side.EndOf(want) }) {
			t.Errorf("the checkpoints are %v", checkpoints)
		}
	})
}
