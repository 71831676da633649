package replay_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// replicated makes the target a primary whose batches reach a majority later, or are undone. Reads of rows see them at once.
type replicated struct {
	*memtest.Pair
	// hasty breaks the rule: Apply succeeds before a majority has the batch.
	hasty bool

	mu sync.Mutex
	// oplog starts with the last entry that a majority has.
	oplog []*entry
	// undone counts the batches that lanes had been told of and then lost.
	undone int
}

type entry struct {
	disk    memside.Disk
	cursors side.Cursors
	told    bool
	// lasts is valid once decided is closed.
	lasts   bool
	decided chan struct{}
}

func replicate(p *memtest.Pair) *replicated {
	r := &replicated{Pair: p, oplog: []*entry{{disk: p.Target.Snapshot(0), cursors: p.StartCursors(0, 1, p.Start)}}}
	p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
		batch, applies := call.Request.(side.Batch)
		if err := retry.Sleep(ctx, 2*time.Millisecond); err != nil {
			return err
		} else if !applies && call.Method != "Cursors" {
			return deliver(ctx)
		}
		e, err := r.commit(ctx, batch, deliver)
		if err != nil || r.hasty && applies {
			return err
		} else if e.told {
			batch.Taken()
		}
		select {
		case <-e.decided:
		case <-ctx.Done():
			return ctx.Err()
		}
		if !e.lasts {
			return errors.New("the primary has stepped down")
		}
		return nil
	})
	return r
}

// commit logs a batch, or the no-op by which a read of the cursors waits for a majority.
func (r *replicated) commit(ctx context.Context, batch side.Batch, deliver func(context.Context) error) (*entry, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := deliver(ctx); err != nil {
		return nil, err
	}
	e := &entry{disk: r.Target.Snapshot(0), cursors: maps.Clone(r.oplog[len(r.oplog)-1].cursors), told: batch.Taken != nil, decided: make(chan struct{})}
	for _, move := range batch.Moves() {
		if move.To != move.From {
			e.cursors[move.Lane] = move.To
		}
	}
	r.oplog = append(r.oplog, e)
	return e, nil
}

// confirm brings the next entries to a majority.
func (r *replicated) confirm(entries int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for ; entries > 0 && len(r.oplog) > 1; entries-- {
		r.oplog = r.oplog[1:]
		r.oplog[0].lasts = true
		close(r.oplog[0].decided)
	}
}

// elect fails every call that waits. The new primary has some entries beyond the majority's.
func (r *replicated) elect(kept int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	kept = min(kept, len(r.oplog)-1)
	for i, e := range r.oplog[1:] {
		if close(e.decided); e.told && i >= kept {
			r.undone++
		}
	}
	r.oplog = r.oplog[kept : kept+1]
	r.Target.Restore(0, r.oplog[0].disk)
}

// ahead fails if a feed shows a cursor that no majority has.
func (r *replicated) ahead(feed *replay.Feed) error {
	shown := feed.Cursors()
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, cursor := range shown {
		if safe := r.oplog[0].cursors[side.Lane{Index: i}]; safe.Behind(cursor) {
			return fmt.Errorf("lane %d shows %v, and a majority has %v", i, cursor, safe)
		}
	}
	return nil
}

// pressed is a log whose lanes are always behind.
type pressed struct{ side.Log }

func (l pressed) Next(ctx context.Context) (side.LogBatch, error) {
	batch, err := l.Log.Next(ctx)
	batch.Urgent = len(batch.Changes) > 0
	return batch, err
}

// runPressed starts a feed, and returns how it ends.
func runPressed(t *testing.T, p *memtest.Pair, feed *replay.Feed) (side.Log, <-chan error) {
	log, err := p.Live.OpenLog(t.Context(), side.LogRequest{After: feed.Start()})
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() {
		defer log.Close()
		ended <- feed.Run(t.Context(), pressed{log})
	}()
	return log, ended
}

// write changes the value or the note of one of a few rows, so that no later change makes up for all of a lost one.
func (r *replicated) write(dice *rand.Rand, rows map[int64][2]int64) {
	id := dice.Int64N(1 + dice.Int64N(200))
	row := rows[id]
	row[dice.IntN(2)]++
	rows[id] = row
	r.Source.Write(r.Table, r.Key(id), record.NewRow(record.IntValue(id), record.IntValue(row[0]), record.TextValue(fmt.Sprint(row[1]))))
}

// throughElections replays with real followers while the source forgets what the feed shows as done. It returns the first broken promise.
func (r *replicated) throughElections(t *testing.T, dice *rand.Rand) error {
	var wrong atomic.Pointer[error]
	config := r.FeedConfig()
	config.Outlast = func(error) {}
	checker := verify.Checker{Direction: r.Direction, Accuse: r.Accuse, Bytes: new(atomic.Int64), Convict: func(_ context.Context, versions []plan.WrongVersion) error {
		wrong.Store(new(fmt.Errorf("a version was found wrong: %+v", versions[0])))
		return nil
	}}
	var followers []*verify.Follower
	for i := range config.Followers {
		followers = append(followers, verify.NewFollower(checker, 0, replay.BatchBytes(1), r.Start[0], config.State.Unsettled()))
		config.Followers[i] = followers[i]
	}
	judge := func(verdicts []plan.Verdict) {
		if verdicts[0].Kind != plan.Equal {
			wrong.Store(new(fmt.Errorf("a row was found to differ: %+v", verdicts[0])))
		}
	}
	feed, rows := replay.NewFeed(config), map[int64][2]int64{}
	log, ended := runPressed(t, r.Pair, feed)
	const busy, quiet = 2000, 3000
	for tick := range busy + quiet {
		time.Sleep(time.Millisecond)
		switch roll := dice.IntN(100); {
		case tick >= busy:
			r.confirm(100)
		case roll < 2:
			r.elect(dice.IntN(3))
		case roll < 12:
			r.confirm(dice.IntN(8))
		case roll < 15:
			key := r.Key(dice.Int64N(20))
			followers[r.LaneOf(r.Table, key).Index].Try([]plan.Suspect{{Table: r.Table.Name, Key: key}}, func(string) *record.Table { return r.Table }, judge)
		default:
			r.write(dice, rows)
		}
		log.Release(feed.Passed())
		if err := r.ahead(feed); err != nil {
			return err
		} else if found := wrong.Load(); found != nil {
			return *found
		} else if len(ended) > 0 {
			return fmt.Errorf("the feed ended: %w", <-ended)
		}
	}
	if !slices.EqualFunc(r.Source.Entries(r.Table), r.Target.Entries(r.Table), func(a, b side.Entry) bool { return slices.Equal(a.Row, b.Row) }) {
		return errors.New("the sides differ")
	}
	return nil
}

func TestElectionsThatUndoBatchesCostNoRowNoVerdictAndNoRestart(t *testing.T) {
	for seed := range uint64(10) {
		for _, hasty := range []bool{false, true} {
			story(t, memside.Options{Partial: true}, memside.Options{Lanes: 2}, func(t *testing.T, p *memtest.Pair) {
				r := replicate(p)
				r.hasty = hasty
				switch err := r.throughElections(t, rand.New(rand.NewPCG(seed, 0))); {
				case hasty && err == nil:
					t.Errorf("seed %d: the checks pass a side that confirms a batch before a majority has it", seed)
				case !hasty && (err != nil || r.undone == 0):
					t.Errorf("seed %d, with %d batches undone: %v", seed, r.undone, err)
				}
			})
		}
	}
}

// cutOff has a lane that is behind write to a primary that no secondary follows.
func cutOff(t *testing.T, p *memtest.Pair) (*replicated, *replay.Feed, <-chan error) {
	r, feed := replicate(p), replay.NewFeed(p.FeedConfig())
	_, ended := runPressed(t, p, feed)
	for range 5 {
		time.Sleep(aWhile / 10)
		r.confirm(1)
	}
	for id := range int64(100) {
		p.Put(id, 1)
		time.Sleep(time.Millisecond)
	}
	return r, feed, ended
}

func (r *replicated) confirmFor(d time.Duration) {
	retry.Within(d, func() bool { r.confirm(100); return false })
}

func TestALaneRunsOnlyAFewBatchesAheadOfAMajority(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		r, feed, _ := cutOff(t, p)
		if p.Must(r.ahead(feed)); len(r.oplog)-1 != 3 {
			t.Errorf("%d batches wait for a majority", len(r.oplog)-1)
		}
	})
}

func TestALossOfConfirmedBatchesIsNoticedThoughTheLaneStillHasThem(t *testing.T) {
	story(t, memside.Options{}, memside.Options{}, func(t *testing.T, p *memtest.Pair) {
		r, _, ended := cutOff(t, p)
		backup := r.oplog[0]
		r.confirm(1)
		time.Sleep(time.Millisecond)
		r.mu.Lock()
		r.oplog[0] = backup
		r.mu.Unlock()
		r.elect(0)
		r.confirmFor(aWhile)
		if fault, ok := errors.AsType[*plan.Fault](<-ended); !ok || fault.Kind != plan.LostData {
			t.Errorf("the feed ended with the fault %v", fault)
		}
	})
}
