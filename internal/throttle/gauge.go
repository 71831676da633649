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
	// A baseline is stale once the traffic differs from its own by shiftFactor.
	// The next lull then replaces it.
	shiftFactor = 1.5
)

// baseline is requests that ran while the work stood still.
type baseline struct {
	tally
	// outdated marks one from before replay began.
	outdated bool
}

func (b *baseline) known() bool { return b.perSecond() >= leastPerSecond/2 }

func (b *baseline) stale(perSecond float64) bool {
	// One tick's rate says little, since reports do not keep step with ticks.
	return b.outdated || b.seconds >= lullTime.Seconds()/2 && (perSecond > b.perSecond()*shiftFactor || perSecond < b.perSecond()/shiftFactor)
}

func (b *baseline) learn(counts latency.Counts, elapsed time.Duration, perSecond float64) {
	if b.stale(perSecond) {
		*b = baseline{}
	}
	b.add(counts, elapsed, baselineMemory)
}

// gauge watches one kind of production request.
//
// A percentile of one tick is too noisy to steer by, and percentiles cannot be
// averaged. But p99 is within a limit exactly when at most 1% of the requests
// exceed that limit, and counts can be added up.
//
// Hard work leaves queues and compactions behind that outlast a lull, and a
// baseline that rose with those would allow harder work still. So there are two,
// and the lower counts: one of every lull, and one of lulls in gentle work.
type gauge struct {
	recent        tally
	every, gentle baseline
	slow, allowed float64
}

func (g *gauge) watched() bool { return g.recent.perSecond() >= leastPerSecond }

func (g *gauge) stale() bool { return g.gentle.stale(g.recent.perSecond()) }

// fell reports whether the traffic is well under that of the baseline.
func (g *gauge) fell() bool {
	return g.every.known() && g.recent.perSecond() < g.every.perSecond()/shiftFactor
}

func (g *gauge) outdate() { g.every.outdated, g.gentle.outdated = true, true }

// learn takes requests of a lull.
func (g *gauge) learn(counts latency.Counts, elapsed time.Duration, gentle bool) {
	g.every.learn(counts, elapsed, g.recent.perSecond())
	if gentle {
		g.gentle.learn(counts, elapsed, g.recent.perSecond())
	}
	g.slow, g.allowed = 0, 0
}

func (g *gauge) baselineSeconds(tail float64) float64 {
	if !g.gentle.known() {
		return g.every.exceededBy(tail)
	}
	return min(g.every.exceededBy(tail), g.gentle.exceededBy(tail))
}

// judge takes requests that ran beside the work. It returns how many were slow,
// as a multiple of how many may be if the percentile is to grow by at most growth.
func (g *gauge) judge(counts latency.Counts, growth float64) (pressure float64) {
	if !g.watched() || !g.every.known() {
		return 0
	}
	tail := min(max(tailPerSecond/g.recent.perSecond(), p99Tail), p90Tail)
	allowed := tail * float64(latency.Total(counts))
	keep := max(1-allowed/evidence, 0)
	g.slow = keep*g.slow + slowerThan(counts, g.baselineSeconds(tail)*(1+growth))
	g.allowed = keep*g.allowed + allowed
	return g.slow / max(g.allowed, 1)
}

// Reading describes one kind of production request over the last few seconds.
type Reading struct {
	PerSecond          float64
	P99Seconds         float64
	BaselineP99Seconds float64
}

func (g *gauge) reading() Reading {
	return Reading{PerSecond: g.recent.perSecond(), P99Seconds: g.recent.exceededBy(p99Tail), BaselineP99Seconds: g.baselineSeconds(p99Tail)}
}
