package docstore

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The classes of transactions that span shards. After them each shard has two:
// one that never waits for a lock, and one for keys that are hot or have lately been locked.
const (
	// cold transactions have no hot key, and oneHot ones have theirs on one shard, which decides.
	cold = iota
	oneHot
	// These go to the sequencer, with a hot key and with none.
	sequenced
	sequencedCold
	// ailing transactions touch a shard whose last call failed.
	ailing
	spanningClasses
)

// blockedPause is how long Execute waits before it tries a blocked transaction again.
const blockedPause = 2 * time.Millisecond

// On a store of fewShards or fewer, the sequencer takes every small transaction that spans shards. On a larger one it takes
// only those with hot keys on several shards, since each of its groups calls every shard that it touches, and is as
// slow as the slowest. See journal/transfers-in-one-round.md.
const (
	fewShards  = 15
	smallOps   = 64
	smallBytes = 64 << 10
)

// contention is what a Side has seen of hot keys and failing shards.
type contention struct {
	// busy has the keys of transactions that span shards, and locked those of transactions that were blocked.
	busy, locked heat
	ailing       []atomic.Bool
	// shunned has, for each shard, the time until which its sequencer is left alone.
	shunned []atomic.Pointer[time.Time]
}

func (c *contention) isHot(hash uint64) bool { return c.busy.isBusy(hash) || c.locked.marked(hash) }

func hashOf(op *record.Op) uint64 { return xxh3.HashSeed(op.Key, xxh3.HashString(op.Table.Name)) }

// Classes implements side.Classed.
func (s *Side) Classes() int { return spanningClasses + 2*len(s.groups) }

// Waits implements side.Classed.
func (s *Side) Waits(class int) bool {
	return class == sequenced || class == sequencedCold || class >= spanningClasses && (class-spanningClasses)%2 == 1
}

// ClassOf implements side.Classed.
func (s *Side) ClassOf(txn side.Txn) int {
	first, spans := s.shardOf(txn[0].Table, txn[0].Key), false
	for _, op := range txn[1:] {
		spans = spans || s.shardOf(op.Table, op.Key) != first
	}
	if spans {
		return s.classOfSpanning(txn)
	}
	for i := range txn {
		if s.seen.isHot(hashOf(&txn[i])) {
			return spanningClasses + 2*first + 1
		}
	}
	return spanningClasses + 2*first
}

func (s *Side) classOfSpanning(txn side.Txn) int {
	class, hotShard, bytes := cold, -1, 0
	for i, op := range txn {
		shard, hash := s.shardOf(op.Table, op.Key), hashOf(&txn[i])
		bytes += len(op.Row)
		switch hot := s.seen.busy.use(hash) || s.seen.locked.marked(hash); {
		case s.seen.ailing[shard].Load():
			return ailing
		case hot && hotShard < 0:
			class, hotShard = oneHot, shard
		case hot && shard != hotShard:
			class = sequenced
		}
	}
	if s.sequencesAll && len(txn) <= smallOps && bytes <= smallBytes {
		if class == cold {
			return sequencedCold
		}
		return sequenced
	}
	return class
}

// deciderOf returns the last of a transaction's shards that has a hot key, or else the
// last of all, so that two transactions on the same keys do not wait for each other.
func (s *Side) deciderOf(txn side.Txn) (decider int) {
	hottest := -1
	for i, op := range txn {
		shard, hash := s.shardOf(op.Table, op.Key), hashOf(&txn[i])
		if decider = max(decider, shard); s.seen.isHot(hash) {
			hottest = max(hottest, shard)
		}
	}
	if hottest >= 0 {
		return hottest
	}
	return decider
}

func (s *Side) executeClass(ctx context.Context, class int, knownAttempt uint64, txns []side.Txn) (outcomes []side.Outcome) {
	switch {
	case class >= spanningClasses:
		outcomes = s.executeWithin(ctx, (class-spanningClasses)/2, s.Waits(class), knownAttempt, txns)
	case class == sequenced, class == sequencedCold:
		outcomes = s.executeAcross(ctx, knownAttempt, txns, func(ctx context.Context, b *spanningBatch) { s.sequence(ctx, b, class == sequencedCold) })
	default:
		outcomes = s.executeAcross(ctx, knownAttempt, txns, func(ctx context.Context, b *spanningBatch) { s.coordinate(ctx, b, class == ailing) })
	}
	for i, txn := range txns {
		for j := 0; j < len(txn) && outcomes[i].Err != nil && errors.Is(outcomes[i].Err, side.ErrBlocked); j++ {
			s.seen.locked.mark(hashOf(&txn[j]))
		}
	}
	return outcomes
}

// Execute runs each class of the transactions at once, and tries again those that are blocked.
func (s *Side) Execute(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	outcomes := make([]side.Outcome, len(txns))
	var left []int
	for i, txn := range txns {
		if len(txn) > 0 {
			left = append(left, i)
		}
	}
	for room := side.RoomFor(ctx).Left(); len(left) > 0; {
		var classes []int
		places := map[int][]int{}
		for _, i := range left {
			class := s.ClassOf(txns[i])
			if places[class] = append(places[class], i); len(places[class]) == 1 {
				classes = append(classes, class)
			}
		}
		fanout.All(len(classes), fanout.NoLimit, func(n int) error {
			var batch []side.Txn
			for _, i := range places[classes[n]] {
				batch = append(batch, txns[i])
			}
			for j, outcome := range s.ExecuteClass(side.WithRoom(ctx, room*len(batch)/len(txns)), classes[n], knownAttempt, batch) {
				outcomes[places[classes[n]][j]] = outcome
			}
			return nil
		})
		left = slices.DeleteFunc(left, func(i int) bool { return !errors.Is(outcomes[i].Err, side.ErrBlocked) })
		if len(left) > 0 && retry.Sleep(ctx, blockedPause) != nil {
			break
		}
	}
	return outcomes
}
