package throttle

import (
	"testing"
	"time"
)

func TestWorkAtTheFloorEndsInTime(t *testing.T) {
	for _, c := range []struct {
		name           string
		within, paused time.Duration
		// cost is how many times its estimate the work takes of the budget.
		cost           float64
		soonest, limit time.Duration
	}{
		{"no time is set", 0, 0, 1, longestWork - time.Hour, longestWork + time.Hour},
		{"a day", 24 * time.Hour, 0, 1, 20 * time.Hour, 24 * time.Hour},
		{"a day that is half spent", 24 * time.Hour, 12 * time.Hour, 1, 20 * time.Hour, 24 * time.Hour},
		{"an estimate that is too low", 24 * time.Hour, 0, 1.5, 20 * time.Hour, 24 * time.Hour},
		{"work that comes after the day", 24 * time.Hour, 48 * time.Hour, 1, 71 * time.Hour, 73 * time.Hour},
	} {
		s := Schedule{Whole: 96e12, Left: 96e12, Within: c.within, Elapsed: c.paused}
		for ; s.Left > 0 && s.Elapsed <= c.limit; s.Elapsed += time.Minute {
			s.Left -= s.Floor() * time.Minute.Seconds() / c.cost
		}
		if s.Elapsed < c.soonest || s.Elapsed > c.limit {
			t.Errorf("%s: %.0f bytes are left after %v", c.name, s.Left, s.Elapsed)
		}
	}
}
