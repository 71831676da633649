package gateway

import (
	"context"
	"log/slog"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/side"
)

// scoutPeriod is how often a gateway that the leader does not answer looks at the source.
const scoutPeriod = 500 * time.Millisecond

// scoutSource follows a rollback that neither the control plane nor the target tells of, until ctx ends.
// A target that was left behind refuses nothing, and would go on serving a gateway that is cut off with it.
func (g *gateway) scoutSource(ctx context.Context) {
	for retry.Sleep(ctx, scoutPeriod) == nil {
		v := g.view.Load()
		source, target := v.sides[side.Source], v.sides[side.Target]
		if g.meter.answered.Swap(false) || !v.hasBothSides() || v.live.Load() != target || !source.isOpen() {
			continue
		}
		if fence, err := source.fence(); err == nil && fence.Step == side.Live && fence.Attempt >= v.attempts.known() {
			v.attempts.hearLive(fence.Attempt, side.Source)
			if v.live.CompareAndSwap(target, source) {
				slog.Info("the source shows that it is live", "attempt", fence.Attempt)
				g.releaseAll()
			}
		}
	}
}
