package throttle

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
)

// fullRate is the most that the work can read from one node.
const fullRate = 400 << 20

// plant is a database under production traffic. A request collides with the
// work by a chance that grows with both, and then takes several times as long.
// A decision comes too late for the tick after the one that it is about.
type plant struct {
	Brake
	random *rand.Rand
	// contention is the share of requests that collide at fullRate and 10,000 a second.
	perSecond, contention float64
	// drag is how much longer every request takes at fullRate and 10,000 a second, as in a queue.
	drag float64
	// toll is how much longer every request takes while there is any work at all.
	toll float64
	// linger is how long the work goes on doing harm, as compactions do, and debt what is left of it.
	linger time.Duration
	debt   float64
	// slowness multiplies every latency. So does chance, by a factor whose logarithm
	// has a standard deviation of noise. Half of that is weather, which lasts for seconds.
	slowness, noise, weather float64
	busy                     bool
	maxGrowth                float64
	nodes                    int

	job              uint64
	probed           bool
	ordered, applied Decision
	// spared has the latencies that the last run would have had without the work's drag.
	spared tally
}

func newPlant(seed uint64, perSecond, contention float64) *plant {
	return &plant{random: rand.New(rand.NewPCG(seed, 0)), perSecond: perSecond, contention: contention, slowness: 1, maxGrowth: 0.1, nodes: 1}
}

// run returns production's p99, and the work's mean rate as a share of the full one.
func (p *plant) run(d time.Duration) (p99, share float64) {
	var all tally
	p.spared = tally{}
	full := fullRate * float64(p.nodes)
	for range d / Tick {
		rate := 0.0
		if p.busy {
			rate = p.applied.AtMost(full).allowance(Tick, 2*Tick) / Tick.Seconds()
		}
		p.debt += (rate - p.debt) * Tick.Seconds() / max(p.linger, Tick).Seconds()
		counts := p.serve(p.debt / full * p.perSecond / 10_000)
		all.add(counts, Tick, math.MaxInt64)
		share += rate / full / float64(d/Tick)
		p.applied, p.ordered = p.ordered, p.Step(Observation{
			Writes: counts, Bytes: int64(rate * Tick.Seconds()),
			Working: p.busy, Job: p.job, Probed: p.probed, Nodes: p.nodes, Delay: Tick / 4, MaxGrowth: p.maxGrowth,
		})
	}
	return all.p99(), share
}

func (p *plant) serve(load float64) latency.Counts {
	const lasting = 0.9
	p.weather = lasting*p.weather + math.Sqrt(1-lasting*lasting)*p.random.NormFloat64()
	slowness := p.slowness * math.Exp(p.noise*(p.weather+p.random.NormFloat64())/math.Sqrt2)
	var took, spared histogram
	for range int(p.perSecond * Tick.Seconds()) {
		seconds := slowness * 1e-3 * math.Exp(0.4*p.random.NormFloat64())
		spared.record(seconds)
		if p.random.Float64() < p.contention*load {
			seconds *= 2 + 3*p.random.Float64()
		}
		took.record(seconds * (1 + p.drag*load + min(p.toll, 1e6*load)))
	}
	p.spared.add(spared.counts(), Tick, math.MaxInt64)
	return took.counts()
}

// histogram is latency.Histogram without its atomics, which the race detector makes slow.
type histogram [512]int64

// bucketAt has the bucket of each microsecond that a histogram reaches.
var bucketAt = func() (buckets []uint16) {
	for bucket := range len(histogram{}) {
		for _, high := latency.Bounds(bucket); float64(len(buckets)) < high*1e6; {
			buckets = append(buckets, uint16(bucket))
		}
	}
	return buckets
}()

func (h *histogram) record(seconds float64) { h[bucketAt[min(int(seconds*1e6), len(bucketAt)-1)]]++ }

func (h *histogram) counts() latency.Counts {
	counts := latency.Counts{}
	for bucket, n := range h {
		if n > 0 {
			counts[bucket] = n
		}
	}
	return counts
}

// start returns the p99 before the work begins.
func (p *plant) start() (p99 float64) {
	p99, _ = p.run(20 * time.Second)
	p.busy = true
	return p99
}
