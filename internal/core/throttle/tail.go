package throttle

import "math"

const (
	// With each count of p99 within its limit, the ceiling rises by leastLift, by roomLift more if all of the allowed growth is left, and by mostLift at most.
	leastLift, roomLift, mostLift = 1.1, 0.7, 2
	// A count over its limit cuts the share in proportion, to between these parts.
	deepestCut, lightestCut = 0.125, 0.5
	// Where other causes have used up the allowed growth, the work may add leftPart of what they did, up to the allowed growth.
	leftPart = 0.1
)

// tailCheck is the slow, outer check. It compares p99 with that from before the migration, so that replay's share counts, and cuts
// a ceiling on the work while it is over the limit. Growths are logarithms.
type tailCheck struct {
	// ceiling is 0 for none.
	ceiling float64
	// used adds up the share over the ticks of the present count, which is void if production's load has changed meanwhile.
	used, ticks   float64
	void, stalled bool
	// doubted says that the last count was over the limit, and was let pass.
	doubted bool
	// from is 0 unless a cut is being judged. It began at this share, with this growth, and with the queues at these levels.
	from, grown float64
	levels      [kinds]float64
	// excused is growth that two halvings have not lessened.
	excused float64
}

// step takes a tick of work, and reports whether it undid a cut.
func (t tailCheck) step(o Observation, queues [kinds]queue, allowed, jitter float64) (_ tailCheck, undone bool) {
	t.used, t.ticks, t.void = t.used+o.Used, t.ticks+1, t.void || o.Full
	if t.stalled = t.stalled || queues[Reads].leapt() || queues[Writes].leapt(); o.Tail == 0 {
		return t, false
	}
	// Harm that the jitter hides from a count is left to the trials.
	limit := max(allowed+2*max(jitter-allowed, 0), t.excused)
	growth, share, deep := math.Log(o.Tail), max(t.used/t.ticks, LeastShare), max(t.from*twiceHalved, LeastShare)
	next := tailCheck{ceiling: t.ceiling, excused: t.excused}
	switch {
	case t.void:
	case growth <= limit:
		next.excused = min(t.excused, growth+2*allowed+jitter)
		if next.ceiling *= min(leastLift+roomLift*(limit-growth)/allowed, mostLift); next.ceiling > slack*share {
			next.ceiling = 0
		}
	case !t.doubted && t.ceiling == 0 && (t.stalled || growth < limit+2*jitter):
		next.doubted = true
	case t.from > 0 && t.ceiling > deep:
		next.ceiling, next.from, next.grown, next.levels = deep, t.from, t.grown, t.levels
	case t.from > 0 && !t.helped(growth, queues, allowed/4+jitter):
		next.ceiling, next.excused, undone = t.from, growth+min(leftPart*growth, allowed)+jitter/2, true
	default:
		next.ceiling = max(share*max(min(limit/growth, lightestCut), deepestCut), LeastShare)
		next.from, next.grown, next.levels = share, growth, [kinds]float64{queues[Reads].level, queues[Writes].level}
	}
	return next, undone
}

// helped also asks the queues, since harm that outlasts the work sets the p99 of the count after a cut.
func (t tailCheck) helped(growth float64, queues [kinds]queue, least float64) bool {
	return t.grown-growth >= least || queues[Reads].isBelow(t.levels[Reads]) || queues[Writes].isBelow(t.levels[Writes])
}
