package throttle

import (
	"cmp"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/latency"
)

const (
	// FloorBytesPerSecond is the least budget, for each node of the live side.
	FloorBytesPerSecond = 4 << 20
	// DatabaseFloorBytesPerSecond is that for a side that does not name its nodes. A byte
	// costs PostgreSQL about eight times what it costs a built-in node.
	DatabaseFloorBytesPerSecond = 1 << 20
	// aim is the part of the allowed growth that the controller steers for. The
	// rest is for its errors, and for replay. Replay's part is replayPart under the
	// busiest traffic of about the last day, and shrinks with the traffic.
	aim, replayPart              = 0.5, 0.3
	trafficMemory, busiestMemory = 10 * time.Second, 24 * time.Hour
	// A tick raises the budget by at most climbFactor, and to at most headroom times
	// the recent top rate, so that work which follows a rest has to climb too.
	climbFactor = 1.25
	headroom    = 2
	topMemory   = 10 * time.Second
	usedMemory  = 600 * time.Millisecond
	// A tick in which lag is over maxLag and rising multiplies the budget by lagFactor.
	maxLag    = time.Second
	lagFactor = 0.8

	// Lulls cost nothing while the work can make up for them, and then most ticks
	// are lulls: the harm of a few full ticks stands out of the noise, where that of
	// many light ones would not. They grow rare once it uses under leastUptake of its rate.
	mostLulls, leastLulls = 0.65, 0.025
	leastUptake           = 0.7
	// A noisy source needs more: lullsPerNoise times its noise, up to noisyLulls.
	lullsPerNoise, noisyLulls = 0.6, 0.2
	lullFactor                = 1.5

	// Work is gentle once it has stayed under headroom times the floor for gentleTime.
	gentleTime = 3 * time.Second
)

// Observation is what happened during one tick.
type Observation struct {
	// Missed is how many ticks since the last observation had none. This one then covers them too.
	Missed        int
	Reads, Writes latency.Counts
	// Replaying says that a migration runs.
	Replaying bool
	// Nodes is the number of nodes that store the live side's rows, or 0 if it does not say.
	Nodes int
	Bytes int64
	Lag   time.Duration
	// Delay is the longest that a decision takes to reach a Pacer.
	Delay time.Duration
	// MaxGrowth is how much p99 may grow, as a fraction. At 0 there is no limit.
	MaxGrowth float64
	// Cap is the operator's limit, in bytes a second, or 0. The caller applies it.
	Cap float64
}

func (o Observation) elapsed() time.Duration { return time.Duration(1+o.Missed) * Tick }

// Reason says why the rate is what it is.
type Reason string

// The reasons.
const (
	NotAdapting   Reason = "the throttle does not adapt"
	NoTraffic     Reason = "there is no production traffic to protect"
	Unharmed      Reason = "production latency is within its limit"
	SlowReads     Reason = "holding production's read latency"
	SlowWrites    Reason = "holding production's write latency"
	ReplayLagging Reason = "letting replay catch up"
)

// Decision is the budget, and what it rests on.
type Decision struct {
	// Rate's lulls count from the start of the tick after the one that was observed.
	Rate
	// Budget is the mean rate, in bytes a second, that Rate should give. 0 is no limit.
	Budget float64
	// WorkShare is about how much of the time the lulls leave for work.
	WorkShare float64
	Reason    Reason
	// AtFloor says that the budget would be lower if it could.
	AtFloor       bool
	Reads, Writes Reading
}

// Controller sets the budget. With traffic to protect, that is the rate at which
// the harm that it has measured comes to its aim. With none, there is no limit
// unless replay lags. The zero Controller is ready.
type Controller struct {
	reads, writes gauge
	calendar      calendar
	lullShare     float64
	// still is how long no work has run, and gentle how long it has been gentle.
	still, gentle time.Duration
	lag           time.Duration

	// used is the work's recent rate, offered what it could have been, and top its fading maximum.
	used, offered mean
	top           float64
	// traffic is production's requests a second, and busiest its fading maximum.
	traffic mean
	busiest float64
	// budget is 0 while there is no limit. rate is the one between lulls.
	budget, rate, floor float64
	// cause is why the budget holds the work back, and empty in a climb.
	cause Reason
}

// Step takes one tick's observation and returns the budget for the next.
func (c *Controller) Step(o Observation) Decision {
	c.floor = max(FloorBytesPerSecond*float64(o.Nodes), DatabaseFloorBytesPerSecond)
	for range min(o.Missed, c.calendar.known) {
		c.calendar.pass()
	}
	s := c.measure(o, c.calendar.pass())
	// Harm grows faster than traffic, and what was known of it has just been dropped.
	if shift := max(c.reads.count(o.Reads, o.elapsed()), c.writes.count(o.Writes, o.elapsed())); shift > 1 {
		c.budget /= shift * shift
	}
	c.traffic.add(c.reads.recent.perSecond()+c.writes.recent.perSecond(), trafficMemory)
	c.busiest = max(c.traffic.value(), c.busiest*kept(busiestMemory))
	// Work that is not throttled gives way to nothing, and its harm is off the scale.
	if o.Missed == 0 && (o.MaxGrowth > 0 || s.lull) {
		s.counts = o.Reads
		c.reads.learn(s)
		s.counts = o.Writes
		c.writes.learn(s)
	}
	if o.Replaying && o.MaxGrowth > 0 {
		c.steer(o)
	} else {
		c.rest(o)
	}
	c.lag = o.Lag
	c.plan(o)
	return Decision{
		Rate:   Rate{BytesPerSecond: c.rate, Lulls: Lulls{Ticks: c.calendar.coming}, Yield: c.budget > 0 && c.watching()},
		Budget: c.budget, Reason: c.reason(o), AtFloor: c.cause != "" && c.budget <= c.floor,
		Reads: c.reads.reading(), Writes: c.writes.reading(), WorkShare: workShare(c.lullShare),
	}
}

// measure takes in the work of a tick, of which a part was not rest. Workers do
// not report in step with ticks, so a tick's rate is inferred from the means.
func (c *Controller) measure(o Observation, working float64) sample {
	rate := float64(o.Bytes) / o.elapsed().Seconds()
	c.used.add(rate, usedMemory)
	c.offered.add(cmp.Or(c.rate*working, rate*math.Floor(working)), usedMemory)
	c.top = max(c.used.value(), c.top*kept(topMemory))
	if c.still += o.elapsed(); o.Bytes > 0 {
		c.still = 0
	}
	if c.gentle += o.elapsed(); c.used.value() > headroom*c.floor {
		c.gentle = 0
	}
	return sample{
		rate: cmp.Or(c.rate*c.uptake(), rate) * working, load: c.used.value(),
		lull: working == 0 || c.still > time.Second+o.Delay, gentle: c.gentle >= gentleTime,
	}
}

// uptake is how much of what it is offered the work uses.
func (c *Controller) uptake() float64 { return min(c.used.value()/max(c.offered.value(), 1), 1) }

func (c *Controller) watching() bool { return c.reads.watched() || c.writes.watched() }

// calm is how far traffic has fallen from its busiest, from 0 to 1.
func (c *Controller) calm() float64 {
	return max(1-(c.reads.recent.perSecond()+c.writes.recent.perSecond())/max(c.busiest, 1), 0)
}

// rest holds the budget at which a climb starts.
func (c *Controller) rest(o Observation) {
	c.budget, c.top, c.cause = 0, 0, ""
	if o.MaxGrowth > 0 && c.watching() {
		c.budget = headroom * c.floor
	}
}

func (c *Controller) steer(o Observation) {
	ceiling := headroom * max(c.top, c.floor)
	budget, cause := min(cmp.Or(c.budget*climbFactor, headroom*c.floor), ceiling), Reason("")
	limit := func(most float64, why Reason) {
		if most < budget {
			budget, cause = most, why
		}
	}
	allowed := math.Log1p((aim + replayPart*c.calm()) * o.MaxGrowth)
	limit(c.reads.budget(allowed), SlowReads)
	limit(c.writes.budget(allowed), SlowWrites)
	if o.Lag > maxLag && o.Lag > c.lag {
		if c.budget == 0 && !c.watching() {
			budget = ceiling
		}
		limit(min(cmp.Or(c.budget, ceiling), max(c.top, c.floor))*lagFactor, ReplayLagging)
	}
	if cause == "" && !c.watching() && (c.budget == 0 || budget == ceiling) {
		c.budget, c.cause = 0, ""
		return
	}
	c.budget, c.cause = max(budget, c.floor), cause
}

// plan turns the budget into lulls, and a rate between them.
func (c *Controller) plan(o Observation) {
	switch {
	case c.budget == 0 || !c.watching():
		c.lullShare = 0
	case c.lullShare == 0, c.still > time.Second, c.reads.ignorant(), c.writes.ignorant():
		c.lullShare = mostLulls
	case c.uptake() < leastUptake:
		c.lullShare = max(c.lullShare/lullFactor, leastLulls, min(lullsPerNoise*max(c.reads.noise(), c.writes.noise()), noisyLulls))
	default:
		c.lullShare = min(c.lullShare*lullFactor, mostLulls)
	}
	if o.Cap > 0 {
		// The work cannot make up for lulls past the cap.
		c.lullShare = min(c.lullShare, max(lullShare(c.budget/o.Cap), leastLulls))
	}
	c.calendar.fill(3+int((o.Delay+settleTime)/Tick), c.lullShare)
	c.rate = c.budget / workShare(c.lullShare)
	if c.lullShare > 0 && c.still <= time.Second {
		c.rate /= max(c.uptake(), leastUptake)
	}
}

func (c *Controller) reason(o Observation) Reason {
	switch {
	case o.MaxGrowth == 0:
		return NotAdapting
	case c.cause != "":
		return c.cause
	case !c.watching():
		return NoTraffic
	}
	return Unharmed
}
