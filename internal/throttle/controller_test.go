package throttle

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/latency"
)

const fullRate = 400 << 20

// plant is a database under production traffic. A request collides with the
// work by a chance that grows with both, and then takes several times as long.
// Rates take effect a tick late, and latencies are reported a tick late.
type plant struct {
	Controller
	random *rand.Rand
	// contention is the share of requests that collide at fullRate and 10,000 a second.
	perSecond, contention float64
	// linger is how long the work goes on doing harm, as compactions do, and debt what is left of it.
	linger time.Duration
	debt   float64
	// slowness multiplies every latency.
	slowness     float64
	busy, capped bool
	maxGrowth    float64
	lag          time.Duration
	workers      int

	ordered, applied Decision
	unreported       Observation
}

func newPlant(seed uint64, perSecond, contention float64) *plant {
	return &plant{random: rand.New(rand.NewPCG(seed, 0)), perSecond: perSecond, contention: contention, slowness: 1, maxGrowth: 0.1}
}

// run returns production's p99, and the work's mean rate as a share of fullRate.
func (p *plant) run(d time.Duration) (p99, share float64) {
	var all tally
	for range d / Tick {
		rate := 0.0
		if p.busy && !p.applied.Quiet {
			rate = p.applied.AtMost(fullRate).BytesPerSecond
		}
		if p.capped {
			rate = min(rate, 1000)
		}
		p.debt += (rate - p.debt) * Tick.Seconds() / max(p.linger, Tick).Seconds()
		counts := p.serve(p.debt)
		all.add(counts, Tick, math.MaxInt64)
		share += rate / fullRate / float64(d/Tick)
		o := p.unreported
		o.Elapsed, o.Replaying, o.Busy, o.Lag, o.Delay, o.MaxGrowth = Tick, p.busy, p.busy, p.lag, 2*Tick, p.maxGrowth
		o.Workers = p.workers
		p.applied, p.ordered = p.ordered, p.Step(o)
		p.unreported = Observation{Writes: counts, Bytes: int64(rate * Tick.Seconds())}
	}
	return all.exceededBy(p99Tail), share
}

func (p *plant) serve(rate float64) latency.Counts {
	var h latency.Histogram
	for range int(p.perSecond * Tick.Seconds()) {
		seconds := p.slowness * 1e-3 * math.Exp(0.4*p.random.NormFloat64())
		if p.random.Float64() < p.contention*rate/fullRate*p.perSecond/10_000 {
			seconds *= 2 + 3*p.random.Float64()
		}
		h.Record(time.Duration(seconds * 1e9))
	}
	return h.Drain()
}

// start returns the p99 before the work begins.
func (p *plant) start() (p99 float64) {
	p99, _ = p.run(20 * time.Second)
	p.busy = true
	return p99
}

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(8) {
		t.Run("", func(t *testing.T) { t.Parallel(); test(t, seed) })
	}
}

func TestContendedSourceStaysWithinTheLimit(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		before := p.start()
		during, share := p.run(2 * time.Minute)
		// A share of 0.13 would make p99 grow by just 10%.
		if during > 1.1*before || share < 0.06 {
			t.Errorf("p99 grew %.2f times at %.3f of the full rate", during/before, share)
		}
		p.maxGrowth = 0
		if during, share = p.run(20 * time.Second); during < 1.5*before || share < 0.9 {
			t.Errorf("without the throttle p99 grew only %.2f times, at %.3f of the full rate", during/before, share)
		}
	})
}

func TestHarmThatOutlastsALullDoesNotRaiseTheBaseline(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		p.linger = 2 * time.Second
		before := p.start()
		p.run(20 * time.Second)
		if during, share := p.run(3 * time.Minute); during > 1.1*before {
			t.Errorf("p99 grew %.2f times at %.3f of the full rate", during/before, share)
		}
	})
}

func TestFullSpeedWhereNobodySuffers(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		// With traffic, the budget climbs first.
		for perSecond, climb := range map[float64]time.Duration{0: 0, 10_000: 6 * time.Second} {
			p := newPlant(seed, perSecond, 0)
			p.start()
			p.run(climb)
			_, first := p.run(2 * time.Second)
			if _, later := p.run(2 * time.Minute); first < 0.999 || later < 0.95 {
				t.Errorf("with %.0f requests a second: %.2f of the full rate at first, and %.2f later", p.perSecond, first, later)
			}
		}
	})
}

func TestWorkNeverBeginsWithABurst(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		before := p.start()
		for _, when := range []string{"at the start", "after a rest"} {
			if during, share := p.run(4 * time.Second); during > 1.1*before {
				t.Errorf("%s, p99 grew %.2f times at %.3f of the full rate", when, during/before, share)
			}
			p.capped = true
			p.run(time.Minute)
			p.capped = false
		}
	})
}

func TestSpeedsUpWhenTrafficFallsAndYieldsWhenItReturns(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		before := p.start()
		_, peak := p.run(time.Minute)
		p.perSecond = 2000
		p.run(15 * time.Second)
		if _, calm := p.run(time.Minute); calm < 2*peak {
			t.Errorf("%.2f of the full rate at the peak, and only %.2f after it", peak, calm)
		}
		p.perSecond = 0
		p.run(15 * time.Second)
		if _, idle := p.run(10 * time.Second); idle < 0.999 {
			t.Errorf("%.2f of the full rate with no traffic", idle)
		}
		p.perSecond = 10_000
		p.run(10 * time.Second)
		if during, _ := p.run(time.Minute); during > 1.1*before {
			t.Errorf("p99 grew %.2f times when the peak returned", during/before)
		}
	})
}

func TestLatencyThatTheWorkDoesNotCauseIsLearned(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0)
		p.start()
		p.slowness = 1.3 // as replay might
		p.run(40 * time.Second)
		if _, share := p.run(30 * time.Second); share < 0.7 {
			t.Errorf("%.2f of the full rate", share)
		}
	})
}

func TestNeverBelowTheFloor(t *testing.T) {
	for _, c := range []struct {
		workers        int
		calm           time.Duration
		bytesPerSecond float64
	}{
		{1, 0, floorBytesPerSecond},
		{100, 0, floorWorkers * floorBytesPerSecond},
		{1, 20 * time.Second, floorShare * fullRate},
	} {
		p := newPlant(1, 10_000, 0)
		p.workers = c.workers
		p.start()
		p.run(c.calm)
		p.contention = 50
		p.run(time.Minute)
		if math.Abs(p.ordered.BytesPerSecond/c.bytesPerSecond-1) > 0.01 || !p.ordered.AtFloor || p.ordered.Reason != SlowWrites {
			t.Errorf("%+v: %+v", c, p.ordered)
		}
	}
}

func TestReplayComesFirst(t *testing.T) {
	p := newPlant(1, 0, 0)
	p.start()
	for range 25 {
		p.lag += Tick
		p.run(Tick)
	}
	if p.ordered.BytesPerSecond == 0 || p.ordered.BytesPerSecond > fullRate/4 || p.ordered.Reason != ReplayLagging {
		t.Errorf("under rising lag: %+v", p.ordered)
	}
	p.lag = 0
	if p.run(10 * time.Second); p.ordered.Rate != (Rate{}) {
		t.Errorf("after replay caught up: %+v", p.ordered)
	}
}
