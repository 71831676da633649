package governor

import (
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

// workerBytesPerSecond is the most that a worker is expected to sweep.
const workerBytesPerSecond = 256 << 20

// paceRepeat makes the brake's rate that of the repeated sweep. Its period is a promise, so the brake takes
// nothing of what that needs. If the workers could not keep it anyway, production is not made to pay for the try.
func (g *Governor) paceRepeat(rate throttle.Rate) throttle.Rate {
	cost := plan.RepeatCost(g.demand.Size, g.demand.SweptBytes)
	rate = rate.AtMost(plan.RepeatRate(cost))
	if needed := cost / plan.ScrubPeriod.Seconds(); needed <= workerBytesPerSecond*float64(g.demand.Present) {
		rate.BytesPerSecond = max(rate.BytesPerSecond, needed)
	}
	return rate
}

// ToScrubSooner says what would shorten the period of the search for silent damage.
func (g *Governor) ToScrubSooner(state *plan.State) string {
	if isHeld(state) {
		return "lift the hold with `tidemark throttle --hold 0`"
	}
	if g.workerRate(state).Capped {
		return "raise the cap with `tidemark throttle --max-rate`"
	}
	return "add workers, or servers for them to read"
}
