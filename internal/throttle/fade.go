package throttle

import (
	"math"
	"time"
)

// kept is what a tick leaves of something that fades by e in memory.
func kept(memory time.Duration) float64 { return math.Exp(-Tick.Seconds() / memory.Seconds()) }

// mean is an average of ticks, in which old ones fade.
type mean struct{ sum, ticks float64 }

func (m *mean) add(value float64, memory time.Duration) {
	m.sum, m.ticks = m.sum*kept(memory)+value, m.ticks*kept(memory)+1
}

func (m *mean) value() float64 {
	if m.ticks == 0 {
		return 0
	}
	return m.sum / m.ticks
}

// fit is a line through the origin, by least squares, in which old points fade.
type fit struct{ xx, xy float64 }

func (f *fit) fade(memory time.Duration) { f.xx, f.xy = f.xx*kept(memory), f.xy*kept(memory) }

func (f *fit) add(x, y, weight float64) { f.xx, f.xy = f.xx+weight*x*x, f.xy+weight*x*y }

// slope also returns its standard error, if each y has a standard deviation of noise.
func (f *fit) slope(noise float64) (slope, standardError float64) {
	if f.xx == 0 {
		return 0, 0
	}
	return f.xy / f.xx, noise / math.Sqrt(f.xx)
}
