package numbers

import (
	"math"
	"testing"
)

func TestSpareNumbersLeaveRoomInTheColumn(t *testing.T) {
	for _, finished := range []bool{false, true} {
		s := newSides(30_000, 1, math.MaxInt64)
		if s.sequence.Fit = new(int64(math.MaxInt16)); finished {
			s.finish(t)
		}
		for range 20 {
			d := dispenser(t, s.keeper(1))
			for range 10 {
				_, err := d.Next(t.Context(), "s", 1)
				must(t, err)
			}
		}
		if s.stored.Last >= math.MaxInt16 {
			t.Errorf("finished %t: 200 numbers took the counter to %d", finished, s.stored.Last)
		}
		next(t, s.keeper(1), 5000) // Those that are asked for are given, as nextval would.
	}
}

func TestACounterKeepsItsFitWhileTheSourceCannotTell(t *testing.T) {
	s := newSides(30_000, 1, math.MaxInt64)
	s.sequence.Fit = new(int64(math.MaxInt16))
	next(t, s.keeper(1), 1)
	s.sequence.Fit, s.sequence.FitUnknown = nil, true
	for range 5 {
		next(t, s.keeper(1), 1)
	}
	if s.stored.Last >= math.MaxInt16 {
		t.Errorf("6 numbers took the counter to %d", s.stored.Last)
	}
}
