package docstore

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

const (
	// markPause is how long a shard has had no transfer when it is asked for a mark. Until then the transfers bring them.
	markPause   = 250 * time.Millisecond
	markTimeout = 5 * time.Second
)

// settledMarks takes a mark of a shard once it has settled the transactions that a Side acknowledged.
//
// Their own marks are those of their intents. A shard that was put back to a backup with an
// intent would hold such a mark, find that the decider has forgotten the commit, and drop its part.
type settledMarks struct {
	// owed counts, for each shard, the transactions since its last such mark. A goroutine runs while it is above 0.
	owed []atomic.Int64
	open context.Context
	stop context.CancelFunc
}

func newSettledMarks(shards int) settledMarks {
	open, stop := context.WithCancel(context.Background())
	return settledMarks{owed: make([]atomic.Int64, shards), open: open, stop: stop}
}

// oweMarks notes a transaction that has committed across shards.
func (s *Side) oweMarks(pieces []*pb.Piece) {
	if s.witness == (side.NoWitness{}) {
		return
	}
	for _, piece := range pieces {
		if s.marks.owed[piece.Shard].Add(1) == 1 {
			go s.markWhenQuiet(int(piece.Shard))
		}
	}
}

func (s *Side) markWhenQuiet(shard int) {
	owed := &s.marks.owed[shard]
	for count := owed.Load(); retry.Sleep(s.marks.open, markPause) == nil; count = owed.Load() {
		if owed.Load() != count {
			continue
		}
		if err := s.markSettled(shard); (err == nil || errors.Is(err, side.ErrLostData)) && owed.CompareAndSwap(count, 0) {
			return
		}
	}
}

// markSettled waits until the intents that a shard now has are gone, and takes its mark.
func (s *Side) markSettled(shard int) error {
	ctx, cancel := context.WithTimeout(s.marks.open, markTimeout)
	defer cancel()
	for began := uint64(0); ; {
		status, err := ask(ctx, s, shard, pb.ShardClient.Status, &pb.StatusRequest{Settled: true})
		if err != nil {
			return err
		}
		if began = cmp.Or(began, status.Index); status.OldestIntent == 0 || status.OldestIntent > began {
			return s.witness.Guard(ctx, shard, func(seen side.Mark) (side.Mark, error) { return s.Show(ctx, shard, seen) })
		}
		if err := retry.Sleep(ctx, markPause); err != nil {
			return err
		}
	}
}
