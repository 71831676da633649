package replay

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/side"
)

// hollowGather is how long a batch with no changes waits for others of its shard.
const hollowGather = 2 * time.Millisecond

// Hollows joins the batches that only move a cursor. Under light traffic nearly
// all are such, and each would cost a commit on a majority.
type Hollows struct {
	Mu        sync.Mutex
	gathering map[int]*HollowGroup
}

// HollowGroup is one transaction. Its moves are complete when it leaves hollows, and err once done is closed.
type HollowGroup struct {
	Moves []side.Move
	Done  chan struct{}
	Err   error
}

// Join adds a move to the group that is gathering for a shard. The first to join must send the group.
func (h *Hollows) Join(shard int, move side.Move) (g *HollowGroup, first bool) {
	h.Mu.Lock()
	defer h.Mu.Unlock()
	if first = h.gathering[shard] == nil; first {
		if h.gathering == nil {
			h.gathering = map[int]*HollowGroup{}
		}
		h.gathering[shard] = &HollowGroup{Done: make(chan struct{})}
	}
	g = h.gathering[shard]
	g.Moves = append(g.Moves, move)
	return g, first
}

// Close ends the gathering of a shard's group.
func (h *Hollows) Close(shard int) {
	h.Mu.Lock()
	defer h.Mu.Unlock()
	delete(h.gathering, shard)
}

// moveCursor is Apply for a batch of one lane with no changes.
func (s *Receiver) moveCursor(ctx context.Context, batch side.Batch) error {
	shard := placement.ShardOfLane(s.Config.Placement, batch.Lane.Index)
	g, first := s.Hollows.Join(shard, batch.Moves()[0])
	if first {
		_ = retry.Sleep(ctx, hollowGather) // apply reports the end of ctx
		s.Hollows.Close(shard)
		slices.SortFunc(g.Moves, func(a, b side.Move) int { return a.Lane.Index - b.Lane.Index })
		g.Err = s.ApplyUnder(ctx, side.Batch{Lane: g.Moves[0].Lane, From: g.Moves[0].From, To: g.Moves[0].To, With: g.Moves[1:]}, nil)
		close(g.Done)
	}
	select {
	case <-g.Done:
	case <-ctx.Done():
		return ctx.Err()
	}
	if len(g.Moves) > 1 && errors.Is(g.Err, side.ErrCursorMoved) { // nothing was written, and the cursor may be another's
		return s.ApplyUnder(ctx, batch, nil)
	}
	return g.Err
}
