package serve

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// MongoDB does not say which of a transaction's documents another one holds. So a group that keeps meeting such a conflict is run in halves.

const (
	codeWriteConflict = 112
	// A conflict lasts if it comes back so often, and for so long. Other gateways' groups end sooner.
	lastingConflicts = 20
	lastingTime      = 500 * time.Millisecond
	// halfConflicts is how many each half may meet.
	halfConflicts = 2
)

// patience says when the groups of one call stop waiting for a row.
type patience struct {
	// ended is when the first did.
	ended time.Time
}

// watch returns a filter for the errors of one group's tries, which turns a lasting conflict into side.ErrHeld.
func (p *patience) watch(ctx context.Context) func(error) error {
	began, conflicts := time.Now(), 0
	return func(err error) error {
		if !side.IsPrompt(ctx) || !store.HasCode(err, codeWriteConflict) {
			return err
		}
		if conflicts++; p.ended.IsZero() && conflicts >= lastingConflicts && time.Since(began) >= lastingTime {
			p.ended = time.Now()
		}
		if !p.ended.IsZero() && conflicts >= halfConflicts {
			return side.ErrHeld
		}
		return err
	}
}

// halves reports whether there is time left to look for the transactions that need not wait.
func (p *patience) halves() bool { return time.Since(p.ended) < 2*lastingTime }
