package replay

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has a lane's part in its conflicts with loads: see journal/loads-and-replay-in-each-others-way.md.

const (
	// conflictsBeforePriority is how often a batch loses to loads before it asks them to wait, which stops all of its shard's.
	// One that has lost dearLoss asks sooner: a batch over many tables meets every load.
	conflictsBeforePriority = 4
	dearLoss                = 300 * time.Millisecond
	// Up to then it waits loadPause longer after each loss, so that the load in its way has time to commit.
	loadPause = 25 * time.Millisecond
)

// losses counts one batch's conflicts over its rows.
type losses struct {
	began   time.Time
	count   int
	claimed bool
}

// afterLoss prepares the next try of a batch whose transaction has been aborted, if a load may be the cause. All that it does is a hint.
func (s *Receiver) afterLoss(ctx context.Context, v *store.View, batch side.Batch, lost *losses) {
	// The calls are worth about as long as the lane has already lost.
	brief, cancel := context.WithTimeout(ctx, max(time.Since(lost.began), 100*time.Millisecond))
	defer cancel()
	if lost.count == 0 && !s.takesLoads(brief, v, batch) {
		return
	}
	if lost.count++; !lost.claimed && (lost.count >= conflictsBeforePriority || time.Since(lost.began) > dearLoss) {
		lost.claimed = s.Guards.Lane(batch.Lane).ClaimPriority(brief) == nil
	}
	_ = retry.Sleep(ctx, loadPause*time.Duration(min(lost.count, conflictsBeforePriority)))
}

// takesLoads reports whether any table of a batch is known to.
func (s *Receiver) takesLoads(ctx context.Context, v *store.View, batch side.Batch) bool {
	var tables []*record.Table
	for _, change := range batch.Changes {
		if !slices.Contains(tables, change.Table) {
			tables = append(tables, change.Table)
		}
	}
	if s.Guards.Lane(batch.Lane).AtHome() { // Its view has only the gates that its writes depend on.
		var err error
		if v, err = s.ReadScope(ctx, store.Scope{Tables: tables}); err != nil {
			return false
		}
	}
	return slices.ContainsFunc(tables, func(t *record.Table) bool { return v.Gates[t.Name].Marking() })
}
