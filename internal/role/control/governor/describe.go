package governor

import (
	"cmp"
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

// A budget of up to nearFloor times the least is said to be at it.
const nearFloor = 1.5

// HearProgress takes the parts of the copy and of the sweep that are done.
func (g *Governor) HearProgress(copied, swept float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.done.copied, g.done.swept = min(copied, 1), min(swept, 1)
}

// schedule has no work while only the repeated sweep runs, which has a pace of its own.
func (g *Governor) schedule(state *plan.State) throttle.Schedule {
	s := throttle.Schedule{Nodes: g.demand.Nodes}
	if len(state.Jobs) > 0 {
		copying, sweeping := plan.CopyCost(g.demand.Size)
		s.Whole, s.Left = copying+sweeping, copying*(1-g.done.copied)+sweeping*(1-g.done.swept)
		s.Within, s.Elapsed = state.FinishWithin, time.Since(state.Started)
	}
	return s
}

// Describe gives production and the budget, for the status. At its present pace the work has remainingSeconds left, or 0 if that is not known.
func (g *Governor) Describe(state *plan.State, remainingSeconds float64) (api.Production, api.Throttle) {
	g.mu.Lock()
	defer g.mu.Unlock()
	var before [2]float64
	if g.load.bypassed && state.Live != side.Target {
		before[throttle.Reads] = g.outset.ProbedP99Seconds
	} else if !g.load.bypassed && state.Stage == plan.Running {
		before = g.budget.before
	}
	loadOf := func(kind int) api.Load {
		now := g.budget.gauges[kind].Reading()
		return api.Load{PerSecond: now.PerSecond, P99Seconds: now.P99Seconds, BaselineP99Seconds: now.BaselineP99Seconds, BeforeP99Seconds: before[kind]}
	}
	production := api.Production{Reads: loadOf(throttle.Reads), Writes: loadOf(throttle.Writes), Probed: g.load.bypassed}
	if state.Stage != plan.Running {
		return production, api.Throttle{}
	}
	rate := g.rate(state)
	if len(state.Jobs) == 0 && g.demand.Busy && rate.BytesPerSecond > 0 {
		rate.BytesPerSecond = max(rate.BytesPerSecond, g.paceRepeat(rate).BytesPerSecond)
	}
	rate = rate.CappedAt(capOf(state))
	t := api.Throttle{
		BytesPerSecond: rate.BytesPerSecond, UsedBytesPerSecond: float64(g.used),
		Reason: cmp.Or(g.exemption(), string(g.budget.decision.Reason)), MaxSlowdownPercent: state.MaxSlowdownPercent,
		Braking: g.braking() && !rate.Capped, FastestBytesPerSecond: g.budget.fastest, ForetoldSeconds: g.outset.ForetoldSeconds,
		Aside: rate.Aside && !rate.Capped,
	}
	switch {
	case isHeld(state):
		t.Reason = "the operator's hold, until " + state.HeldUntil.Format(time.DateTime+" MST")
	case rate.Capped:
		t.Reason = "the operator's cap"
	case state.MaxSlowdownPercent == 0:
		t.Reason = "the throttle does not adapt"
	case !g.demand.Busy && g.exemption() == "":
		t.BytesPerSecond, t.Reason = 0, "no copy or sweep is running"
	case t.Braking && g.atFloor():
		t.Reason += ", at the lowest budget"
	}
	if len(state.Jobs) > 0 {
		g.describeEnd(state, remainingSeconds, production, &t)
	}
	return production, t
}

func (g *Governor) atFloor() bool {
	return g.budget.bytesPerSecond(g.demand.Nodes) <= max(g.floor, nearFloor*throttle.LeastShare*g.budget.perShare(g.demand.Nodes))
}

// describeEnd adds the latest end, and the setting that gives way.
func (g *Governor) describeEnd(state *plan.State, remainingSeconds float64, production api.Production, t *api.Throttle) {
	s, limit := g.schedule(state), float64(state.MaxBytesPerSecond)
	if state.MaxSlowdownPercent > 0 {
		t.LatestSeconds = max(s.Left/throttle.Rate{BytesPerSecond: s.Floor()}.AtMost(limit).BytesPerSecond, remainingSeconds)
	}
	if s.Within > 0 {
		t.FinishBy = state.Started.Add(s.Within)
	}
	grown := func(l api.Load) bool {
		return l.BeforeP99Seconds > 0 && l.P99Seconds > l.BeforeP99Seconds*(1+float64(state.MaxSlowdownPercent)/100)
	}
	relief := "more cores for the live side would spare production"
	if state.Live == side.Source && g.demand.Nodes == 0 {
		relief = "a standby of the source would take the reads"
	}
	switch left := (s.Within - s.Elapsed).Seconds(); {
	case s.Within > 0 && left <= 0:
		t.GivesWay, t.Advice = "finish_within", "its time has passed; set another with `tidemark throttle --finish-within`"
	case s.Within > 0 && isHeld(state):
		t.GivesWay, t.Advice = "finish_within", "the work stands still while it is held; `tidemark throttle --hold 0` lifts that"
	case s.Within > 0 && limit > 0 && s.Left/limit > left:
		t.GivesWay, t.Advice = "finish_within", fmt.Sprintf("it needs %s/s; raise the cap with `tidemark throttle --max-rate`", human.Size(s.Needed()))
	case s.Within > 0 && remainingSeconds > left && t.UsedBytesPerSecond < s.Left/left:
		t.GivesWay, t.Advice = "finish_within", "the work cannot go as fast as the throttle allows; add workers, or servers for them to read and write"
	case !t.Braking || !g.atFloor():
	case s.Needed() > s.Least():
		t.GivesWay, t.Advice = "max_slowdown", fmt.Sprintf("finish_within needs %s/s; allow more time, or %s", human.Size(s.Needed()), relief)
	case grown(production.Reads) || grown(production.Writes):
		t.GivesWay, t.Advice = "max_slowdown", "replay and the lowest budget go on, so that the work ends; "+relief
	}
}
