package throttle

import "math"

const (
	// These memories count ticks.
	levelMemory, baseMemory, jitterMemory = 3, 10, 25
	// Jitter is firstJitter until it has been measured. A stall counts as leastJitter more than twice the usual, and no more than mostJitter.
	firstJitter, leastJitter, mostJitter = 0.1, 0.05, 0.3
	// Queues that are shorter than their base by e^fallen, beyond their jitter, show that production's load has fallen.
	fallen = 0.15
	// One that falls by drained times its jitter in a round of a sounding has not yet reached its base.
	drained = 0.8
	// A server is full if requests take fullQueue times as long as at their best, which is forgotten by e in calmMemory ticks.
	fullQueue, calmMemory = 8, 10_000
)

// queue follows the logarithm of one kind of request's mean time.
type queue struct {
	// level is its recent mean, and base that with the least work, over so many ticks.
	level, base float64
	based       int
	// peak is the highest level since the latest sounding. jitter is how far one tick is from the last.
	peak, last, earlier, jitter float64
	// scatter is the mean square of that distance over all ticks, where a stall counts as 1.
	scatter float64
	// calmest is the lowest level, and harmed the base when a ceiling was set.
	calmest, harmed float64
	// usual is the base before the present sounding, and sounded the level before its present round.
	usual, sounded  float64
	seen, repeating bool
}

func (q queue) hear(wait float64, undisturbed bool) queue {
	if wait == 0 {
		return q
	}
	now := math.Log(wait)
	if !q.seen {
		q.level, q.last, q.peak, q.calmest, q.jitter, q.seen = now, now, now, now, firstJitter, true
	}
	q.scatter += (min((now-q.last)*(now-q.last), 1) - q.scatter) / jitterMemory
	q.level += (now - q.level) / levelMemory
	q.calmest = min(q.calmest+1.0/calmMemory, q.level)
	// The work's own harm must not pass for jitter, and so earn it more room.
	if undisturbed || q.level < q.base+q.jitter {
		q.jitter += (min(math.Abs(now-q.last), 2*q.jitter+leastJitter, mostJitter) - q.jitter) / jitterMemory
	}
	if undisturbed && q.based == 0 && !q.repeating {
		q.sounded = (q.earlier + q.last) / 2
	}
	if q.earlier, q.last, q.peak = q.last, now, max(q.peak, q.level); undisturbed {
		q.based = min(q.based+1, baseMemory)
		q.base += (now - q.base) / float64(q.based)
	}
	return q
}

// isBelow reports that production's load has fallen since the queue had a level.
func (q queue) isBelow(level float64) bool { return q.level < level-fallen-3*q.jitter }

// leapt reports that the latest tick was far from the one before, as in a stall.
func (q queue) leapt() bool { return math.Abs(q.last-q.earlier) > mostJitter }

// sound begins a round of a sounding, which measures the base anew.
func (q queue) sound(repeating bool) queue {
	if q.repeating, q.based = repeating, 0; repeating {
		q.sounded = q.base
	} else {
		q.usual = q.base
	}
	return q
}

// isDraining reports that the queue has fallen during a round of a sounding, and is still longer than it used to be.
func (q queue) isDraining() bool {
	return q.based > 0 && q.base > q.usual+fallen+2*q.jitter && q.base < q.sounded-drained*max(q.jitter, firstJitter)
}

// room is 1 for a queue that is at its base, and 0 for one that is as far above it as it may be. Harm
// that jitter hides is left to the check of p99. What is beyond counts in full, however noisy the queue.
func (q queue) room(allowed float64) float64 {
	leeway := allowed + 2*q.jitter
	left := q.base + leeway - min(q.last, q.earlier) // One slow tick may be a stall.
	return left/leeway + min(left, 0)/gain
}
