package throttle

import (
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
)

const (
	// FloorBytesPerSecond is the least budget, for each node of the live side, or for a side that does not name its nodes.
	FloorBytesPerSecond = 4 << 20
	// Work starts at startFloors times the floor, which grows by startFactor with each tick that raises no suspicion.
	startFloors, startFactor = 8, 1.5
	// A limit of up to nearFloors times the floor is said to be at it.
	nearFloors = 1.5
	// A limit is lifted once it is slack times what the work has used in about the last usedMemory ticks.
	slack, usedMemory = 4, 3
	// The brake comes on at between these parts of the rate that did the harm.
	leastCut, mostCut = 0.7, 0.1
	// Harm must be shown twice within warningTicks of work without the brake.
	warningTicks = 300
	// While it is on, noise moves the limit by about wander with each trial, as a logarithm.
	wander = 0.15

	// So many ticks of work come between lulls.
	freeGap, brakingGap, suspectGap = 60, 3, 3
	// Lulls that are slower by e^mostSwelling stop the work for restTicks. It was the cause if they then fall by e^leastRelief.
	mostSwelling, leastRelief, restTicks = 1, 0.3, 15
)

// Observation is what happened during one tick.
type Observation struct {
	// Missed is how many ticks since the last observation had none. This one then covers them too.
	Missed        int
	Reads, Writes latency.Counts
	// Probed says that the reads are Tidemark's own probes.
	Probed bool
	// Working says that tasks ran, and Bytes is what they read.
	Working bool
	Bytes   int64
	// Job names the work. What was learned of one does not hold for the next.
	Job uint64
	// Nodes is the number of nodes that store the live side's rows, or 0 if it does not say.
	Nodes int
	// Delay is the longest that a decision takes to reach a Pacer.
	Delay time.Duration
	// MaxGrowth is how much p99 may grow, as a fraction. At 0 there is no limit.
	MaxGrowth float64
}

func (o Observation) elapsed() time.Duration { return time.Duration(1+o.Missed) * Tick }

// Reason says why the rate is what it is.
type Reason string

// The reasons.
const (
	Starting   Reason = "gathering speed"
	Unharmed   Reason = "no harm to production's latency has been shown"
	SlowReads  Reason = "holding production's read latency"
	SlowWrites Reason = "holding production's write latency"
)

// Decision is the budget, and what it rests on.
type Decision struct {
	// Rate's lulls count from the start of the tick after the one that was observed.
	Rate
	// WorkShare is about how much of the time the lulls leave for work.
	WorkShare float64
	Reason    Reason
	// Braking says that harm has been shown, and AtFloor that the budget can fall little further.
	Braking, AtFloor bool
	// Fastest is the most bytes a second that the work has read.
	Fastest       float64
	Reads, Writes Reading
}

// Brake lets the work run at full speed until it is shown to harm production.
//
// The burden of proof lies on the harm. Were it on the work, the noise of p99, which is
// several times what may be added, would hold the work near its floor. The zero Brake is ready.
type Brake struct {
	reads, writes gauge
	calendar      calendar
	// limit is in bytes a second between the lulls, or 0 for none.
	limit, floor float64
	job          uint64
	// reason is empty until the work starts.
	reason Reason
	// read and worked are the recent ticks' bytes outside the lulls, and the part of them that was for work.
	read, worked mean
	fastest      float64
	// warned counts down the ticks since harm was last shown.
	warned int
	// resting counts down the ticks of a long rest, before which the lulls had swollen by so much.
	resting int
	swollen float64
}

// Step takes one tick's observation and returns the budget for the next.
func (b *Brake) Step(o Observation) Decision {
	b.floor = FloorBytesPerSecond * float64(max(o.Nodes, 1))
	for range min(o.Missed, b.calendar.known) {
		b.calendar.pass()
	}
	kind, working := b.calendar.pass()
	if o.Working {
		b.read.add(max(float64(o.Bytes)/o.elapsed().Seconds()-(1-working)*b.rate().InLulls, 0), usedMemory)
		b.worked.add(working, usedMemory)
		b.fastest = max(b.fastest, b.read.value())
	}
	if o.Missed > 0 || o.Working && o.MaxGrowth == 0 {
		kind = unclear
	} else if !o.Working {
		kind = lull
	}
	readsTried, writesTried := b.reads.learn(o.Reads, o, kind), b.writes.learn(o.Writes, o, kind)
	allowed := math.Log1p(o.MaxGrowth)
	switch {
	case o.MaxGrowth == 0:
		b.set(0, "")
	case b.reason == "" && o.Probed:
		// Probes do not see a backlog in the application, so the work must not be the one to start it.
		b.set(b.floor, SlowReads)
	case b.reason == "" || b.reason == Starting && !o.Working:
		b.set(startFloors*b.floor, Starting)
	case o.Job != b.job && b.braking() && !o.Probed:
		b.set(max(b.limit, startFloors*b.floor), Starting)
	case !o.Working:
	case b.resting > 0 || b.swelling() > mostSwelling && b.used() > 2*b.floor:
		b.rest()
	case b.braking():
		b.steer(allowed, readsTried, writesTried)
	case b.used() < b.floor:
		// Work that waits for something else says nothing of what more of it would do.
		b.reads.forgetTrials()
		b.writes.forgetTrials()
	default:
		b.watch(allowed, kind)
	}
	b.job = o.Job
	share := b.plan(o, allowed)
	return Decision{
		Rate: b.rate(), WorkShare: share,
		Reason: b.reason, Braking: b.braking(), AtFloor: b.braking() && b.limit <= nearFloors*b.floor, Fastest: b.fastest,
		Reads: b.reads.reading(), Writes: b.writes.reading(),
	}
}

func (b *Brake) braking() bool { return b.reason == SlowReads || b.reason == SlowWrites }

// rate has braked work go on at the floor in a lull. A trial then shows only the harm that
// a lower limit could take away, so harm that comes with any work at all cannot hold the limit down.
func (b *Brake) rate() Rate {
	rate := Rate{BytesPerSecond: b.limit, Lulls: Lulls{Ticks: b.calendar.lulls}}
	if b.braking() && b.resting == 0 {
		rate.InLulls = b.floor
	}
	return rate
}

// used is the work's recent rate between the lulls.
func (b *Brake) used() float64 { return b.read.value() / max(b.worked.value(), 1.0/usedMemory) }

func (b *Brake) swelling() float64 { return max(b.reads.swelling(), b.writes.swelling()) }

func (b *Brake) set(limit float64, reason Reason) {
	if b.limit, b.reason = limit, reason; limit > 0 {
		b.limit = max(limit, b.floor)
	}
	b.reads.forgetTrials()
	b.writes.forgetTrials()
}

// brake cuts the work to a limit. A stall of a few seconds can pass for harm, so the first time
// in a while the work gathers speed again, and the brake stays on only if the harm comes back.
func (b *Brake) brake(limit float64, forReads bool) {
	reason := SlowWrites
	if b.warned == 0 && !b.braking() {
		limit, reason = max(limit, startFloors*b.floor), Starting
	} else if forReads {
		reason = SlowReads
	}
	b.warned = warningTicks
	b.set(max(limit, b.floor), reason)
}

// watch is the step while no harm has been shown.
func (b *Brake) watch(allowed float64, kind tickKind) {
	reads, writes := b.reads.shown(allowed), b.writes.shown(allowed)
	b.warned = max(b.warned-1, 0)
	switch {
	case max(reads, writes) > 0:
		b.brake(b.used()*min(max(allowed/max(reads, writes), mostCut), leastCut), reads > writes)
	case b.reason != Starting || kind != work || b.suspects(allowed):
	case b.limit > slack*max(b.used(), startFloors*b.floor):
		b.limit, b.reason = 0, Unharmed
	default:
		b.limit *= startFactor
	}
}

func (b *Brake) suspects(allowed float64) bool {
	return b.reads.suspects(allowed) || b.writes.suspects(allowed)
}

// steer moves the limit with each trial, so that in the long run their mean is what is allowed.
// It follows one gauge at a time: the larger of two noisy excesses is above both means.
func (b *Brake) steer(allowed float64, readsTried, writesTried bool) {
	g, tried := &b.writes, writesTried
	if b.reason == SlowReads {
		g, tried = &b.reads, readsTried
	}
	if tried {
		b.limit = max(b.limit*math.Exp(min(max(wander*(allowed-g.excess)/g.noise(), -1), 1)), b.floor)
	}
	if b.reason = SlowWrites; b.reads.watched() && (!b.writes.watched() || b.reads.long.value() > b.writes.long.value()) {
		b.reason = SlowReads
	}
	if tried && b.limit > slack*max(b.used(), b.floor) {
		b.set(0, Unharmed)
	}
}

// rest finds out whether the work has slowed the lulls too.
func (b *Brake) rest() {
	if b.resting == 0 {
		b.resting, b.swollen = restTicks+b.calendar.known, b.swelling()
		// The rest itself would make the rate look lower than it was.
		b.limit = b.used()
		return
	}
	if b.resting--; b.resting > 0 {
		return
	}
	if b.swollen-b.swelling() > leastRelief {
		b.brake(b.limit/slack, b.reads.swelling() > b.writes.swelling())
		return
	}
	if b.limit = max(b.limit, b.floor); !b.braking() {
		b.set(0, Unharmed)
	}
	b.reads.calmest, b.writes.calmest = b.reads.resting.value(), b.writes.resting.value()
}

// plan places the coming lulls, and returns about how much of the time they leave for work.
func (b *Brake) plan(o Observation, allowed float64) (workShare float64) {
	ahead, gap := 3+int((o.Delay+settleTime)/Tick), freeGap
	switch {
	case o.MaxGrowth == 0 || !o.Working || !b.reads.watched() && !b.writes.watched():
		b.calendar.skip(ahead)
		return 1
	case b.resting > ahead:
		gap = 0
	case b.braking():
		gap = brakingGap
	case b.suspects(allowed):
		gap = suspectGap
	}
	// Work that nothing limits has queues, which take a tick to drain.
	return b.calendar.fill(ahead, gap, !b.braking() && gap > 0)
}
