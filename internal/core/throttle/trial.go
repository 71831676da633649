package throttle

import "math"

const (
	// A trial compares dipTicks at the least share with as many on each side. A decision shows lagTicks after it is made.
	dipTicks, lagTicks = 2, 2
	trialTicks         = 3 * dipTicks
	// It counts only if the work fell by leastDip of itself, which a high floor or late orders prevent.
	leastDip = 0.3
	// Trials are leastGap ticks apart while the work may be doing harm, and otherwise ever further, up to mostGap.
	leastGap, mostGap = 4, 60

	// The work's harm is known to firstDoubt before any trial, and changes by about drift from one to the next.
	firstDoubt, drift = 0.15, 0.015
	// A trial errs by roughness times the usual distance between two ticks. One that is further than outlying such errors from the estimate has met a stall.
	roughness, outlying = 0.8, 3
	// The ceiling lets the harm that is beyond doubt be provenPart of the allowed growth. It rises by at most trialLift with each trial.
	provenPart, trialLift = 0.45, 1.2
)

// trials finds harm that production's noise hides from the queues and from a count of p99. Noise that lasts for
// seconds is the same during a short dip in the work as just before and after it, and the rest averages out.
type trials struct {
	// tick counts from the trial's beginning, and is negative during the gap before it.
	tick, gap int
	// share is the trial's outside the dip, and work is that less the share in it. waits is the same difference for each kind's logarithm.
	share, work float64
	waits       [kinds]float64
	costs       [kinds]cost
	// ceiling is 0 for none.
	ceiling float64
}

// cost is what a whole share adds to the logarithm of a wait, and the variance of that estimate, which is 0 until there is one.
type cost struct{ each, variance float64 }

// noTrials lets the work gather speed before the first, which would otherwise have little to compare.
func noTrials() trials { return trials{tick: -leastGap} }

// orders reports that the next decision is for a dip.
func (t trials) orders() bool { return isDip(t.tick + lagTicks - 1) }

// dipping reports that the next observation is of a dip.
func (t trials) dipping() bool { return isDip(t.tick) }

func isDip(tick int) bool { return tick/dipTicks == 1 }

// drop gives up the trial that is under way.
func (t trials) drop() trials {
	return trials{tick: min(t.tick, -lagTicks), gap: t.gap, costs: t.costs, ceiling: t.ceiling}
}

func (t trials) step(o Observation, queues [kinds]queue, allowed float64) trials {
	weight := 1.0 / (trialTicks - dipTicks)
	if t.dipping() {
		weight = -1.0 / dipTicks
	}
	if t.tick++; t.tick <= 0 {
		return t
	}
	t.share, t.work = t.share+max(weight, 0)*o.Used, t.work+weight*o.Used
	for kind, wait := range o.Waits {
		if wait == 0 {
			wait = math.NaN()
		}
		t.waits[kind] += weight * math.Log(wait)
	}
	if t.tick < trialTicks {
		return t
	}
	return t.conclude(queues, allowed)
}

func (t trials) conclude(queues [kinds]queue, allowed float64) trials {
	next, dearest := trials{gap: min(2*t.gap+leastGap, mostGap), costs: t.costs}, 0.0
	share := max(t.share, LeastShare)
	for kind, c := range t.costs {
		if t.work < leastDip*share || math.IsNaN(t.waits[kind]) {
			continue
		}
		if c.variance > 0 {
			c.variance += drift * drift / (share * share)
		}
		c = c.learn(t.work, t.waits[kind], roughness*math.Sqrt(queues[kind].scatter))
		doubt := math.Sqrt(c.variance)
		if (c.each+doubt/2)*t.work > allowed {
			next.gap = leastGap
		}
		next.costs[kind], dearest = c, max(dearest, c.each-doubt)
	}
	ceiling := provenPart * allowed / dearest
	if t.ceiling > 0 {
		if ceiling = min(ceiling, trialLift*t.ceiling); ceiling < slack*share/2 {
			next.gap = leastGap
		}
	}
	if ceiling < slack*share {
		// At the least share a dip would change nothing, and no trial could show that the harm has ended.
		next.ceiling = max(ceiling, 2*LeastShare)
	}
	next.tick = -next.gap
	return next
}

// learn is a step of a Kalman filter.
func (c cost) learn(work, harm, noise float64) cost {
	if c.variance == 0 {
		c.variance = firstDoubt * firstDoubt / (work * work)
	}
	spread := c.variance*work*work + noise*noise
	weight, most := c.variance*work/spread, outlying*math.Sqrt(spread)
	return cost{each: c.each + weight*max(min(harm-c.each*work, most), -most), variance: c.variance * (1 - weight*work)}
}
