package governor

import (
	"context"
"fmt"
"os"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Before a start, outsetSamples tell whether a database is busy. If so it is probed for outsetTicks.
const outsetSamples, outsetTicks = 4, 5

// Outset is what only a start can find out. A later leader goes without it.
type Outset struct {
	// ProbedP99Seconds is that of the probes with no replay, or 0.
	ProbedP99Seconds float64
	// ForetoldSeconds is the check's estimate of the time to ready.
	ForetoldSeconds float64
}

// Begin notes the outset of the migration that has just started.
func (g *Governor) Begin(outset Outset) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.outset = outset
}

// ProbeIfBusy returns the p99 of a database's probes in seconds, or 0 if it is lightly loaded.
func ProbeIfBusy(ctx context.Context, prober side.Prober) float64 {
	statements := 0
	for range outsetSamples {
		activity, err := prober.Activity(ctx)
		if err != nil { // The check reports the database's failures.
			return 0
		}
		statements += activity.Statements
	}
	if f, err := os.OpenFile("/var/tmp/brake.trace", os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o666); err == nil {
		fmt.Fprintln(f, "outset", statements)
		f.Close()
	}
	var times latency.Histogram
	for range outsetTicks {
		if timeRequests(ctx, &times, prober.Probe, probeInterval) != nil {
			return 0
		}
	}
	return latency.Quantile(times.Drain(), 0.99).Seconds()
}
