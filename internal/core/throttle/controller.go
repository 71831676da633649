package throttle

import (
	"math"
	"time"
)

// Tick is the unit of time: production is measured, and the share is set, a tick at a time.
const Tick = 200 * time.Millisecond

const (
	// LeastShare is the least of each live server's time that bulk work gets, as the mean number of
	// its reads that are under way. It is a twentieth of a server with four cores.
	LeastShare = 0.2
	// Work starts at startShares times the least, if production's requests show how they fared without it.
	startShares = 16
	// In a tick the share's logarithm rises by gain if the queues have all of their room left, and ever more gently as that runs out. It moves within these bounds.
	gain, mostRise, waryRise, mostFall = 0.15, 0.2, 0.04, 0.7
	// The share grows to at most slack times what the work has used in about the last usedMemory ticks.
	slack, usedMemory = 3, 3

	// A sounding holds the work at the least share. It lets the queues drain, and then measures them.
	drainTicks, soundingTicks = 3, 8
	// It measures again, up to so many times, while they are still falling: a compaction or a backlog outlasts the work that caused it.
	mostRepeats = 10
	// There is one after so many ticks, and whenever the share has been halved twice or production's load has fallen.
	soundingGap, twiceHalved = 150, 0.25

	// A share that does harm twice within soundingGap leaves a ceiling at belowHarm of it. That rises ever faster, by creep more in each tick.
	belowHarm, creep = 0.6, 0.0001

	// Trials are made only where the queues' jitter is over noisy times the allowed growth.
	noisy = 1.2
)

// The kinds of production's requests.
const (
	Reads = iota
	Writes
	kinds
)

// Observation is what happened during one tick.
type Observation struct {
	// Waits has the mean time of each kind of request in seconds, which grows with the queues that it meets. It is 0 where there were too few.
	Waits [kinds]float64
	// Probed says that the reads are Tidemark's own probes.
	Probed bool
	// Full says that the server has no time to spare, whoever took it.
	Full bool
	// Tail, if it is not 0, is the end of a long count of p99: that p99 over the one from before the migration.
	Tail float64
	// Working says that tasks ran, and Used is the share that they took.
	Working bool
	Used    float64
	// Job names the work. A ceiling on one does not hold for the next.
	Job uint64
	// MaxGrowth is how much p99 may grow, as a fraction. At 0 there is no limit.
	MaxGrowth float64
}

// Reason says why the share is what it is.
type Reason string

// The reasons.
const (
	Ample       Reason = "production's queues leave the work all that it can use"
	SlowReads   Reason = "holding production's read latency"
	SlowWrites  Reason = "holding production's write latency"
	NotTheCause Reason = "production has slowed, and braking did not help"
	Overloaded  Reason = "the live side has no time to spare"
)

// Decision is the share for the next tick, and what it rests on.
type Decision struct {
	// Share is for each live server. At 0 there is no limit.
	Share  float64
	Reason Reason
	// Braking says that the work would use more.
	Braking bool
	// Undisturbed says that the tick showed production with no bulk work, or with the least.
	Undisturbed bool
}

// Controller gives bulk work as much of the live side's time as production's queues allow. It is a value, and the zero Controller is ready.
//
// The queues may be longer than they were at the latest sounding by the allowed growth and twice their jitter. The share
// rises while they are shorter than that, and falls in proportion while they are longer. A tailCheck finds what that lets through,
// and amid noise trials do.
type Controller struct {
	queues [kinds]queue
	// share is 0 until there is a limit. highest is the most that it has been since the latest sounding.
	share, highest float64
	// used is what the work has taken of late, and heaviest the most since the latest sounding.
	used, heaviest float64
	// ceiling is 0 unless a share has done harm under production's present load.
	ceiling float64
	// warned counts down the ticks since the latest harm.
	warned int
	job    uint64
	// former is belowHarm of the most that has done harm. After a stall, or once the load has fallen, the share rises at its fastest up to regain.
	former, regain float64
	// sounding counts down a sounding's ticks, and worked counts those since.
	sounding, worked int
	repeats          int
	tail             tailCheck
	trials           trials
	// blamed is the kind with the least room. cleared says that the latest sounding undid the braking before it.
	blamed  int
	cleared bool
}

// Step takes one tick's observation, and returns the next state and the share for the next tick.
func (c Controller) Step(o Observation) (Controller, Decision) {
	undisturbed := !o.Working || c.sounding > 0 && c.sounding <= soundingTicks-drainTicks
	for kind, wait := range o.Waits {
		q := c.queues[kind].hear(wait, undisturbed)
		c.queues[kind], o.Full = q, o.Full || wait > 0 && min(q.last, q.earlier) > q.calmest+math.Log(fullQueue)
	}
	if o.Working && c.sounding == 0 && !c.trials.dipping() {
		c.used += (o.Used - c.used) / usedMemory
		c.heaviest = max(c.heaviest, c.used)
	}
	if o.Job != c.job {
		c.job, c.ceiling, c.former, c.warned, c.tail, c.trials = o.Job, 0, 0, 0, tailCheck{}, noTrials()
	}
	allowed := math.Log1p(o.MaxGrowth)
	switch {
	case o.MaxGrowth == 0:
		return c.Afresh(), Decision{Undisturbed: undisturbed}
	case c.share == 0 && (o.Probed || o.Working && !c.based()):
		// Probes do not see a backlog in the application, so the work must not be the one to start it.
		c.share, c.highest, c.sounding = LeastShare, LeastShare, soundingTicks
	case c.share == 0:
		c.share, c.highest, c.trials = startShares*LeastShare, startShares*LeastShare, noTrials()
	case !o.Working:
	case c.sounding > 0:
		c = c.sound(o, allowed)
	default:
		c = c.steer(o, allowed)
	}
	if o.Working {
		c = c.check(o, allowed)
	}
	return c, c.decision(o, undisturbed)
}

// Afresh forgets all but what production's queues were like.
func (c Controller) Afresh() Controller { return Controller{queues: c.queues, used: c.used} }

// check keeps the share under the ceilings of the count of p99 and of the trials.
func (c Controller) check(o Observation, allowed float64) Controller {
	was, jitter := c.tail.ceiling+c.trials.ceiling, max(c.queues[Reads].jitter, c.queues[Writes].jitter)
	var undone bool
	c.tail, undone = c.tail.step(o, c.queues, allowed, jitter)
	if jitter <= noisy*allowed && c.trials.ceiling == 0 || c.sounding > 0 || o.Full {
		c.trials = c.trials.drop()
	} else {
		c.trials = c.trials.step(o, c.queues, allowed)
	}
	c.cleared = c.cleared || undone
	for _, ceiling := range []float64{c.tail.ceiling, c.trials.ceiling} {
		if ceiling > 0 && c.share > ceiling {
			c.share = max(ceiling, LeastShare)
			c.highest = c.share
		}
	}
	if was == 0 && c.tail.ceiling+c.trials.ceiling > 0 {
		c = c.noteHarm()
	}
	return c
}

// noteHarm notes the load under which a ceiling is set.
func (c Controller) noteHarm() Controller {
	for kind, q := range c.queues {
		c.queues[kind].harmed = q.base
	}
	return c
}

func (c Controller) based() bool { return c.queues[Reads].based+c.queues[Writes].based > 0 }

func (c Controller) decision(o Observation, undisturbed bool) Decision {
	d := Decision{Share: c.share, Reason: Ample, Undisturbed: undisturbed}
	if c.sounding > 0 || c.trials.orders() {
		d.Share = LeastShare
	}
	switch d.Braking = c.share < c.used*slack/2; {
	case !d.Braking:
	case o.Full:
		d.Reason = Overloaded
	case c.cleared:
		d.Reason = NotTheCause
	case c.blamed == Writes:
		d.Reason = SlowWrites
	default:
		d.Reason = SlowReads
	}
	return d
}

func (c Controller) steer(o Observation, allowed float64) Controller {
	room, stale := math.Inf(1), c.worked >= soundingGap
	for kind, q := range c.queues {
		if left := q.room(allowed); o.Waits[kind] > 0 && q.based > 0 && left < room {
			room, c.blamed = left, kind
		}
		if o.Waits[kind] == 0 {
			continue
		}
		stale = stale || q.based > 0 && q.isBelow(q.base)
		if c.ceiling+c.tail.ceiling+c.trials.ceiling > 0 && q.isBelow(q.harmed) {
			c.ceiling, c.tail, c.trials, c.regain = 0, tailCheck{void: true}, noTrials(), c.former
		}
	}
	if c.warned = max(c.warned-1, 0); o.Full {
		room = math.Inf(-1)
	}
	// A share that the work does not use would have to be cut first, and the cut would spare nothing.
	if most := slack * max(c.used, LeastShare); room < 0 {
		if c.share > most {
			c.share, c.highest = most, c.highest*most/c.share
		}
		c.share *= math.Exp(max(gain*room, -mostFall))
	} else if c.share < min(most, c.regain) {
		c.share *= math.Exp(mostRise)
	} else if c.share < most {
		c.share *= math.Exp(min(gain*room*room, c.fastestRise()))
	}
	if c.ceiling *= 1 + creep*float64(soundingGap-c.warned); c.ceiling > 0 {
		c.share = min(c.share, c.ceiling)
	}
	c.share, c.highest, c.worked = max(c.share, LeastShare), max(c.highest, c.share), c.worked+1
	if c.share == LeastShare && room < 0 || c.share < twiceHalved*c.highest || stale {
		return c.beginSounding(soundingTicks)
	}
	return c
}

// fastestRise is slow near a share that has done harm, since the work would be well past it before the queues showed that.
func (c Controller) fastestRise() float64 {
	if c.former > 0 && c.share > c.former {
		return waryRise
	}
	return mostRise
}

func (c Controller) beginSounding(ticks int) Controller {
	c.sounding = ticks
	for kind, q := range c.queues {
		c.queues[kind] = q.sound(c.repeats > 0)
	}
	return c
}

// sound ends a sounding by undoing the braking before it, if the queues are no shorter with the least work than they were at their worst.
func (c Controller) sound(o Observation, allowed float64) Controller {
	if c.sounding--; c.sounding > 0 {
		return c
	}
	if c.repeats < mostRepeats && (c.queues[Reads].isDraining() || c.queues[Writes].isDraining()) {
		c.repeats++
		return c.beginSounding(soundingTicks - drainTicks)
	}
	c.repeats = 0
	helped := o.Full
	if o.Full {
		c.share = LeastShare
	}
	for kind, q := range c.queues {
		helped = helped || q.based > 0 && q.peak-q.base > allowed+3*q.jitter
		c.queues[kind].peak = q.base
	}
	braked := c.share < twiceHalved*c.highest
	if c.cleared = braked && !helped; c.cleared {
		c.share, c.ceiling = c.highest, 0
	} else if braked {
		c = c.noteHarm()
		if c.ceiling, c.regain = 0, belowHarm*c.heaviest; c.warned > 0 {
			c.ceiling, c.regain = c.regain, 0
		}
		c.former, c.warned = max(c.former, belowHarm*c.heaviest), soundingGap
	}
	c.highest, c.heaviest, c.worked = c.share, 0, 0
	return c
}
