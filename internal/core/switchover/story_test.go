package switchover_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/switchover"
)

// story runs with replay going from the source to a target of two shards.
func story(t *testing.T, tell func(*testing.T, *memtest.Pair)) {
	synctest.Test(t, func(t *testing.T) {
		p := memtest.NewPair(t, memside.Options{}, memside.Options{Shards: 2})
		p.StartReplay()
		go func() { _ = p.Replay(t.Context()) }()
		tell(t, p)
	})
}

func fence(t *testing.T, p *memtest.Pair, number uint64) (side.Positions, error) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, noted, err := switchover.Attempt{Direction: p.Direction, Number: number, Generation: 1, Passed: func(string) {}, Inspect: func(context.Context) error { return nil }}.Fence(ctx)
	return noted, err
}

func commit(t *testing.T, p *memtest.Pair, noted side.Positions) {
	state := &plan.State{Attempt: 1, Switch: &plan.Switch{Decision: plan.Commit}, Origin: plan.Origin{Generation: 2, Positions: noted}}
	p.Must(switchover.CarryOut(t.Context(), plan.Direction{Live: p.Standby, Standby: p.Live}, state, func() {}))
}

func abort(t *testing.T, p *memtest.Pair, number uint64) {
	p.Must(switchover.CarryOut(t.Context(), p.Direction, &plan.State{Attempt: number, Switch: &plan.Switch{Decision: plan.Abort}}, func() {}))
}

func wantFenced(t *testing.T, what string, err error) {
	t.Helper()
	if _, fenced := errors.AsType[*side.FencedError](err); !fenced {
		t.Errorf("%s is not refused by a fence: %v", what, err)
	}
}

func TestAnAttemptWaitsForTheLastWrite(t *testing.T) {
	story(t, func(t *testing.T, p *memtest.Pair) {
		time.AfterFunc(time.Second, p.Stall(p.Target, "Apply"))
		p.Put(1, 100)
		_, err := fence(t, p, 1)
		if got := p.Value(p.Target, 1); err != nil || got != 100 {
			t.Errorf("the attempt ended (%v) with %d on the target", err, got)
		}
	})
}

func TestBeforeTheDecisionNobodyReadsOrWrites(t *testing.T) {
	story(t, func(t *testing.T, p *memtest.Pair) {
		_, err := fence(t, p, 1)
		p.Must(err)
		wantFenced(t, "a read of the old side", p.Try(p.Live, p.GetOp(1)))
		wantFenced(t, "a read of the new side", p.Try(p.Standby, p.GetOp(1)))
		wantFenced(t, "a repair of the new side", repair(t, p))
	})
}

// repair sends a batch that starts from the stored cursor, as its lane's owner may at any time.
func repair(t *testing.T, p *memtest.Pair) error {
	cursors, err := p.Standby.Cursors(t.Context(), 0)
	p.Must(err)
	return p.Standby.Apply(t.Context(), side.Batch{From: cursors[side.Lane{}], To: cursors[side.Lane{}]})
}

func TestTheWayBackStartsAtTheSeal(t *testing.T) {
	story(t, func(t *testing.T, p *memtest.Pair) {
		noted, err := fence(t, p, 1)
		p.Must(err)
		commit(t, p, noted)
		p.Must(p.Try(p.Standby, p.PutOp(1, 200)))
		wantFenced(t, "a write to the old side", p.Try(p.Live, p.PutOp(1, 300)))
		wantFenced(t, "a repair of the new side", repair(t, p))

		// Replay moves on, and then a node that was paused carries the attempt out again.
		cursors, err := p.Live.Cursors(t.Context(), 0)
		lane := side.Lane{Stream: 1}
		if want := (side.Cursor{Generation: 2, Position: noted[1]}); err != nil || cursors[lane] != want {
			t.Fatalf("the cursor is %v (%v), not %v", cursors[lane], err, want)
		}
		moved := side.Cursor{Generation: 2, Position: side.EndOf(99), Batches: 1}
		p.Must(p.Live.Apply(t.Context(), side.Batch{Lane: lane, From: cursors[lane], To: moved}))
		commit(t, p, noted)
		if cursors, _ = p.Live.Cursors(t.Context(), 0); cursors[lane] != moved {
			t.Errorf("the cursor went back to %v", cursors[lane])
		}
	})
}

func TestAnAbortedAttemptCannotComeBack(t *testing.T) {
	story(t, func(t *testing.T, p *memtest.Pair) {
		resume := p.Stall(p.Target, "Apply")
		if _, err := fence(t, p, 1); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("an attempt that cannot drain ended with %v", err)
		}
		abort(t, p, 1)
		resume()
		_, err := fence(t, p, 1)
		wantFenced(t, "the same attempt", err)
		p.Put(1, 100)

		_, err = fence(t, p, 2)
		p.Must(err)
		abort(t, p, 1)
		wantFenced(t, "a write during the next attempt", p.Try(p.Live, p.PutOp(1, 200)))
	})
}

func TestAShardThatLosesItsLastBatchIsNotSealedForGood(t *testing.T) {
	story(t, func(t *testing.T, p *memtest.Pair) {
		disk, resume := p.Target.Snapshot(0), p.Stall(p.Target, "MoveFence")
		time.AfterFunc(time.Second/2, func() {
			p.Target.Restore(0, disk)
			resume()
		})
		if _, err := fence(t, p, 1); err == nil {
			t.Error("the attempt may commit")
		}
	})
}

func TestAShardThatLosesItsSealIsNotOpened(t *testing.T) {
	story(t, func(t *testing.T, p *memtest.Pair) {
		disks := []memside.Disk{p.Target.Snapshot(0), p.Target.Snapshot(1)}
		p.Put(1, 100)
		noted, err := fence(t, p, 1)
		p.Must(err)
		for shard, disk := range disks {
			p.Target.Restore(shard, disk)
		}
		commit(t, p, noted)
		wantFenced(t, "a read of a shard that lacks an acknowledged write", p.Try(p.Standby, p.GetOp(1)))
	})
}

func TestAShardThatLosesItsClosingIsFencedAndGetsNoCursors(t *testing.T) {
	story(t, func(t *testing.T, p *memtest.Pair) {
		disk := p.Source.Snapshot(0)
		p.Put(1, 100)
		noted, err := fence(t, p, 1)
		p.Must(err)
		p.Source.Restore(0, disk)
		commit(t, p, noted)
		wantFenced(t, "a read of the old side", p.Try(p.Live, p.GetOp(1)))
		if cursors, err := p.Live.Cursors(t.Context(), 0); err != nil || len(cursors) > 0 {
			t.Errorf("the cursors are %v (%v), which hides the loss", cursors, err)
		}
	})
}

// yielder notes the fence under which it is asked to yield.
type yielder struct {
	side.Yielder
	store side.Side
	under side.Fence
}

func (y *yielder) Yield(ctx context.Context, _ uint64, _ []string) (err error) {
	y.under, err = y.store.Fence(ctx, 0)
	return err
}

func TestASideYieldsWhileClosedThoughAnotherAttemptHasClosedIt(t *testing.T) {
	story(t, func(t *testing.T, p *memtest.Pair) {
		_, err := fence(t, p, 1)
		p.Must(err)
		live, y := side.Side{Store: p.Live.Store, As: new(*p.Live.As)}, &yielder{store: p.Live}
		live.As.Yielder = y
		p.Must(switchover.OpenLive(t.Context(), live, &plan.State{Attempt: 2, Switch: &plan.Switch{Decision: plan.Abort, Yielded: []string{"left"}}}))
		if want := (side.Fence{Attempt: 2, Step: side.Closed}); y.under != want {
			t.Errorf("it yields under %v, and so does nothing; want %v", y.under, want)
		}
		p.Must(p.Try(p.Live, p.PutOp(1, 1)))
	})
}
