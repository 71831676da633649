package governor

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

// PaceAwaited is PaceTask for work that a cutover or a command waits for, whether or not there is a job. It gets
// the brake's whole budget, a second's worth at a time, where the repeated sweep would get a trickle.
func (g *Governor) PaceAwaited(ctx context.Context, maxBytes int, step func(pieceBytes int) int64) error {
	state := g.term.Latest().State
	if rate := g.wholeRate(state); rate.BytesPerSecond > 0 {
		maxBytes = int(min(float64(maxBytes), rate.BytesPerSecond))
	}
	return g.paceAt(ctx, state, g.wholeRate, func() int64 { return step(maxBytes) })
}

func (g *Governor) wholeRate(state *plan.State) throttle.Rate {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.rate(state).CappedAt(capOf(state))
}
