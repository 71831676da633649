package replay_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// uniqueStory has a target of four lanes that refuses two rows with one value.
func uniqueStory(t *testing.T, tell func(*testing.T, *memtest.Pair)) {
	story(t, memside.Options{}, memside.Options{Lanes: 4, UniqueIndexes: true}, func(t *testing.T, p *memtest.Pair) {
		p.Table.Indexes = []record.Index{{Name: "value", Columns: []int{1}, Unique: true}}
		p.MoveGates(side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean)
		tell(t, p)
	})
}

// apart returns two ids whose keys are in different lanes.
func apart(p *memtest.Pair) (a, b int64) {
	for b = 2; p.LaneOf(p.Table, p.Key(b)) == p.LaneOf(p.Table, p.Key(1)); {
		b++
	}
	return 1, b
}

func wantSameRows(t *testing.T, p *memtest.Pair) {
	t.Helper()
	time.Sleep(20 * aWhile)
	if got, want := p.Target.Entries(p.Table), p.Source.Entries(p.Table); !reflect.DeepEqual(got, want) {
		t.Errorf("the target has %v, and the source %v", got, want)
	}
}

func TestRowsInTwoLanesSwapAUniqueValue(t *testing.T) {
	uniqueStory(t, func(t *testing.T, p *memtest.Pair) {
		a, b := apart(p)
		own(t, p)
		p.Do(p.PutOp(a, 10), p.PutOp(b, 20))
		time.Sleep(aWhile)
		p.Do(p.PutOp(a, 20), p.PutOp(b, 10))
		wantSameRows(t, p)
		if accused := p.Accused(); len(accused) > 0 {
			t.Errorf("%v were set aside", accused)
		}
	})
}

func TestATrueDuplicateIsSetAsideAndTheRestGoesOn(t *testing.T) {
	uniqueStory(t, func(t *testing.T, p *memtest.Pair) {
		a, b := apart(p)
		own(t, p)
		p.Put(a, 10)
		time.Sleep(aWhile)
		p.Do(p.PutOp(b, 10), p.PutOp(100, 30))
		wantHistory(t, p, 100, 30)
		wantHistory(t, p, b)
		if accused := p.Accused(); len(accused) != 1 {
			t.Errorf("%v were set aside, and not the one duplicate", accused)
		}
	})
}

// Lanes run at random speeds, and their owner is replaced while they are at different positions.
func TestValuesChangeHandsUnderLateCallsAndNewOwners(t *testing.T) {
	const rows = 12
	for seed := range uint64(20) {
		uniqueStory(t, func(t *testing.T, p *memtest.Pair) {
			var joint atomic.Int64
			p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
				if batch, ok := call.Request.(side.Batch); ok {
					time.Sleep(time.Duration((batch.To.Batches*7+seed)*uint64(batch.Lane.Index+1)%40) * time.Millisecond)
					joint.Add(int64(len(batch.With)))
				}
				return deliver(ctx)
			})
			random, values := rand.New(rand.NewPCG(seed, 1)), make([]int64, rows)
			for id := range int64(rows) {
				values[id] = id
				p.Put(id, id)
			}
			for round := range 5 {
				ctx, stop := context.WithCancel(t.Context())
				go func() { _ = p.Replay(ctx) }()
				for range 40 {
					a, b := random.Int64N(rows), random.Int64N(rows)
					values[a], values[b] = values[b], values[a]
					p.Do(p.PutOp(a, values[a]), p.PutOp(b, values[b]))
					time.Sleep(time.Duration(random.IntN(15)) * time.Millisecond)
				}
				if round == 4 {
					wantSameRows(t, p)
				}
				stop()
				time.Sleep(aWhile)
			}
			if accused := p.Accused(); len(accused) > 0 || joint.Load() == 0 {
				t.Errorf("seed %d: %v were set aside, and lanes were joined %d times", seed, accused, joint.Load())
			}
		})
	}
}

// repairer is a follower that rewrites some rows whenever it is woken.
type repairer struct {
	replay.Follower
	wake   chansync.Signal
	repair atomic.Pointer[[]side.Change]
}

func (r *repairer) Wake() <-chan struct{} { return r.wake }

func (r *repairer) Turn(ctx context.Context, rewrite replay.Rewrite) (err error) {
	if changes := r.repair.Swap(nil); changes != nil {
		_, err = rewrite(ctx, *changes)
	}
	return err
}

// startRepairers runs a feed, and returns how to have the lanes give rows some values, by id.
func startRepairers(t *testing.T, p *memtest.Pair) (repair func(map[int64]int64)) {
	config, repairers := p.FeedConfig(), map[int]*repairer{}
	for lane, follower := range config.Followers {
		repairers[lane] = &repairer{Follower: follower, wake: chansync.NewSignal()}
		config.Followers[lane] = repairers[lane]
	}
	go func() { _ = p.Run(t.Context(), replay.NewFeed(config)) }()
	return func(values map[int64]int64) {
		byLane := map[int][]side.Change{}
		for id, value := range values {
			lane := p.LaneOf(p.Table, p.Key(id)).Index
			byLane[lane] = append(byLane[lane], side.Change{Kind: side.Put, Table: p.Table, Key: p.Key(id), Row: p.Row(id, value)})
		}
		for lane, changes := range byLane {
			repairers[lane].repair.Store(&changes)
			repairers[lane].wake.Raise()
		}
		time.Sleep(aWhile)
	}
}

func TestTwoRepairsThatNeedEachOtherAreMadeTogether(t *testing.T) {
	uniqueStory(t, func(t *testing.T, p *memtest.Pair) {
		a, b := apart(p)
		repair := startRepairers(t, p)
		p.Do(p.PutOp(a, 10), p.PutOp(b, 20))
		time.Sleep(aWhile)
		p.Target.Write(p.Table, p.Key(a), p.Row(a, 20))
		p.Target.Write(p.Table, p.Key(b), p.Row(b, 10))
		for id, value := range map[int64]int64{a: 10, b: 20} {
			repair(map[int64]int64{id: value})
		}
		wantSameRows(t, p)
	})
}

func TestRepairsThatNeedEachOtherAreMadeBesideOneThatCannotBe(t *testing.T) {
	uniqueStory(t, func(t *testing.T, p *memtest.Pair) {
		a, b := apart(p)
		repair := startRepairers(t, p)
		p.Do(p.PutOp(a, 10), p.PutOp(b, 20), p.PutOp(100, 30))
		time.Sleep(aWhile)
		p.Target.Write(p.Table, p.Key(a), p.Row(a, 20))
		p.Target.Write(p.Table, p.Key(b), p.Row(b, 10))
		repair(map[int64]int64{101: 30})
		repair(map[int64]int64{a: 10})
		repair(map[int64]int64{b: 20})
		repair(map[int64]int64{101: 30}) // The proof asks again.
		wantSameRows(t, p)
	})
}

// repairRing fails unless rows are repaired which each need the value that the next one holds. The target
// refuses any part of the ring by its size, since its own search for collisions is too slow for so many rows.
func repairRing(t *testing.T, rows int) (verdict error) {
	story(t, memside.Options{}, memside.Options{Lanes: 4}, func(t *testing.T, p *memtest.Pair) {
		p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			batch, _ := call.Request.(side.Batch)
			if len(batch.Changes) == 0 || len(batch.Changes) == rows {
				return deliver(ctx)
			}
			rejected := new(side.RejectedError)
			for _, c := range batch.Changes {
				rejected.Rows = append(rejected.Rows, side.Rejection{Table: c.Table, Key: c.Key, Reason: "it collides", Collides: true})
			}
			return rejected
		})
		repair, values := startRepairers(t, p), map[int64]int64{}
		for id := range int64(rows) {
			values[id] = (id + 1) % int64(rows)
		}
		time.Sleep(aWhile)
		repair(values)
		repair(values)
		if len(p.Target.Entries(p.Table)) != rows {
			verdict = errors.New("the ring is not repaired")
		}
	})
	return verdict
}

func TestRingOfRepairsIsMadeTogether(t *testing.T) {
	if err := repairRing(t, 2000); err != nil {
		t.Error(err)
	}
}

func TestRingOfMoreRepairsThanTheLanesKeepIsMadeTogether(t *testing.T) {
	knownbug.Expect(t, "unique values that have gone round very many rows cannot be repaired", "not repaired", repairRing(t, 8400))
}

// swapAmongMany has two rows swap a value in one transaction with many others, while the standby takes only so many
// writes at once. It returns how many rows went on record.
func swapAmongMany(t *testing.T, most int) (accused int) {
	uniqueStory(t, func(t *testing.T, p *memtest.Pair) {
		a, b := apart(p)
		var met atomic.Bool
		p.Target.Intercept(func(ctx context.Context, call memside.Call, deliver func(context.Context) error) error {
			batch, _ := call.Request.(side.Batch)
			if len(batch.Changes) > most && met.Load() {
				return side.ErrTooLarge
			}
			err := deliver(ctx)
			if _, rejected := errors.AsType[*side.RejectedError](err); rejected {
				met.Store(true)
			}
			return err
		})
		ended := own(t, p)
		p.Do(p.PutOp(a, 10), p.PutOp(b, 20))
		time.Sleep(aWhile)
		ops := []record.Op{p.PutOp(a, 20), p.PutOp(b, 10)}
		for id := int64(100); id < 300; id++ {
			ops = append(ops, p.PutOp(id, id))
		}
		p.Do(ops...)
		p.Put(300, 300)
		time.Sleep(aWhile)
		if len(ended) > 0 {
			t.Fatalf("with %d writes in a commit, the feed ended: %v", most, <-ended)
		}
		for id := int64(100); id <= 300; id++ {
			wantHistory(t, p, id, id)
		}
		accused = len(p.Accused())
	})
	return accused
}

func TestAMeetingThatIsTooLargeForOneCommitGoesOnInPieces(t *testing.T) {
	// Each lane has about 50 writes. Those fit one commit of their own only in the first case, and then not the joint one.
	for _, most := range []int{70, 10} {
		if accused := swapAmongMany(t, most); accused != 2 {
			t.Errorf("%d rows are to be repaired, and not the two that swapped", accused)
		}
	}
}

func TestAMeetingThatIsTooLargeForOneCommitAccusesNoSoundRow(t *testing.T) {
	var verdict error
	if swapAmongMany(t, 10) > 0 {
		verdict = errors.New("sound rows are on record")
	}
	knownbug.Expect(t, "a meeting that must go in pieces gives up the rows that collide on the way", "on record", verdict)
}
