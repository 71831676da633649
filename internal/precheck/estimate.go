package precheck

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/throttle"
)

const (
	// Where nothing was measured, each slot of a worker copies, or sweeps, this much.
	slotRowsPerSecond  = 25_000
	slotBytesPerSecond = 25 << 20
	// A node can scrub this much. A document takes about documentBytes more than its row.
	nodeScrubBytesPerSecond = 200 << 20
	documentBytes           = 48
	promisedPeriod          = 10 * time.Minute
	// A pass is under way within startDelay of being due.
	startDelay = 3 * time.Second

	// A sample reads sampleBytes of each of the sampledTables largest, within sampleTimeout.
	sampledTables = 4
	sampleBytes   = 512 << 10
	sampleTimeout = 2 * time.Second
	// A sweep also looks each row up, lists the other side's keys and looks those up.
	// That takes about sweepsPerScan times as long as the scan.
	sweepsPerScan = 20
)

// scanSample is what a sweep of some tables would read, going by a timed scan of each.
type scanSample struct {
	// estimated is what the source said of the tables, and bytes what their rows come to.
	estimated side.Size
	bytes     float64
	// scanSeconds is how long one reader would take over them.
	scanSeconds float64
}

// takeSample leaves out a table that it cannot read. The other checks say why.
func takeSample(ctx context.Context, source side.Side, tables []*record.Table, sizes []side.Size) (s scanSample) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	order := make([]int, len(tables))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(i, j int) int { return cmp.Compare(sizes[j].Bytes, sizes[i].Bytes) })
	for _, i := range order[:min(len(order), sampledTables)] {
		// The first scan pays for a connection and for the table's description.
		request := side.ScanRequest{Table: tables[i], MaxBytes: 1, Sample: true}
		if _, err := source.Scan(ctx, request); err != nil {
			continue
		}
		request.MaxBytes = sampleBytes
		began := time.Now()
		chunk, err := source.Scan(ctx, request)
		if err != nil || chunk.Last || len(chunk.Entries) == 0 {
			continue
		}
		scale := float64(sizes[i].Rows) / float64(len(chunk.Entries))
		s.scanSeconds += time.Since(began).Seconds() * scale
		for _, entry := range chunk.Entries {
			s.bytes += float64(len(entry.Row)) * scale
		}
		s.estimated.Rows, s.estimated.Bytes = s.estimated.Rows+sizes[i].Rows, s.estimated.Bytes+sizes[i].Bytes
	}
	return s
}

// slotSeconds is how long one slot would take to sweep everything.
func (c *checker) slotSeconds() float64 {
	rows, bytes := c.Rows-c.sample.estimated.Rows, c.Bytes-c.sample.estimated.Bytes
	return max(float64(rows)/slotRowsPerSecond, float64(bytes)/slotBytesPerSecond) + c.sample.scanSeconds*sweepsPerScan
}

func (c *checker) estimate(slots int) {
	c.SweepSeconds = max(c.slotSeconds()/float64(slots), c.cappedSeconds(float64(c.Bytes)))
	c.Seconds = 2 * c.SweepSeconds
	if c.ScrubSeconds, c.SlowestScrubSeconds = c.repeatSeconds(); min(c.scrubNodes[side.Source], c.scrubNodes[side.Target]) > 0 {
		c.ScrubSeconds, c.SlowestScrubSeconds = c.scrubSeconds()
	}
	c.SlowestScrubSeconds += startDelay.Seconds()
	if c.ScrubSeconds > promisedPeriod.Seconds() {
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
// the pace, the throttle's floor and the work of a lone slot all add up.
func (c *checker) repeatSeconds() (unhindered, slowest float64) {
	bytes := float64(c.Bytes-c.sample.estimated.Bytes) + c.sample.bytes
	cost := bytes + float64(c.Rows*plan.KeyCostBytes)
	unhindered = max(cost/plan.RepeatRate(c.Size), c.SweepSeconds, c.cappedSeconds(bytes), plan.RepeatInterval.Seconds())
	return unhindered, unhindered + cost/throttle.DatabaseFloorBytesPerSecond + c.slotSeconds()
}

// scrubSeconds is the same for the scrubs of both sides, which share one budget.
func (c *checker) scrubSeconds() (unhindered, slowest float64) {
	source, target := float64(c.Bytes), float64(c.Bytes+c.Rows*documentBytes)
	copies, nodes := float64(c.replicas), float64(min(c.scrubNodes[side.Source], c.scrubNodes[side.Target]))
	pass := func(bytes float64, role side.Role) float64 {
		perNode := bytes * copies / float64(c.scrubNodes[role])
		return max(min(perNode/plan.LeastScrubBytesPerSecond, plan.ScrubPeriod.Seconds()), perNode/nodeScrubBytesPerSecond, plan.ScrubInterval.Seconds())
	}
	cost, passes := (source+target)*copies, []float64{pass(source, side.Source), pass(target, side.Target)}
	unhindered = max(slices.Min(passes), c.cappedSeconds(source*copies))
	return unhindered, slices.Max(passes) + max(cost/(throttle.FloorBytesPerSecond*nodes), c.cappedSeconds(cost))
}
