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

	// inlineBytes is about the most of a row that lies in the pages which an audit reads.
	inlineBytes = 2 << 10

	// PromisedPeriod is how soon damage is to be found.
	PromisedPeriod = 10 * time.Minute
)

// CopyCost is what a copy takes of the budget, and what the sweep after it does.
func CopyCost(size side.Size) (copying, sweeping float64) {
	return float64(size.Bytes), float64(size.Bytes + size.Rows*KeyCostBytes)
}

// RepeatCost is what a pass of the repeated sweep takes of the budget, for its rows, its keys and its audit.
// Rows that are stored compressed come to more than their size: to rowBytes, if that is known.
func RepeatCost(size side.Size, rowBytes int64) float64 {
	return float64(max(size.Bytes, rowBytes) + size.Rows*KeyCostBytes + min(size.Bytes, size.Rows*inlineBytes))
}

// RepeatRate is the pace of a repeated sweep whose pass has this cost.
func RepeatRate(cost float64) float64 {
	return max(cost/ScrubPeriod.Seconds(), leastRepeatBytesPerSecond)
}
