package precheck

import (
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

const (
	// Where nothing was measured, each slot of a worker copies, or sweeps, this much. Into MongoDB it does no more.
	slotRowsPerSecond  = 25_000
	slotBytesPerSecond = 25 << 20
	// A node can scrub this much. A document takes about documentBytes more than its row.
	nodeScrubBytesPerSecond = 200 << 20
	documentBytes           = 48
	// A pass is under way within startDelay of being due.
	startDelay = 3 * time.Second

	// A copy or a sweep takes about so many times as long as its scans alone: between the built-in engines, and otherwise.
	builtInPerScan, databasePerScan = 4.5, 5
	// Between the built-in engines, a sweep of rows over wideRowBytes moves mostly hashes, and takes wideSweep of a copy's time.
	wideRowBytes, wideSweep = 2 << 10, 0.3
	// A storage node that is 85% busy gives idleNodeBytesPerSecond, and a sweep of its sums takes summedSweep of a copy's time.
	idleNodeBytesPerSecond, summedSweep = 56 << 20, 0.5
	// Setting up and proving each table takes about so long, however small it is, and a start startSeconds more.
	builtInTableSeconds, startSeconds = 0.001, 0.5
)

func (c *checker) builtIn() bool {
	return min(c.scrubNodes[side.Source], c.scrubNodes[side.Target]) > 0
}

// slotSeconds is how long one slot would take to sweep everything. The tables that were not sampled count as being like those that were.
func (c *checker) slotSeconds() float64 {
	usual := max(float64(c.Rows)/slotRowsPerSecond, float64(c.Bytes)/slotBytesPerSecond)
	if c.sample.estimated.Bytes == 0 {
		return usual
	}
	scans := c.sample.scanSeconds * float64(c.Bytes) / float64(c.sample.estimated.Bytes)
	if c.builtIn() {
		return scans * builtInPerScan
	}
	return max(scans*databasePerScan, usual)
}

func (c *checker) braked() bool {
	percent := c.plan.File.MaxSlowdownPercent
	return percent == nil || *percent != 0
}

// idleSeconds is how long the readers of a built-in source take to send every row in its idle time, or 0 if they need not keep to that.
func (c *checker) idleSeconds(busy bool) float64 {
	if !busy || !c.builtIn() || !c.braked() {
		return 0
	}
	return float64(c.Bytes) / float64(c.scrubNodes[side.Source]*idleNodeBytesPerSecond)
}

func (c *checker) forecastBuiltIn(cluster Cluster) {
	sweep := 1.0
	if c.Bytes > wideRowBytes*c.Rows {
		sweep = wideSweep
	}
	copySeconds, capped := c.slotSeconds()/float64(cluster.Slots), c.cappedSeconds(float64(c.Bytes))
	idle := c.idleSeconds(cluster.Busy)
	c.SweepSeconds = max(sweep*copySeconds, capped, min(sweep, summedSweep)*idle)
	c.Seconds = startSeconds + builtInTableSeconds*float64(len(c.plan.Tables)) + max(copySeconds, capped, idle) + c.SweepSeconds
}

// estimate is for a brake that stays off.
func (c *checker) estimate(cluster Cluster) {
	if c.builtIn() {
		c.forecastBuiltIn(cluster)
		c.ScrubSeconds, c.SlowestScrubSeconds = c.scrubSeconds()
	} else {
		c.forecast(cluster)
		c.ScrubSeconds, c.SlowestScrubSeconds = c.repeatSeconds()
	}
	c.estimateLatest()
	c.SlowestScrubSeconds += startDelay.Seconds()
	if c.ScrubSeconds > plan.PromisedPeriod.Seconds() {
		c.Problems = append(c.Problems, side.Problem{
			Text: fmt.Sprintf("damage that no log shows would be looked for only every %.0f minutes", c.ScrubSeconds/60),
			Fix:  "add workers or nodes, or raise max_rate", Warning: true,
		})
	}
}

// cappedSeconds is how long so many bytes take under the operator's cap.
func (c *checker) cappedSeconds(bytes float64) float64 {
	if limit := c.plan.File.MaxBytesPerSecond; limit > 0 {
		return bytes / float64(limit)
	}
	return 0
}

// repeatSeconds estimates the period of the repeated sweep: unhindered, and if
// the pace and the work of a lone slot add up.
func (c *checker) repeatSeconds() (unhindered, slowest float64) {
	bytes := float64(c.Bytes-c.sample.estimated.Bytes) + c.sample.bytes
	cost := plan.RepeatCost(c.Size, int64(bytes))
	unhindered = max(cost/plan.RepeatRate(cost), c.SweepSeconds, c.cappedSeconds(bytes), plan.RepeatInterval.Seconds())
	if slowest = unhindered + c.slotSeconds(); unhindered > plan.PromisedPeriod.Seconds() {
		slowest += cost / throttle.FloorBytesPerSecond // The brake may hold a sweep that cannot keep its period.
	}
	return unhindered, slowest
}

// scrubSeconds is the same for the scrubs of both sides, which only the operator's cap holds back.
func (c *checker) scrubSeconds() (unhindered, slowest float64) {
	source, target := float64(c.Bytes), float64(c.Bytes+c.Rows*documentBytes)
	copies := float64(c.replicas)
	pass := func(bytes float64, role side.Role) float64 {
		perNode := bytes * copies / float64(c.scrubNodes[role])
		return max(min(perNode/plan.LeastScrubBytesPerSecond, plan.ScrubPeriod.Seconds()), perNode/nodeScrubBytesPerSecond, plan.ScrubInterval.Seconds())
	}
	cost, passes := (source+target)*copies, []float64{pass(source, side.Source), pass(target, side.Target)}
	unhindered = max(slices.Min(passes), c.cappedSeconds(source*copies))
	return unhindered, slices.Max(passes) + c.cappedSeconds(cost)
}
