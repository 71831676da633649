package throttle

import (
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/latency"
)

const (
	recentMemory = 2 * time.Second
	// Traffic under leastPerSecond says too little, and is not watched.
	leastPerSecond = 20
	// A gauge watches p99 if that leaves tailPerSecond requests beyond it. With
	// less traffic it watches a lower percentile, down to p90.
	p99Tail, p90Tail = 0.01, 0.1
	tailPerSecond    = 5
	// What is known holds until the traffic has changed by shiftFactor.
	shiftFactor = 1.5

	// The tail's harm counts as tailDiscount standard errors less, or its noise would set the budget.
	tailDiscount = 0.7
	// In a longer queue, the p99 of a whole run grows about bodyFactor times as much as a tick's p90.
	bodyFactor = 1.3

	// These count only the time in lulls.
	levelMemory, restedMemory = 2 * time.Second, 3 * time.Second
	// Harm lasts if the lulls have slowed by lastingNoise times the noise of one.
	lastingNoise = 0.8
	// Once that adds up to mostDoubt, and doubtNoise times the noise, the work rests.
	mostDoubt, doubtNoise = 0.4, 8
	// After a fresh start, lulls count as rested until they weigh firstLulls, whatever the work.
	firstLulls = 5
)

// gauge watches one kind of production request, and finds how much the work harms it.
//
// It watches two percentiles. The body, p90, shows a longer queue within a few ticks.
// The tail, p99, is several times as noisy, but alone shows a delay of a few requests.
//
// Harm that outlasts a lull, such as a cache's lost content, raises lulls and work alike.
// It shows as lulls that are slower than those when there was almost no work.
type gauge struct {
	recent, baseline tally
	evidence
}

// evidence is what is known at one rate of traffic.
type evidence struct {
	perSecond  float64
	body, tail contrast
	// level is the tail's in the lulls, beside work at a mean rate of load. rested is that beside almost none.
	level, load, rested mean
	// doubt adds up the lasting harm of recent lulls.
	doubt float64
}

// sample is one tick.
type sample struct {
	counts latency.Counts
	// rate is the work's in this tick, and load its mean over ticks and lulls.
	rate, load float64
	// lull says that no work ran, and gentle that there has been almost none for a while.
	lull, gentle bool
}

func (g *gauge) watched() bool { return g.recent.perSecond() >= leastPerSecond }

// ignorant reports that there is traffic, and hardly a lull to compare it with.
func (g *gauge) ignorant() bool { return g.watched() && g.tail.near.ticks < 2 }

// count takes a tick's traffic. If that has shifted, it forgets its evidence and
// returns by what factor. Otherwise it returns 1.
func (g *gauge) count(counts latency.Counts, elapsed time.Duration) (shift float64) {
	g.recent.add(counts, elapsed, recentMemory)
	now := max(g.recent.perSecond(), leastPerSecond)
	if shift = now / max(g.perSecond, leastPerSecond); g.perSecond > 0 && shift < shiftFactor && shift > 1/shiftFactor {
		return 1
	}
	g.evidence = evidence{perSecond: now, body: contrast{variance: g.body.variance}, tail: contrast{variance: g.tail.variance}}
	return shift
}

func (g *gauge) learn(s sample) {
	if !g.watched() || len(s.counts) == 0 {
		return
	}
	g.body.learn(s, p90Tail)
	if level := g.tail.learn(s, min(max(tailPerSecond/g.perSecond, p99Tail), p90Tail)); s.lull {
		g.learnLull(s, level)
	}
}

func (g *gauge) learnLull(s sample, level float64) {
	if !g.doubting() {
		g.doubt = g.doubt*kept(noiseMemory) + g.lasting()
	}
	if s.gentle && (g.lasting() > 0 || g.doubting()) {
		// The work has all but stopped, so whatever still slows the lulls is not its doing.
		g.level, g.rested, g.doubt = mean{}, mean{}, 0
	}
	g.baseline.add(s.counts, Tick, noiseMemory)
	g.level.add(level, levelMemory)
	g.load.add(s.load, levelMemory)
	if s.gentle || g.rested.ticks < firstLulls {
		g.rested.add(level, restedMemory)
	}
}

func (g *gauge) noise() float64 { return g.tail.noise() }

func (g *gauge) doubting() bool { return g.doubt > mostDoubt+doubtNoise*g.noise() }

// lasting is how much the lulls have slowed, or 0 if chance explains that.
func (g *gauge) lasting() float64 {
	if rise := g.level.value() - g.rested.value(); rise > lastingNoise*g.noise() {
		return rise
	}
	return 0
}

// budget is the mean rate of work at which the level rises by allowed.
func (g *gauge) budget(allowed float64) float64 {
	if !g.watched() {
		return math.Inf(1)
	}
	if g.doubting() {
		return 0 // Only a rest can tell whether the work did this.
	}
	prompt := max(bodyFactor*g.body.harm(0), g.tail.harm(tailDiscount))
	return allowed / (max(prompt, 0) + g.lasting()/max(g.load.value(), 1))
}

// Reading describes one kind of production request over the last few seconds.
type Reading struct {
	PerSecond          float64
	P99Seconds         float64
	BaselineP99Seconds float64
}

func (g *gauge) reading() Reading {
	return Reading{PerSecond: g.recent.perSecond(), P99Seconds: g.recent.p99(), BaselineP99Seconds: g.baseline.p99()}
}
