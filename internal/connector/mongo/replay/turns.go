package replay

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has a starved shard's loads and lanes take turns. Its lanes' transactions follow each other with no gap, so some of
// a load's keys are always held, and a load that halves until it misses them stores next to nothing: see journal/loads-get-a-turn.md.

const (
	// A load that has been losing for starvedAfter has its process's loads on that shard go by turns, for starvedTime.
	starvedAfter, starvedTime = 3 * time.Second, 30 * time.Second
	// It waits longestAsk for a turn, and then tries without. The lanes may have nothing to write, or no owner.
	longestAsk = 5 * time.Second
	// The lanes look for the loads' request every turnLookGap. They give up on a turn that their batches keep from starting for longestDrain.
	turnLookGap, longestDrain = time.Second, 6 * time.Second
	// A turn lasts as long as turnBatches of the lanes' batches, within these bounds.
	turnBatches, shortestTurn, longestTurn = 4, 500 * time.Millisecond, 4 * time.Second
	// The lanes then go on for laneTurns times as long as they stood.
	laneTurns = 2

	allBatches        = math.MaxInt32
	codeWriteConflict = 112
)

// turns is what a process knows of one shard's turns.
type turns struct {
	// batches has a unit for each batch under way, and lastBatch is how long the latest took.
	batches   *semaphore.Weighted
	lastBatch atomic.Int64
	// looking guards nextLook, and is held throughout a turn.
	looking  sync.Mutex
	nextLook time.Time
	// starved is when a load was last found to be.
	starved atomic.Pointer[time.Time]
}

func (s *Receiver) turnsOn(shard int) *turns {
	t, ok := s.turns.Load(shard)
	if !ok {
		t, _ = s.turns.LoadOrStore(shard, &turns{batches: semaphore.NewWeighted(allBatches)})
	}
	return t.(*turns)
}

// outsideTurns runs a batch between the turns of its shard's loads, and grants one if they have asked.
func (s *Receiver) outsideTurns(ctx context.Context, batch side.Batch, apply func() error) error {
	if !batch.Copying {
		return apply()
	}
	shard := s.Guards.Lane(batch.Lane).Shard()
	t := s.turnsOn(shard)
	if t.looking.TryLock() {
		if time.Now().After(t.nextLook) {
			stood := s.grantTurn(ctx, shard, t)
			t.nextLook = time.Now().Add(max(laneTurns*stood, turnLookGap))
		}
		t.looking.Unlock()
	}
	if err := t.batches.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.batches.Release(1)
	began := time.Now()
	err := apply()
	t.lastBatch.Store(int64(time.Since(began)))
	return err
}

// grantTurn returns how long it has kept the lanes back. If any of its calls fails, the loads only wait longer.
func (s *Receiver) grantTurn(ctx context.Context, shard int, t *turns) (stood time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, longestDrain+longestTurn+turnLookGap)
	defer cancel()
	if turn, _ := s.Guards.TurnOn(ctx, shard); turn == guard.NoTurn {
		return 0
	}
	began := time.Now()
	drain, cancel := context.WithTimeout(ctx, longestDrain)
	defer cancel()
	if t.batches.Acquire(drain, allBatches) != nil {
		return time.Since(began)
	}
	defer t.batches.Release(allBatches)
	if s.Guards.MoveTurn(ctx, shard, guard.TurnGranted) == nil {
		_ = retry.Sleep(ctx, min(max(turnBatches*time.Duration(t.lastBatch.Load()), shortestTurn), longestTurn))
		_ = s.Guards.MoveTurn(ctx, shard, guard.NoTurn)
	}
	return time.Since(began)
}

// byTurns reports whether a shard's loads go by turns, given how long one of them has been losing.
func (t *turns) byTurns(losing time.Duration) bool {
	if at := t.starved.Load(); at != nil && time.Since(*at) < starvedTime {
		return true
	} else if losing >= starvedAfter {
		t.starved.Store(new(time.Now()))
	}
	return losing >= starvedAfter
}

// awaitTurn asks a shard's lanes for a turn, and reports whether they have granted it in time.
func (s *Receiver) awaitTurn(ctx context.Context, shard int) (granted bool, _ error) {
	began := time.Now()
	err := retry.Fixed(store.LongestYieldStep/2).Until(ctx, func() (bool, error) {
		turn, err := s.Guards.TurnOn(ctx, shard)
		if granted = turn == guard.TurnGranted; err == nil && turn == guard.NoTurn {
			err = s.Guards.MoveTurn(ctx, shard, guard.TurnAsked)
		}
		return granted || err != nil || time.Since(began) > longestAsk, err
	})
	return granted, err
}
