package throttle

import (
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
)

const (
	// A tick with under leastRequests of a kind says too little of it.
	leastRequests = 4
	p99Tail       = 0.01
	// An application's request is taken to last probeShortfall longer than a probe, which does no work.
	probeShortfall = time.Millisecond
	// A count of p99 takes tailRequests, and at least tailTime.
	tailRequests, tailTime = 2_000, 5 * time.Second

	recentMemory, baselineMemory = 2 * time.Second, 6 * time.Second
)

// Gauge watches one kind of production request. The zero Gauge is ready.
type Gauge struct{ recent, baseline, tail tally }

// Reading describes one kind of production request over the last few seconds.
type Reading struct {
	PerSecond          float64
	P99Seconds         float64
	BaselineP99Seconds float64
}

// Reading describes what the gauge has heard.
func (g *Gauge) Reading() Reading {
	return Reading{PerSecond: g.recent.perSecond(), P99Seconds: g.recent.p99(), BaselineP99Seconds: g.baseline.p99()}
}

// Hear takes the requests that took elapsed to gather. It returns their Wait and their Tail for an Observation,
// given the p99 from before the migration, or 0.
func (g *Gauge) Hear(counts latency.Counts, elapsed time.Duration, probed bool, beforeP99 float64) (wait, tail float64) {
	shortfall := 0.0
	if probed {
		shortfall = probeShortfall.Seconds()
	}
	g.recent.add(counts, elapsed, recentMemory)
	if g.tail.add(counts, elapsed, math.MaxInt64); g.tail.total >= tailRequests && g.tail.seconds >= tailTime.Seconds() || beforeP99 == 0 {
		if beforeP99 > 0 {
			tail = (g.tail.p99() + shortfall) / (beforeP99 + shortfall)
		}
		g.tail = tally{}
	}
	if latency.Total(counts) >= leastRequests {
		wait = MeanSeconds(counts) + shortfall
	}
	return wait, tail
}

// HearUndisturbed takes again the requests of a tick whose Decision was Undisturbed.
func (g *Gauge) HearUndisturbed(counts latency.Counts) { g.baseline.add(counts, Tick, baselineMemory) }

// MeanSeconds counts no request as longer than their p99, so that one which waited for a lock does not pass for a queue. It is 0 if there are none.
func MeanSeconds(counts latency.Counts) (mean float64) {
	longest, total := latency.Exceeded(counts, p99Tail), float64(max(latency.Total(counts), 1))
	for bucket, n := range counts {
		mean += min(latency.Middle(bucket).Seconds(), longest) * float64(n) / total
	}
	return mean
}
