package idle

import (
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// stage is an aside whose moves are only noted.
type stage struct {
	aside
	t             *testing.T
	away, failing atomic.Bool
}

func onStage(t *testing.T, shared bool, play func(*stage)) {
	synctest.Test(t, func(t *testing.T) {
		s := &stage{t: t}
		s.shared, s.move = shared, func(aside bool) error {
			if s.failing.Load() {
				return errors.New("not now")
			}
			s.away.Store(aside)
			return nil
		}
		play(s)
	})
}

func (s *stage) after(wait time.Duration, away bool, when string) {
	s.t.Helper()
	time.Sleep(wait)
	if synctest.Wait(); s.away.Load() != away {
		s.t.Errorf("%s, standing aside is %v", when, !away)
	}
}

func TestAProcessStandsAsideOnlyWhileItHasBulkWork(t *testing.T) {
	for _, shared := range []bool{false, true} {
		onStage(t, shared, func(s *stage) {
			s.work()
			s.after(asideFor/2, shared, "during the work")
			s.failing.Store(true)
			s.after(asideFor, shared, "while the kernel refuses")
			s.failing.Store(false)
			s.after(asideTick, false, "after the work")
		})
	}
}

func TestAProcessThatServesKeepsItsPlace(t *testing.T) {
	onStage(t, true, func(s *stage) {
		s.work()
		s.after(0, true, "during the work")
		s.keepPlace()
		s.after(asideTick, false, "after a request")
		s.work()
		s.after(asideTick, false, "with work after a request")
		time.Sleep(placeFor)
		s.work()
		s.after(0, true, "long after the request")
	})
}

func TestAStarvedProcessTakesItsPlaceBack(t *testing.T) {
	onStage(t, true, func(s *stage) {
		s.work()
		s.after(0, true, "during the work")
		s.lookAfter(-2 * starvedAfter)
		s.after(0, false, "after a late look")
	})
}
