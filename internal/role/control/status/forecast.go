package status

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// A forecast goes by the last forecastPoints, taken forecastInterval apart.
const (
	forecastPoints   = 30
	forecastInterval = 500 * time.Millisecond
)

// readsToWrites is about how long a sweep takes, beside a copy that waits for MongoDB. We saw 0.13 to 0.37.
const readsToWrites = 0.25

// forecast estimates when the copy and the sweep will end.
type forecast struct {
	mu          sync.Mutex
	copy, sweep trend
}

type point struct {
	at       time.Time
	fraction float64
}

// trend is the recent progress of a pass that is under way.
type trend []point

func (t trend) with(fraction float64) trend {
	if fraction == 0 || fraction >= 1 || len(t) > 0 && fraction < t[len(t)-1].fraction {
		return nil
	}
	return append(t[max(len(t)+1-forecastPoints, 0):], point{time.Now(), fraction})
}

func (t trend) complete(p api.Progress) api.Progress {
	if len(t) > 0 && p.Fraction > t[0].fraction {
		p.RemainingSeconds = max(1-p.Fraction, 0) * time.Since(t[0].at).Seconds() / (p.Fraction - t[0].fraction)
	}
	return p
}

func (f *forecast) observe(tables schedule.Tables) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.copy, f.sweep = f.copy.with(tables.Copy.Fraction), f.sweep.with(tables.Sweep.Fraction)
}

func (f *forecast) complete(tables schedule.Tables) (copied, swept api.Progress) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.copy.complete(tables.Copy), f.sweep.complete(tables.Sweep)
}

// remainingSeconds takes a sweep that has no pace yet to follow the copy. It reads as
// much, and so keeps the copy's pace, unless that is set by a database's writes.
func remainingSeconds(copied, swept api.Progress, intoDatabase bool) float64 {
	if copied.Fraction >= 1 {
		return swept.RemainingSeconds
	}
	if swept.RemainingSeconds > 0 {
		return max(copied.RemainingSeconds, swept.RemainingSeconds)
	}
	share := 1.0
	if intoDatabase && (copied.Limit == api.WaitForTarget || copied.Limit == api.WaitForReplay) {
		share = readsToWrites
	}
	return copied.RemainingSeconds * (1 + share*(1-swept.Fraction)/(1-copied.Fraction))
}
