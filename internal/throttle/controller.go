package throttle

import (
	"cmp"
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/latency"
)

// Tick is how often a Controller should be given an Observation.
const Tick = 200 * time.Millisecond

const (
	// The budget never falls below floorShare of the highest rate that the work has
	// had, nor below floorBytesPerSecond for each of its first floorWorkers workers.
	floorShare          = 0.05
	floorBytesPerSecond = 4 << 20
	floorWorkers        = 8
	// aim is the part of the allowed growth that the controller steers for.
	aim = 0.7
	// A tick multiplies the budget by ((pressure+softness)/(1+softness))^-gain:
	// by 1.1 with no slow request, and by 0.5 with 50 times too many.
	gain     = 0.25
	softness = 2
	// In a climb, a tick with fewer slow requests than allowed multiplies it by climbFactor.
	climbFactor = 1.3
	// The budget stays within headroom times the recent top rate, so that work which
	// follows a rest has to climb too. At that ceiling a lone stall costs nothing.
	headroom  = 2
	topMemory = 10 * time.Second
	// Lag that is over maxLag and rising counts as lagPressure.
	maxLag      = time.Second
	lagPressure = 5
	usedMemory  = 500 * time.Millisecond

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
	// Replaying says that a migration runs, and Busy that it has work to pace.
	Replaying, Busy bool
	Workers         int
	Bytes           int64
	Lag             time.Duration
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

// Controller sets the budget. With traffic to protect, it climbs from near the
// floor until production suffers. With none, there is no limit unless replay
// lags. The zero Controller is ready.
type Controller struct {
	reads, writes gauge
	// still is how long no work has run, and worked how long it has run since
	// the last lull.
	still, worked time.Duration
	// gentle is how long the work has been near its floor, or less.
	gentle           time.Duration
	quiet, replaying bool
	lag              time.Duration

	// used is the work's recent rate, top its fading maximum, and highest its lasting one.
	used, top, highest float64
	// budget is 0 while there is no limit.
	budget, floor float64
	// cause is why the budget holds the work back, and empty in a climb.
	cause Reason
}

// Step takes one tick's observation and returns the budget for the next.
func (c *Controller) Step(o Observation) Decision {
	c.reads.recent.add(o.Reads, o.Elapsed, recentMemory)
	c.writes.recent.add(o.Writes, o.Elapsed, recentMemory)
	c.floor = max(floorShare*c.highest, floorBytesPerSecond*float64(min(max(o.Workers, 1), floorWorkers)))
	if c.gentle += o.Elapsed; float64(o.Bytes) > headroom*c.floor*o.Elapsed.Seconds() {
		c.gentle = 0
	}
	if !c.quiet {
		c.measure(o)
	}
	if o.Busy && !c.quiet {
		c.still, c.worked = 0, c.worked+o.Elapsed
		c.steer(o)
	} else if c.still += o.Elapsed; c.still > o.Delay {
		c.learn(o)
	}
	if o.Replaying && !c.replaying {
		// Replay's cost cannot be throttled, so the baseline so far serves only
		// until one has been measured beside it.
		c.reads.outdate()
		c.writes.outdate()
	}
	if !o.Replaying || o.MaxGrowth == 0 {
		c.used, c.top, c.highest, c.budget, c.cause = 0, 0, 0, 0, ""
	}
	if o.MaxGrowth > 0 {
		c.bound()
	}
	c.quiet = o.MaxGrowth > 0 && (c.quiet && c.still < o.Delay+lullTime || c.wantsQuiet(&c.reads) || c.wantsQuiet(&c.writes))
	c.lag, c.replaying = o.Lag, o.Replaying
	return Decision{
		Rate: Rate{BytesPerSecond: c.budget, Quiet: c.quiet}, Reason: c.reason(o), AtFloor: c.cause != "" && c.budget <= c.floor,
		Reads: c.reads.reading(), Writes: c.writes.reading(),
	}
}

func (c *Controller) measure(o Observation) {
	rate := float64(o.Bytes) / o.Elapsed.Seconds()
	c.used += (rate - c.used) * (1 - math.Exp(-o.Elapsed.Seconds()/usedMemory.Seconds()))
	c.top = max(c.used, c.top*math.Exp(-o.Elapsed.Seconds()/topMemory.Seconds()))
	c.highest = max(c.highest, c.used)
}

// learn takes a tick in which no work ran. Traffic that has fallen starts a climb.
func (c *Controller) learn(o Observation) {
	if c.reads.fell() || c.writes.fell() {
		c.cause = ""
	}
	c.reads.learn(o.Reads, o.Elapsed, c.gentle >= gentleTime)
	c.writes.learn(o.Writes, o.Elapsed, c.gentle >= gentleTime)
	c.worked = 0
}

func (c *Controller) watching() bool { return c.reads.watched() || c.writes.watched() }

func (c *Controller) ceiling() float64 { return headroom * max(c.top, c.floor) }

func (c *Controller) steer(o Observation) {
	pressure, cause := c.reads.judge(o.Reads, aim*o.MaxGrowth), SlowReads
	if writes := c.writes.judge(o.Writes, aim*o.MaxGrowth); writes > pressure {
		pressure, cause = writes, SlowWrites
	}
	if o.Lag > maxLag && o.Lag > c.lag && pressure < lagPressure {
		pressure, cause = lagPressure, ReplayLagging
	}
	factor := math.Pow((pressure+softness)/(1+softness), -gain)
	switch {
	case pressure > 1:
		c.budget = cmp.Or(c.budget, c.ceiling()) * factor
		if c.cause != "" || c.budget < max(c.used, c.floor) {
			c.cause = cause
		}
	case c.cause == "", !c.watching() && o.Lag <= maxLag:
		c.budget *= climbFactor
	default:
		c.budget *= factor
	}
}

// bound keeps the budget between its floor and its ceiling, or lifts it if
// nothing needs it.
func (c *Controller) bound() {
	switch {
	case c.budget > 0 && c.budget < c.ceiling():
		c.budget = max(c.budget, c.floor)
	case c.watching():
		c.budget, c.cause = c.ceiling(), ""
	default:
		c.budget, c.cause = 0, ""
	}
}

func (c *Controller) wantsQuiet(g *gauge) bool {
	switch limited := c.cause != ""; {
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
	case c.cause != "":
		return c.cause
	case c.quiet:
		return Measuring
	case !c.watching():
		return NoTraffic
	}
	return Unharmed
}
