package serve

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/keylock"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// MongoDB does not say which of a transaction's documents another one holds. So a group that keeps meeting such a conflict is run in halves.
// One that meets only other groups' locks is waiting for its turn, and more groups would make every turn later.

const (
	codeWriteConflict = 112
	// A conflict lasts if it comes back so often, and for so long.
	lastingConflicts = 20
	lastingTime      = 500 * time.Millisecond
	// halfConflicts is how many each half may meet.
	halfConflicts = 2
	// lastingTurn is lastingTime for a call that waits for its turn. By then those of a gateway that has stalled are evicted.
	lastingTurn = store.AbandonedAfter + lastingTime
)

var errNoTurn = fmt.Errorf("%w, at another gateway", side.ErrBlocked)

// WaitForTurn implements side.TurnTaker. A transaction that writes locks all its keys, and a group that meets a lock is run again.
func (s *Server) WaitForTurn() time.Duration { return time.Duration(s.waitForTurn.Swap(0)) }

// patience says when the groups of one call stop waiting for a row.
type patience struct {
	// ended is when the first did.
	ended time.Time
}

// watchConflicts returns a filter for the errors of one group's tries, which turns a lasting conflict into a kind of side.ErrBlocked.
func (s *Server) watchConflicts(ctx context.Context, p *patience) func(error) error {
	began, conflicts, lasting, refusal := time.Now(), 0, lastingTurn, errNoTurn
	if side.MayDefer(ctx) { // It is not one of the calls that take turns.
		lasting = lastingTime
	}
	return func(err error) error {
		if !side.IsPrompt(ctx) || !store.HasCode(err, codeWriteConflict) {
			return err
		}
		if !errors.Is(err, keylock.ErrNotTaken) {
			lasting, refusal = lastingTime, side.ErrHeld
		} else if waited := int64(time.Since(began)); !side.MayDefer(ctx) && waited > s.waitForTurn.Load() {
			s.waitForTurn.Store(waited)
		}
		if conflicts++; p.ended.IsZero() && conflicts >= lastingConflicts && time.Since(began) >= lasting {
			p.ended = time.Now()
		}
		if !p.ended.IsZero() && conflicts >= halfConflicts {
			return refusal
		}
		return err
	}
}

// halves reports whether a group has failed for a lasting conflict, with time left to look for the transactions that need not wait.
func (p *patience) halves(err error) bool {
	return errors.Is(err, side.ErrBlocked) && time.Since(p.ended) < 2*lastingTime
}
