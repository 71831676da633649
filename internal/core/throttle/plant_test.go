package throttle

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
)

// plant is a server under production traffic, and a Controller whose decisions reach the work a tick late.
// A request takes longer as the cores fill up, and what they cannot do in a tick waits for the next.
type plant struct {
	controller Controller
	gauge      Gauge
	random     *rand.Rand

	// busy is the part of the cores that production takes, and replay that which replay does.
	cores, busy, replay float64
	perSecond           float64
	// appetite is the most share that the work can use, and weight the part of a core that a whole share takes.
	appetite, weight float64
	// collisions is the part of the requests that take several times as long for each share in use.
	collisions float64
	// toll is how much longer every request takes while there is any work at all.
	toll float64
	// drag is how much longer every request takes under the work's whole appetite.
	// linger is how long that harm goes on, as a compaction's does, and debt is the share that is still felt.
	drag, debt float64
	linger     time.Duration
	// slowness multiplies every latency. So does chance, by a factor whose logarithm
	// has a standard deviation of noise. Half of that is weather, which lasts for seconds.
	slowness, noise, weather float64
	backlog                  float64

	job              uint64
	working, probed  bool
	maxGrowth        float64
	before           float64
	ordered, applied Decision
	// spared has the latencies that the last run would have had with no migration.
	spared tally
}

func newPlant(seed uint64, cores, busy float64) *plant {
	return &plant{random: rand.New(rand.NewPCG(seed, 0)), cores: cores, busy: busy, perSecond: 2500, appetite: 8, weight: 1, slowness: 1, maxGrowth: 0.1}
}

// start lets production run alone for a while, and then begins the work.
func (p *plant) start() {
	p.before, _ = p.run(10 * time.Second)
	p.working = true
}

// run returns production's p99, and the mean share that the work used.
func (p *plant) run(d time.Duration) (p99, share float64) {
	var all tally
	p.spared = tally{}
	for range d / Tick {
		o := Observation{Working: p.working, Job: p.job, Probed: p.probed, MaxGrowth: p.maxGrowth}
		if p.working {
			if o.Used = p.appetite; p.applied.Share > 0 {
				o.Used = min(o.Used, p.applied.Share)
			}
		}
		counts := p.serve(o.Used)
		all.add(counts, Tick, math.MaxInt64)
		share += o.Used / float64(d/Tick)
		o.Waits[Writes], o.Tail = p.gauge.Hear(counts, Tick, false, p.before)
		o.Full = p.probed && p.backlog > 0
		p.applied = p.ordered
		p.controller, p.ordered = p.controller.Step(o)
	}
	return all.p99(), share
}

// stretch is how many times as long a request takes on cores that are so busy.
func (p *plant) stretch(busy float64) float64 {
	const fullest = 0.98
	busy = min(busy, fullest)
	return 1 + math.Pow(busy, math.Sqrt(2*p.cores+2)-1)/(p.cores*(1-busy))
}

func (p *plant) serve(used float64) latency.Counts {
	const lasting, serviceSeconds = 0.9, 1e-3
	p.weather = lasting*p.weather + math.Sqrt(1-lasting*lasting)*p.random.NormFloat64()
	slowness := p.slowness * math.Exp(p.noise*(p.weather+p.random.NormFloat64())/math.Sqrt2)
	busy := p.busy + p.replay + used*p.weight/p.cores
	p.backlog = max(p.backlog+(busy-1)*Tick.Seconds(), 0)
	p.debt += (used - p.debt) * Tick.Seconds() / max(p.linger, Tick).Seconds()
	alone, stretch := p.stretch(p.busy), p.stretch(busy)*(1+p.drag*p.debt/p.appetite+min(p.toll, 1e6*used))
	var took, spared histogram
	for range int(p.perSecond * Tick.Seconds()) {
		seconds := slowness * serviceSeconds * math.Exp(0.4*p.random.NormFloat64())
		spared.record(seconds * alone)
		if p.random.Float64() < p.collisions*used {
			seconds *= 2 + 3*p.random.Float64()
		}
		if seconds *= stretch; !p.probed { // The application's own backlog does not hold a probe up.
			seconds += p.backlog
		}
		took.record(seconds)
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
