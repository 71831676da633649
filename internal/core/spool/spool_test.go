package spool_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/spool"
)

const (
	cutover = iota + 1
	rescue
)

// story is a pair just after a cutover to a target of two shards.
type story struct {
	*memtest.Pair
	spool.Spool
	t              *testing.T
	source, target *memside.Store
	// a and c are rows of the first shard, and b is one of the second.
	a, b, c int64
	near    [2]atomic.Uint64
	// distort, if set, changes each batch that the target gives.
	distort func(*side.LogBatch)
	// asking, if set, stands in for each log of the target.
	asking func(side.Log, side.LogRequest) side.Log
}

func tell(t *testing.T, source memside.Options, play func(*story)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		source.Lanes = 4
		p := memtest.NewPair(t, source, memside.Options{Shards: 2, Sliced: true, Partial: true, BatchChanges: 3})
		p.Live, p.Standby = p.Standby, p.Live
		s := &story{Pair: p, t: t, source: p.Source, target: p.Target}
		s.fence(p.Live, cutover, side.Live)
		s.fence(p.Standby, cutover, side.Standby)
		p.StartReplay()
		state := &plan.State{Live: side.Target, Epoch: cutover, Generation: 1, Origin: plan.Origin{Generation: 1, Positions: p.Start}}
		s.Spool = spool.Spool{Source: p.Standby, Tables: []*record.Table{p.Table}, State: state}
		var ids [2][]int64
		for id := range int64(20) {
			shard := record.PartOf(p.Table.Slot(p.Key(id)), 2)
			ids[shard] = append(ids[shard], id)
		}
		s.a, s.b, s.c = ids[0][0], ids[1][0], ids[0][1]
		play(s)
	})
}

func (s *story) fence(of side.Side, attempt uint64, step side.FenceStep) {
	for shard := range of.Layout().Shards {
		_, err := of.MoveFence(s.t.Context(), shard, side.Fence{Attempt: attempt, Step: step})
		s.Must(err)
	}
}

type distorted struct {
	side.Log
	by func(*side.LogBatch)
}

func (d distorted) Next(ctx context.Context) (side.LogBatch, error) {
	batch, err := d.Log.Next(ctx)
	if d.by != nil {
		d.by(&batch)
	}
	return batch, err
}

// feed replays a stream from the stored cursors, until that fails.
func (s *story) feed(ctx context.Context, stream int) error {
	cursors, err := s.Standby.Cursors(ctx, 0)
	if err != nil {
		return err
	}
	config := s.FeedConfig()
	config.Feed.Stream, config.State = stream, s.State
	for i, lane := range s.Lanes(config.Feed) {
		config.Checkpoints[i] = plan.Checkpoint{Cursor: cursors[lane], Proven: cursors[lane].Position}
	}
	lanes := replay.NewFeed(config)
	log, err := s.Open(ctx, spool.Feed{
		Request: side.LogRequest{Stream: stream, After: lanes.Start(), Replayed: lanes.Replayed}, Interval: 10 * time.Millisecond, Passed: lanes.Passed, Waiting: func() {},
		Near: func(p side.Position) { s.near[stream].Store(p.Commit) },
		Open: func(ctx context.Context, request side.LogRequest) (side.Log, error) {
			log, err := s.Live.OpenLog(ctx, request)
			if s.asking != nil {
				log = s.asking(log, request)
			}
			return distorted{log, s.distort}, err
		},
	})
	if err != nil {
		return err
	}
	defer log.Close()
	return lanes.Run(ctx, log)
}

// replay keeps some streams' feeds going until stop.
func (s *story) replay(streams ...int) (stop func()) {
	ctx, cancel := context.WithCancel(s.t.Context())
	var feeds sync.WaitGroup
	for _, stream := range streams {
		feeds.Go(func() {
			for retry.Sleep(ctx, 5*time.Millisecond) == nil {
				_ = s.feed(ctx, stream)
			}
		})
	}
	stop = func() { cancel(); feeds.Wait() }
	s.t.Cleanup(stop)
	time.Sleep(time.Second)
	return stop
}

// pay gives some rows one value in one transaction, and lets replay do what it can.
func (s *story) pay(value int64, ids ...int64) {
	var ops []record.Op
	for _, id := range ids {
		ops = append(ops, s.PutOp(id, value))
	}
	s.Do(ops...)
	time.Sleep(time.Second)
}

func (s *story) want(value int64, ids ...int64) {
	s.t.Helper()
	for _, id := range ids {
		if got := s.Value(s.source, id); got != value {
			s.t.Errorf("the source has %d in row %d, want %d", got, id, value)
		}
	}
}

func (s *story) drain() spool.Drained {
	s.t.Helper()
	done, err := s.Drain(s.t.Context(), rescue, s.Accuse)
	s.Must(err)
	return done
}

// stored returns what the spool has of the first stream.
func (s *story) stored() (all []side.Change) {
	_, err := s.Read(s.t.Context(), 0, func(changes []side.Change) error {
		all = append(all, changes...)
		return nil
	})
	s.Must(err)
	return all
}

func TestLanesWaitForEveryStreamAndTheSpoolIsThenTrimmed(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		s.replay(0)
		stop := s.replay(1)
		s.pay(1, s.a, s.b)
		stop()
		s.pay(2, s.a, s.b)
		s.want(1, s.a, s.b)
		s.replay(1)
		time.Sleep(time.Second)
		s.want(2, s.a, s.b)
		s.pay(3, s.b)
		if left := s.stored(); len(left) > 0 {
			s.t.Errorf("the spool keeps %d changes that all lanes have passed", len(left))
		}
	})
}

func TestWhatOnlyTheCutHoldsBackIsNear(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		isNear := func(value int64) bool {
			s.pay(value, s.a)
			head, err := s.Live.Head(s.t.Context(), 0)
			s.Must(err)
			s.pay(value, s.c)
			return s.near[0].Load() >= head.Commit
		}
		if s.replay(0); !isNear(1) {
			s.t.Error("a change that waits for another stream is not near")
		}
		defer s.Stall(s.source, "Apply")()
		if s.replay(1); isNear(2) && isNear(3) {
			s.t.Error("changes are near though the lanes are stuck")
		}
	})
}

func TestLanesGetNothingThatIsNotStored(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		s.replay(0, 1)
		resume := s.Stall(s.source, "AppendSpool")
		s.pay(1, s.a)
		s.want(memtest.NoRow, s.a)
		resume()
		time.Sleep(time.Second)
		s.want(1, s.a)
	})
}

func TestDrainBringsWhatIsWholeAndAnAbortTheRest(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		first, second := s.replay(0), s.replay(1)
		resume := s.Stall(s.source, "Apply")
		s.pay(1, s.a, s.b)
		second()
		s.pay(2, s.a, s.b)
		first()
		resume()
		cut := s.drain().Cut
		s.replay(0, 1)
		s.want(1, s.a, s.b)
		if left := s.stored(); len(left) != 2 || left[0].Order > cut || left[1].Order <= cut {
			s.t.Errorf("the spool has %v around the cut %d", left, cut)
		}
		s.fence(s.Standby, rescue, side.Standby)
		time.Sleep(5 * time.Second)
		s.want(2, s.a, s.b)
	})
}

func TestDrainBringsAPartThatLiesBehindALaterStamp(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		s.distort = func(batch *side.LogBatch) {
			batch.Horizon = 5
			for i := range batch.Changes {
				batch.Changes[i].Order = side.Stamp(batch.Changes[i].Row.Values(nil, 2)[1].Int())
			}
		}
		s.replay(0, 1)
		s.pay(9, s.c)
		s.pay(5, s.a, s.b)
		s.want(memtest.NoRow, s.a, s.c)
		s.drain()
		s.want(5, s.a, s.b)
		s.want(memtest.NoRow, s.c)
	})
}

func TestAnEarlierReadingCountsUntilTheNextHasAHorizon(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		stop := s.replay(0, 1)
		resume := s.Stall(s.source, "Apply")
		s.pay(1, s.a, s.b)
		stop()
		resume()
		s.distort = func(batch *side.LogBatch) { batch.Horizon = 0 }
		s.pay(2, s.a, s.b)
		s.replay(0, 1)()
		s.replay(0, 1)
		s.want(memtest.NoRow, s.a, s.b)
		s.drain()
		s.want(1, s.a, s.b)
	})
}

func TestThereIsNoCutWhereLanesHaveMovedWithoutTheSpool(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		if cut, err := s.Cut(s.t.Context()); cut != 0 || err != nil {
			s.t.Errorf("at the cutover the cut is %d, %v", cut, err)
		}
		s.pay(1, s.a, s.b)
		brief, cancel := context.WithTimeout(s.t.Context(), time.Second)
		defer cancel()
		_ = s.Replay(brief) // as an earlier release would, and of the first stream alone
		s.replay(0)
		if _, err := s.Cut(s.t.Context()); !errors.Is(err, spool.ErrNoCut) {
			s.t.Errorf("with half a transaction applied, the cut fails with %v", err)
		}
		s.replay(1)
		s.drain()
		s.want(1, s.a, s.b)
	})
}

func TestALongWaitForTheCutIsReadBackFromTheSource(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		s.replay(0)
		for n := range int64(40) {
			op := s.PutOp(s.a, n)
			op.Row = record.NewRow(record.IntValue(s.a), record.IntValue(n), record.TextValue(strings.Repeat(string(rune('A'+n)), 1<<20)))
			s.Do(op)
		}
		time.Sleep(time.Second)
		resume := s.Stall(s.source, "ReadSpool")
		s.replay(1)
		time.Sleep(2 * time.Second)
		if got := s.Value(s.source, s.a); got < 30 || got == 39 {
			s.t.Errorf("%d of 40 MB were kept in memory", got+1)
		}
		resume()
		time.Sleep(time.Second)
		s.want(39, s.a)
	})
}

func TestDrainPutsARefusedRowOnRecord(t *testing.T) {
	refuse := func(_ *record.Table, row record.Row) string {
		return map[int64]string{13: "unlucky"}[row.Values(nil, 2)[1].Int()]
	}
	tell(t, memside.Options{Reject: refuse}, func(s *story) {
		stop := s.replay(0, 1)
		resume := s.Stall(s.source, "Apply")
		s.pay(13, s.a, s.b)
		s.pay(14, s.b)
		stop()
		resume()
		if refused := s.drain().Refused; len(refused) != 1 || !slices.Equal(refused[0].Key, s.Key(s.a)) || len(s.Accused()) == 0 {
			s.t.Errorf("refused %v, and accused %v", refused, s.Accused())
		}
		s.want(14, s.b)
	})
}

func TestStoredChangesAreReadUnderTheTablesAsTheyAreNow(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		s.replay(0)
		s.pay(7, s.a)
		id, note := record.Column{Number: 1, Type: record.Int64}, record.Column{Number: 3, Type: record.Text}
		added := record.Column{Number: 4, Type: record.Int64, Fill: record.NewRow(record.IntValue(5))}
		s.Tables = []*record.Table{{Name: s.Table.Name, Columns: []record.Column{id, note, added}}}
		if got, want := s.stored()[0].Row, record.NewRow(record.IntValue(s.a), record.TextValue("note"), record.IntValue(5)); !slices.Equal(got, want) {
			s.t.Errorf("with a column dropped and one added, the row is %q, want %q", got, want)
		}
		for _, s.Tables = range [][]*record.Table{nil, {{Name: s.Table.Name, Columns: []record.Column{id, {Number: 2, Type: record.Text}}}}} {
			if got := s.stored()[0]; got.Kind != side.Unfit || got.Table.Name != s.Table.Name {
				s.t.Errorf("without its table or its type, the change is %+v", got)
			}
		}
	})
}

func TestAFeedThatOpensWhileItsRivalTrimsKeepsTheCut(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		stopRivals, trimmed := s.replay(0, 1), make(chan struct{})
		s.source.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			if call.Method == "Spool" {
				<-trimmed
			}
			return deliver(ctx)
		})
		s.distort = func(batch *side.LogBatch) { batch.Horizon = 0 } // so the next reading never counts
		s.replay(0)
		s.pay(1, s.a, s.b)
		s.pay(2, s.a, s.b)
		stopRivals()
		close(trimmed)
		s.pay(3, s.a, s.b)
		s.drain()
		s.want(2, s.a, s.b)
	})
}

// Rival feeds come and go over a network that loses, repeats and delays calls, and go on during the drain.
func TestWhateverFailsTheSourceIsLeftWithWholeTransactions(t *testing.T) {
	for seed := range uint64(40) {
		t.Run("", func(t *testing.T) {
			tell(t, memside.Options{}, func(s *story) {
				var mu sync.Mutex
				dice := rand.New(rand.NewPCG(seed, 0))
				roll := func(n int) int {
					mu.Lock()
					defer mu.Unlock()
					return dice.IntN(n)
				}
				network := func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
					if ctx.Done() == s.t.Context().Done() { // the test's own
						return deliver(ctx)
					}
					err := retry.Sleep(ctx, time.Duration(roll(20))*time.Millisecond)
					if err == nil {
						err = deliver(ctx)
					}
					if roll(25) == 0 {
						return errors.New("the answer to " + call.Method + " was lost")
					}
					return err
				}
				s.source.Intercept(network)
				s.target.Intercept(network)
				s.replay(0, 1, roll(2))
				want, paid := map[int64]int64{}, [][2]int64{}
				var stamps []side.Stamp
				for n := range int64(100 + roll(100)) {
					time.Sleep(time.Duration(1+roll(10)) * time.Millisecond)
					paid, stamps = append(paid, [2]int64{int64(roll(10)), int64(10 + roll(10))}), append(stamps, side.StampAt(time.Now()))
					s.Do(s.PutOp(paid[n][0], n), s.PutOp(paid[n][1], n))
				}
				cut := s.drain().Cut
				time.Sleep(time.Second)
				for n := 0; n < len(paid) && stamps[n] <= cut; n++ {
					want[paid[n][0]], want[paid[n][1]] = int64(n)+1, int64(n)+1
				}
				for id := range int64(20) {
					s.want(want[id]-1, id)
				}
			})
		})
	}
}

// Only the lane that has the key since its table was widened is behind.
func TestDrainGoesByTheLanesOfAWidenedTable(t *testing.T) {
	tell(t, memside.Options{}, func(s *story) {
		wide, id := side.Wide("").With(s.Table.Name), int64(0)
		lanes := func() (side.Lane, int) {
			placed := s.LaneOf(s.Table, s.Key(id))
			return placed, wide.Lane(s.Standby.Layout(), placed.Index, s.Table, s.Key(id))
		}
		for placed, now := lanes(); placed.Index == now; placed, now = lanes() {
			id++
		}
		placed, now := lanes()
		for lane, from := range s.StartCursors(0, 1, s.Start) {
			batch := side.Batch{Lane: lane, From: from, To: from}
			batch.To.Wide = wide
			s.Must(s.Standby.Apply(t.Context(), batch))
		}
		s.source.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			if b, ok := call.Request.(side.Batch); ok && len(b.With) == 0 && b.Lane == (side.Lane{Stream: placed.Stream, Index: now}) {
				return errors.New("the lane is stuck")
			}
			return deliver(ctx)
		})
		stop := s.replay(0, 1)
		s.pay(1, id)
		stop()
		s.want(memtest.NoRow, id)
		s.drain()
		s.want(1, id)
		cursors, err := s.Standby.Cursors(t.Context(), 0)
		if s.Must(err); cursors[placed].Wide != wide {
			t.Errorf("the drain has left the cursor %+v", cursors[placed])
		}
	})
}
