package cli

import (
	"fmt"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
)

// timeLeftText says when the copy and the sweep will end, when at the latest, and which setting gives way.
func timeLeftText(status api.Status) []string {
	if status.Phase != api.Copying && status.Phase != api.Verifying {
		return nil
	}
	t, lines := status.Throttle, paceText(status)
	if t.LatestSeconds > 0 {
		lines = append(lines, human.Estimate(t.LatestSeconds)+" at the latest, however production fares")
	}
	if !t.FinishBy.IsZero() {
		lines = append(lines, "finish_within asks for the end by "+t.FinishBy.Local().Format(time.DateTime+" MST"))
	}
	if t.GivesWay != "" {
		lines = append(lines, t.GivesWay+" gives way: "+t.Advice)
	}
	return lines
}

// paceText gives the time left at this pace, and what the throttle costs.
func paceText(status api.Status) []string {
	// Work that has never been this much faster has not shown what it can do. Nor has work that began under the brake, as where probes watch it.
	const leastGain = 1.5
	t, pace := status.Throttle, human.Estimate(status.RemainingSeconds)+" at this pace"
	foretold := t.ForetoldSeconds * (1 - (status.Copy.Fraction+status.Sweep.Fraction)/2)
	switch {
	case status.RemainingSeconds == 0 && foretold > 0:
		return []string{human.Estimate(foretold) + " by the start's estimate, since the work has no pace to go by"}
	case status.RemainingSeconds == 0:
		return []string{"not known, since the work has no pace to go by"}
	case t.Aside && !t.Braking:
		return []string{pace, "a larger `tidemark throttle --max-slowdown` would gain nothing; `off` is faster, and takes production's cores"}
	case t.MaxSlowdownPercent > 0 && !t.Braking:
		return []string{pace, "a larger `tidemark throttle --max-slowdown` would gain nothing"}
	case !t.Braking:
		return []string{pace}
	case t.FastestBytesPerSecond > leastGain*t.UsedBytesPerSecond && !status.Production.Probed:
		return []string{pace, fmt.Sprintf("%s with a `tidemark throttle --max-slowdown` that allows the %s/s it has reached",
			human.Estimate(status.RemainingSeconds*t.UsedBytesPerSecond/t.FastestBytesPerSecond), human.Size(t.FastestBytesPerSecond))}
	case foretold > 0 && leastGain*foretold < status.RemainingSeconds:
		return []string{pace, human.Estimate(foretold) + " with `tidemark throttle --max-slowdown off`, by the start's estimate"}
	}
	return []string{pace, "a larger `tidemark throttle --max-slowdown` would shorten that, by how much is not known"}
}
