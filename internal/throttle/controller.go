package throttle

import (
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/latency"
)

// Tick is how often a Controller should be given an Observation.
const Tick = 200 * time.Millisecond

const (
	// The budget never falls below floorShare of the rate that the work had
	// without a limit, nor below floorBytesPerSecond.
	floorShare          = 0.05
	floorBytesPerSecond = 4 << 20
	// aim is the part of the allowed growth that the controller steers for.
	aim = 0.7
	// A tick multiplies the budget by ((pressure+softness)/(1+softness))^-gain:
	// by 1.1 with no slow request, and by 0.5 with 50 times too many.
	gain     = 0.25
	softness = 2
	// A budget of headroom times what is used is no limit. An unlimited budget
	// has that much to lose before it becomes one, so a lone stall costs nothing.
	headroom = 2
	// Lag that is over maxLag and rising counts as lagPressure.
	maxLag      = time.Second
	lagPressure = 5
	usedMemory  = 500 * time.Millisecond
	// A migration's first eager work has no limit for trialTime, which shows its
	// full rate. That figure then fades with unlimitedMemory while there is no limit.
	trialTime       = 700 * time.Millisecond
	unlimitedMemory = 10 * time.Second

	// Work is gentle once it has stayed under headroom times the floor for gentleTime.
	gentleTime = 3 * time.Second

	// The work stops for a lull, to measure the baseline, after it has run for so
	// long: with a baseline that is missing or stale, under a limit, and otherwise.
	lullTime          = 600 * time.Millisecond
	urgentQuietAfter  = 2 * time.Second
	limitedQuietAfter = 4 * time.Second
	freeQuietAfter    = 30 * time.Second
)

// Observation is what happened during one tick.
type Observation struct {
	Elapsed       time.Duration
	Reads, Writes latency.Counts
	// Replaying says that a migration runs, Busy that it has work to pace, and
	// Eager that nothing but the budget holds that work back.
	Replaying, Busy, Eager bool
	Bytes                  int64
	Lag                    time.Duration
	// Delay is how long a new rate takes to show in the latencies.
	Delay time.Duration
	// MaxGrowth is how much p99 may grow, as a fraction. At 0 there is no limit.
	MaxGrowth float64
}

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
	Measuring     Reason = "pausing for a moment to measure production's baseline"
)

// Decision is the budget, and what it rests on.
type Decision struct {
	Rate
	Reason Reason
	// AtFloor says that the budget would be lower if it could.
	AtFloor       bool
	Reads, Writes Reading
}

// Controller sets the budget. It starts with no limit, and keeps to that until
// production suffers. The zero Controller is ready.
type Controller struct {
	reads, writes gauge
	// still is how long no work has run, and worked how long it has run since
	// the last lull.
	still, worked time.Duration
	// gentle is how long the work has been near its floor, or less.
	gentle           time.Duration
	quiet, replaying bool
	lag              time.Duration

	// used is the recent rate of the work, and unlimited its rate with no limit.
	used, unlimited float64
	tried           time.Duration
	// budget is 0 while there is no limit. Pressure then adds up in strain.
	budget, strain float64
	cause          Reason
}

// Step takes one tick's observation and returns the budget for the next.
func (c *Controller) Step(o Observation) Decision {
	c.reads.recent.add(o.Reads, o.Elapsed, recentMemory)
	c.writes.recent.add(o.Writes, o.Elapsed, recentMemory)
	if c.gentle += o.Elapsed; float64(o.Bytes) > headroom*c.floor()*o.Elapsed.Seconds() {
		c.gentle = 0
	}
	if o.Busy && !c.quiet {
		c.still, c.worked = 0, c.worked+o.Elapsed
		c.measure(o)
		c.steer(o)
	} else if c.still += o.Elapsed; c.still > o.Delay {
		c.reads.learn(o.Reads, o.Elapsed, c.gentle >= gentleTime)
		c.writes.learn(o.Writes, o.Elapsed, c.gentle >= gentleTime)
		c.worked = 0
	}
	if o.Replaying && !c.replaying {
		// Replay's cost cannot be throttled, so the baseline so far serves only
		// until one has been measured beside it.
		c.reads.outdate()
		c.writes.outdate()
		c.tried, c.unlimited = 0, 0
	}
	if !o.Replaying || o.MaxGrowth == 0 {
		c.budget, c.strain = 0, 0
	}
	c.quiet = o.MaxGrowth > 0 && (c.quiet && c.still < o.Delay+lullTime || c.wantsQuiet(&c.reads) || c.wantsQuiet(&c.writes))
	c.lag, c.replaying = o.Lag, o.Replaying
	return Decision{
		Rate: Rate{BytesPerSecond: c.budget, Quiet: c.quiet}, Reason: c.reason(o), AtFloor: c.budget > 0 && c.budget <= c.floor(),
		Reads: c.reads.reading(), Writes: c.writes.reading(),
	}
}

func (c *Controller) measure(o Observation) {
	rate := float64(o.Bytes) / o.Elapsed.Seconds()
	c.used += (rate - c.used) * (1 - math.Exp(-o.Elapsed.Seconds()/usedMemory.Seconds()))
	if o.Eager && c.budget == 0 {
		c.tried += o.Elapsed
		c.unlimited = max(c.used, c.unlimited*math.Exp(-o.Elapsed.Seconds()/unlimitedMemory.Seconds()))
	}
}

func (c *Controller) floor() float64 { return max(floorShare*c.unlimited, floorBytesPerSecond) }

func (c *Controller) steer(o Observation) {
	pressure, cause := c.reads.judge(o.Reads, aim*o.MaxGrowth), SlowReads
	if writes := c.writes.judge(o.Writes, aim*o.MaxGrowth); writes > pressure {
		pressure, cause = writes, SlowWrites
	}
	if o.Lag > maxLag && o.Lag > c.lag && pressure < lagPressure {
		pressure, cause = lagPressure, ReplayLagging
	}
	if pressure > 1 {
		c.cause = cause
	}
	cut := gain * math.Log((pressure+softness)/(1+softness))
	switch {
	case o.Eager && c.tried < trialTime:
		c.budget, c.strain = 0, min(max(c.strain+cut, 0), math.Log(2*headroom))
	case c.budget == 0:
		if c.strain = max(c.strain+cut, 0); c.strain > math.Log(headroom) {
			c.budget = max(c.used*headroom*math.Exp(-c.strain), c.floor())
		}
	case cut < 0 && c.budget > headroom*c.used && c.worked > 2*usedMemory:
		c.budget, c.strain = 0, math.Log(headroom)
	default:
		c.budget = max(c.budget*math.Exp(-cut), c.floor())
	}
}

func (c *Controller) wantsQuiet(g *gauge) bool {
	switch limited := c.budget > 0; {
	case !g.watched():
		return false
	case !g.every.known(), limited && g.stale() && c.gentle >= gentleTime:
		return c.worked >= urgentQuietAfter
	case limited:
		return c.worked >= limitedQuietAfter
	}
	return c.worked >= freeQuietAfter
}

func (c *Controller) reason(o Observation) Reason {
	switch {
	case o.MaxGrowth == 0:
		return NotAdapting
	case c.budget > 0:
		return c.cause
	case c.quiet:
		return Measuring
	case !c.reads.watched() && !c.writes.watched():
		return NoTraffic
	}
	return Unharmed
}
