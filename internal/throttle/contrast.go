package throttle

import (
	"math"
	"time"

	"github.com/tidemark/tidemark/internal/latency"
)

const (
	// These count only the time in lulls.
	nearMemory, noiseMemory = 800 * time.Millisecond, 6 * time.Second
	// The fits fade in all ticks.
	shortMemory, longMemory = 2 * time.Second, 20 * time.Second
	// The short fit overrules the long one if they differ by surprise standard errors.
	surprise = 2.5
	// One tick counts for no more than this, as a logarithm.
	mostExcess = 1.5
)

// contrast finds how much the work raises one percentile.
//
// A tick's level is the logarithm of that percentile. It wanders by far more than
// the work may add, but wanders alike in a tick of work and in the lulls around it.
// So the difference between the two is fitted to the work's rate.
type contrast struct {
	// near is the level of the last few lulls, and variance that of a lull from it.
	near, variance mean
	short, long    fit
	// run counts the ticks of work since the last lull.
	run float64
}

// learn takes the latency that a share of a tick's requests exceed, and returns its level.
func (c *contrast) learn(s sample, share float64) float64 {
	level := math.Log(latency.Exceeded(s.counts, share))
	c.short.fade(shortMemory)
	c.long.fade(longMemory)
	if c.near.ticks > 0 {
		excess := min(max(level-c.near.value(), -mostExcess), mostExcess)
		if level = c.near.value() + excess; s.lull {
			c.variance.add(excess*excess, noiseMemory)
		} else {
			// The ticks of a run share the error of one baseline.
			c.run++
			weight := 1 / (1 + (2*c.run-1)/c.near.ticks/2)
			c.short.add(s.rate, excess, weight)
			c.long.add(s.rate, excess, weight)
		}
	}
	if s.lull {
		c.run = 0
		c.near.add(level, nearMemory)
	}
	return level
}

func (c *contrast) noise() float64 { return math.Sqrt(c.variance.value()) }

// harm is how much the level rises for each byte a second, less so many standard errors.
func (c *contrast) harm(discount float64) float64 {
	long, longError := c.long.slope(c.noise())
	short, shortError := c.short.slope(c.noise())
	return min(max(long-discount*longError, short-surprise*shortError), short+surprise*shortError)
}
