package throttle

import (
	"time"

	"github.com/tidemark/tidemark/internal/latency"
)

const (
	recentMemory = 2 * time.Second
	// baselineMemory counts only the time in which no work runs.
	baselineMemory = 6 * time.Second
	// Traffic under leastPerSecond says too little, and is not watched.
	leastPerSecond = 20
	// A gauge watches p99 if that leaves tailPerSecond requests beyond it. With
	// less traffic it watches a lower percentile, down to p90.
	p99Tail, p90Tail = 0.01, 0.1
	tailPerSecond    = 5
	// A verdict rests on about evidence requests beyond the percentile.
	evidence = 5
	// The baseline is stale once the traffic differs from its own by shiftFactor.
	// It then counts for only staleSeconds against new measurements.
	shiftFactor  = 1.5
	staleSeconds = 0.2
)

// gauge watches one kind of production request.
//
// A percentile of one tick is too noisy to steer by, and percentiles cannot be
// averaged. But p99 is within a limit exactly when at most 1% of the requests
// exceed that limit, and counts can be added up.
type gauge struct {
	recent, baseline tally
	// outdated marks a baseline from before replay began.
	outdated      bool
	slow, allowed float64
}

func (g *gauge) watched() bool { return g.recent.perSecond() >= leastPerSecond }

func (g *gauge) hasBaseline() bool { return g.baseline.perSecond() >= leastPerSecond/2 }

func (g *gauge) shifted() bool {
	now, then := g.recent.perSecond(), g.baseline.perSecond()
	return g.watched() && (now > then*shiftFactor || now < then/shiftFactor)
}

// learn takes requests that no work disturbed.
func (g *gauge) learn(counts latency.Counts, elapsed time.Duration) {
	if (g.outdated || g.shifted()) && g.baseline.seconds > staleSeconds {
		g.baseline.scale(staleSeconds / g.baseline.seconds)
	}
	g.baseline.add(counts, elapsed, baselineMemory)
	g.outdated, g.slow, g.allowed = false, 0, 0
}

// judge takes requests that ran beside the work. It returns how many were slow,
// as a multiple of how many may be if the percentile is to grow by at most growth.
func (g *gauge) judge(counts latency.Counts, growth float64) (pressure float64) {
	if !g.watched() || !g.hasBaseline() {
		return 0
	}
	tail := min(max(tailPerSecond/g.recent.perSecond(), p99Tail), p90Tail)
	allowed := tail * float64(latency.Total(counts))
	keep := max(1-allowed/evidence, 0)
	g.slow = keep*g.slow + slowerThan(counts, g.baseline.exceededBy(tail)*(1+growth))
	g.allowed = keep*g.allowed + allowed
	return g.slow / max(g.allowed, 1)
}

// Reading describes one kind of production request over the last few seconds.
type Reading struct {
	PerSecond          float64 `json:"per_second"`
	P99Seconds         float64 `json:"p99_seconds"`
	BaselineP99Seconds float64 `json:"baseline_p99_seconds"`
}

func (g *gauge) reading() Reading {
	return Reading{PerSecond: g.recent.perSecond(), P99Seconds: g.recent.exceededBy(p99Tail), BaselineP99Seconds: g.baseline.exceededBy(p99Tail)}
}
