package governor

import "context"

// PaceAwaited is PaceTask for work that a cutover or a command waits for, whether or not there is a job. It gets
// the brake's whole budget, a second's worth at a time, where the repeated sweep would get a trickle.
func (g *Governor) PaceAwaited(ctx context.Context, maxBytes int, step func(pieceBytes int) int64) error {
	state := g.term.Latest().State
	g.mu.Lock()
	rate := g.rate(state).CappedAt(float64(state.MaxBytesPerSecond))
	g.mu.Unlock()
	if rate.BytesPerSecond > 0 {
		maxBytes = int(min(float64(maxBytes), rate.BytesPerSecond))
	}
	return g.paceAt(ctx, rate, func() int64 { return step(maxBytes) })
}
