package throttle

import (
	"math/rand/v2"
	"time"
)

const (
	// Tick is the unit of time: production is measured, and work runs or rests, a tick at a time.
	Tick = 200 * time.Millisecond
	// Work stops settleTime before a lull, for the queues that it made to drain.
	settleTime = 40 * time.Millisecond
)

// Lulls is the coming ticks in which work rests. It counts from the moment when
// it is received, so no two machines' clocks need agree.
type Lulls struct {
	// Ticks has bit 0 set if the current tick is a lull, bit 1 for the next, and so on.
	Ticks uint16 `json:"ticks,omitempty"`
	// Phase is how long ago the current tick began.
	Phase time.Duration `json:"phase,omitempty"`
}

// rest returns how much of a stretch of time is rest, counting from when l was received.
func (l Lulls) rest(from, to time.Duration) (rest time.Duration) {
	for ticks, end := l.Ticks, Tick-l.Phase; ticks != 0; ticks, end = ticks>>1, end+Tick {
		start := end
		if ticks&1 != 0 {
			start -= Tick
		} else if ticks&2 != 0 {
			start -= settleTime
		}
		rest += max(min(end, to)-max(start, from), 0)
	}
	return rest
}

// calendar places lulls. They fall at random, so that nothing else which
// repeats can keep step with them, but never far from evenly.
type calendar struct {
	// coming has bit 0 for the next tick to be observed, and known bits that are decided.
	coming uint16
	known  int
	// A lull falls once credit reaches price.
	credit, price float64
	random        rand.PCG
}

// pass returns how much of the next tick was for work, from 0 to 1, and moves past it.
func (c *calendar) pass() (working float64) {
	working = 1 - Lulls{Ticks: c.coming}.rest(0, Tick).Seconds()/Tick.Seconds()
	c.coming, c.known = c.coming>>1, max(c.known-1, 0)
	return working
}

// fill decides all ticks up to so many ahead, making a share of them lulls.
func (c *calendar) fill(ahead int, share float64) {
	const most = 16
	for ; c.known < min(ahead, most); c.known++ {
		if c.credit += share; share > 0 && c.credit >= c.price {
			c.coming |= 1 << c.known
			c.credit, c.price = c.credit-1, rand.New(&c.random).Float64()
		}
	}
}

// workShare is about how much of the time is for work, if a share of the ticks are lulls.
func workShare(lullShare float64) float64 {
	return 1 - lullShare - min(lullShare, 1-lullShare)*settleTime.Seconds()/Tick.Seconds()
}

// lullShare is the reverse of workShare.
func lullShare(workShare float64) float64 {
	settle := settleTime.Seconds() / Tick.Seconds()
	return max((1-workShare)/(1+settle), 1-workShare/(1-settle))
}
