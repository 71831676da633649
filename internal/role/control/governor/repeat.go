package governor

import (
	"cmp"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

// paceRepeat makes the brake's rate that of the repeated sweep. Its period is a
// promise, so the brake takes nothing of what that needs, up to a ceiling.
func (g *Governor) paceRepeat(rate throttle.Rate) throttle.Rate {
	cost := plan.RepeatCost(g.demand.Size, g.demand.SweptBytes)
	// The pace is a mean, so it has to be higher between the lulls.
	share := cmp.Or(g.decision.WorkShare, 1)
	rate = rate.AtMost(plan.RepeatRate(cost) / share)
	rate.BytesPerSecond = max(rate.BytesPerSecond, plan.AssuredRepeatRate(cost)/share)
	return rate
}

// ToScrubSooner says what would shorten the period of the search for silent damage.
func (g *Governor) ToScrubSooner(state *plan.State) string {
	capped := g.workerRate(state).Capped
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case capped:
		return "raise the cap with `tidemark throttle --max-rate`"
	case g.decision.Braking && g.demand.Nodes == 0:
		return plan.ToEaseTheBrake
	}
	return "add workers, or servers for them to read"
}
