package integrity

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/governor"
)

// Guard watches both sides during one term.
type Guard struct {
	term     *duty.Term
	drift    *drift.Keeper
	governor *governor.Governor
	retained retention
	// whole is the latest reading after which every node of the live side said that it had lost no rows.
	whole atomic.Value
	// auditing keeps two callers from auditing for the same misses.
	auditing *semaphore.Weighted
	claims   claims
}

// New returns a term's guard.
func New(term *duty.Term, keeper *drift.Keeper, budget *governor.Governor) *Guard {
	return &Guard{term: term, drift: keeper, governor: budget, auditing: semaphore.NewWeighted(1), claims: claims{passing: chansync.NewLock()}}
}

// Start starts the guard's duties, but for Scrub, which lasts as long as one plan.
func (g *Guard) Start(ctx context.Context) {
	g.term.Loop(ctx, duty.Chore{What: "ask the live side for lost rows", Every: findingsInterval, Do: g.askAfterJobs})
	g.keepAuditing(ctx)
	g.keepCapping(ctx)
}
