package throttle

import "time"

const (
	// FloorBytesPerSecond is the least budget, for each node of the live side, or for a side that does not name its nodes.
	FloorBytesPerSecond = 4 << 20
	// However much data there is, the least budget gets through it in longestWork.
	longestWork = 7 * 24 * time.Hour
	// The work is paced to end with sparePart of its time left, for the indexes and for estimates that were too low.
	sparePart = 0.1
)

// Schedule is the work of a copy and its sweep, in bytes of the budget, and the time that there is for it.
type Schedule struct {
	Whole, Left float64
	// Nodes is the number of nodes that store the live side's rows, or 0 if it does not say.
	Nodes int
	// Within is how long the work may take, or 0, and Elapsed how long ago it began.
	Within, Elapsed time.Duration
}

// Least is the budget that the work has however production fares, in bytes a second.
func (s Schedule) Least() float64 {
	return max(FloorBytesPerSecond*float64(max(s.Nodes, 1)), s.Whole/longestWork.Seconds())
}

// Needed is the budget that ends the work in time, or 0 if no time is set. Work that is late, such as a
// table that is copied again next month, is not rushed: it has the pace that would have done the whole in time.
func (s Schedule) Needed() float64 {
	if s.Within <= 0 {
		return 0
	}
	within, left := s.Within.Seconds(), (s.Within - s.Elapsed).Seconds()
	if left <= 0 {
		return s.Whole / within
	}
	return s.Left / max(left-sparePart*within, sparePart*left)
}

// Floor is the larger of Least and Needed.
func (s Schedule) Floor() float64 { return max(s.Least(), s.Needed()) }
