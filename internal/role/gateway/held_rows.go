package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// heldAfter is how many transactions must have waited in vain with a row. A side does not say for which of their rows.
const heldAfter = 3

// heldRows remembers the rows that somebody else holds. Each new write of a hot one
// would otherwise have to find that out, and keep a connection and its batch waiting.
type heldRows struct {
	execute executor

	// any spares a gateway the lock while no row is held.
	any   atomic.Bool
	mu    sync.Mutex
	waits map[side.RowID]int
	// met is when a held row was last asked for.
	met time.Time
}

// promptly is an executor that answers side.ErrHeld in place of waiting long.
func (h *heldRows) promptly(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	ctx = side.Promptly(ctx)
	if !h.any.Load() {
		return h.patiently(ctx, knownAttempt, txns)
	}
	outcomes := slices.Repeat([]side.Outcome{{Err: side.ErrHeld}}, len(txns))
	if free, places := h.free(txns); len(free) > 0 {
		for i, outcome := range h.patiently(ctx, knownAttempt, free) {
			outcomes[places[i]] = outcome
		}
	}
	return outcomes
}

// free returns the transactions that have no row which is known to be held, and their places.
func (h *heldRows) free(txns []side.Txn) (free []side.Txn, places []int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.met) > maxWait {
		clear(h.waits)
	}
	for i, txn := range txns {
		if slices.ContainsFunc(txn, func(op record.Op) bool { return h.waits[side.IDOf(op.Table, op.Key)] >= heldAfter }) {
			h.met = time.Now()
		} else {
			free, places = append(free, txn), append(places, i)
		}
	}
	return free, places
}

// patiently is an executor that learns from the side's answers.
func (h *heldRows) patiently(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	outcomes := h.execute(ctx, knownAttempt, txns)
	held := func(o side.Outcome) bool { return errors.Is(o.Err, side.ErrHeld) }
	if !h.any.Load() && !slices.ContainsFunc(outcomes, held) {
		return outcomes
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	for i, txn := range txns {
		for _, op := range txn {
			if id := side.IDOf(op.Table, op.Key); held(outcomes[i]) {
				h.waits[id], h.met = h.waits[id]+1, time.Now()
			} else if outcomes[i].Err == nil {
				delete(h.waits, id)
			}
		}
	}
	h.any.Store(len(h.waits) > 0)
	return outcomes
}
