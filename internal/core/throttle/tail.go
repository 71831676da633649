package throttle

import "math"

const (
	// With each count of p99 within its limit, the ceiling rises by leastLift, or by mostLift if there is much room.
	leastLift, mostLift = 1.1, 2
	// What is left for the work, where other causes have used up the allowed growth, is leftPart of that.
	leftPart = 0.1
)

// tailCheck is the slow, outer check. It compares p99 with that from before the migration, so that replay's share counts, and halves
// a ceiling on the work while it is over the limit. Growths are logarithms.
type tailCheck struct {
	// ceiling is 0 for none.
	ceiling float64
	// used adds up the share over the ticks of the present count, which is void if production's load has changed meanwhile.
	used, ticks float64
	void        bool
	// over counts the counts in a row that were over the limit.
	over int
	// The halvings began at this share and growth.
	from, grown float64
	// excused is growth that two halvings have not lessened.
	excused float64
}

// step takes a tick of work, and reports whether it undid two halvings.
func (t tailCheck) step(o Observation, allowed, jitter float64) (_ tailCheck, undone bool) {
	if t.used, t.ticks = t.used+o.Used, t.ticks+1; o.Tail == 0 {
		return t, false
	}
	growth, share, limit := math.Log(o.Tail), max(t.used/t.ticks, LeastShare), max(allowed, t.excused)
	switch {
	case t.void:
		t.over = 0
	case growth <= limit:
		t.over, t.excused = 0, min(t.excused, growth+2*allowed)
		if t.ceiling *= min(leastLift+(limit-growth)/allowed/2, mostLift); t.ceiling > slack*share {
			t.ceiling = 0
		}
	case t.over == 0 && t.ceiling == 0: // One count may have met a stall.
		t.over = 1
	case t.over == 2:
		t.over, t.ceiling = 3, share/2
	case t.over == 3 && t.grown-growth < allowed/2+jitter:
		t.over, t.ceiling, t.excused, undone = 0, t.from, growth+leftPart*allowed+jitter/2, true
	default:
		t.over, t.ceiling, t.from, t.grown = 2, share/2, share, growth
	}
	t.used, t.ticks, t.void = 0, 0, false
	return t, undone
}
