package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// milestoneShares end with the whole, so the last step is the long tail.
var milestoneShares = []float64{0.5, 0.9, 1}

// milestones has the seconds from start at which the status first showed each of those shares of some work.
type milestones map[string][]float64

// observe goes by the status, which does not say what tables have been swept. All rows are copied only once the copy's last step has ended.
func (m milestones) observe(s status, seconds float64) {
	var loaded float64
	for _, table := range s.Tables {
		if table.Copy.Fraction >= 1 {
			loaded++
		}
	}
	for work, share := range map[string]float64{"rows copied": s.Copy.Fraction, "tables loaded": loaded / max(float64(len(s.Tables)), 1), "rows swept": s.Sweep.Fraction} {
		for len(m[work]) < len(milestoneShares) && share >= milestoneShares[len(m[work])] {
			m[work] = append(m[work], seconds)
		}
	}
}

func (m milestones) String() string {
	var text strings.Builder
	for _, work := range slices.Sorted(maps.Keys(m)) {
		fmt.Fprintf(&text, "half, 90%% and all %s at %.1f s\n", work, m[work])
	}
	return text.String()
}
