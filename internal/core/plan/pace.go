package plan

import (
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// DefaultSlowdownPercent is how much production's p99 may grow, unless the file says otherwise.
const DefaultSlowdownPercent = 10

// The pace of the search for damage that no log shows.
const (
	// A pass is paced to take ScrubPeriod. Damage can strike just after a pass
	// has fixed its view, so two of them and the search for the keys have to fit
	// in 10 minutes. Little data is read faster, up to once every ScrubInterval.
	ScrubPeriod              = 4 * time.Minute
	ScrubInterval            = 5 * time.Second
	LeastScrubBytesPerSecond = 8 << 20

	// These are the same for the sweep that stands in for a scrub.
	RepeatInterval            = 30 * time.Second
	leastRepeatBytesPerSecond = 4 << 20
)

// RepeatRate is the budget that a repeated sweep of so much data needs.
func RepeatRate(size side.Size) float64 {
	return max(float64(size.Bytes+size.Rows*KeyCostBytes)/ScrubPeriod.Seconds(), leastRepeatBytesPerSecond)
}
