package sim

import (
	"math"
	"time"

	"github.com/zeebo/xxh3"
)

// dice is a stream of decisions. Each actor and each message has its own, made
// from the seed and its name, so no decision depends on which goroutine ran first.
type dice uint64

func newDice(seed uint64, names ...string) *dice {
	for _, name := range names {
		seed = xxh3.HashStringSeed(name, seed)
	}
	return new(dice(seed))
}

// next is SplitMix64.
func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (d *dice) fraction() float64 { return float64(d.next()>>11) / (1 << 53) }

func (d *dice) chance(p float64) bool { return d.fraction() < p }

func (d *dice) below(n int) int { return int(d.next() % uint64(n)) }

// between returns a duration that is as likely in each order of magnitude.
func (d *dice) between(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), d.fraction()))
}

func pick[T any](d *dice, choices ...T) T { return choices[d.below(len(choices))] }
