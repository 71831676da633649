package precheck

import (
	"fmt"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

// estimateLatest gives the time to ready at the throttle's floor, and says which setting gives way where finish_within and another cannot both hold.
func (c *checker) estimateLatest() {
	copying, sweeping := plan.CopyCost(c.Size)
	s := throttle.Schedule{Whole: copying + sweeping, Left: copying + sweeping, Nodes: c.scrubNodes[side.Source], Within: c.plan.File.FinishWithin}
	if c.LatestSeconds = c.Seconds; c.braked() {
		c.LatestSeconds += s.Whole / s.Least()
	}
	if s.Within == 0 {
		return
	}
	within, warning := s.Within.Seconds(), side.Problem{Warning: true}
	c.LatestSeconds = max(c.Seconds, min(c.LatestSeconds, within))
	switch {
	case c.cappedSeconds(2*float64(c.Bytes)) > within:
		warning.Text = "finish_within gives way to max_rate, under which the work takes " + human.Estimate(c.Seconds)
		warning.Fix = "raise one of the two"
	case c.Seconds > within:
		warning.Text = "finish_within gives way, since the work takes " + human.Estimate(c.Seconds) + " at full speed"
		warning.Fix = "allow more time, or add workers and shards"
	case c.braked() && s.Needed() > s.Least() && (c.pace.lone || c.builtIn()):
		warning.Text = fmt.Sprintf("finish_within needs %s/s, and max_slowdown gives way if the source cannot spare that", human.Size(s.Needed()))
		if warning.Fix = "allow more time"; c.pace.lone {
			warning.Fix += ", or give the source a standby"
		}
	default:
		return
	}
	c.Problems = append(c.Problems, warning)
}
