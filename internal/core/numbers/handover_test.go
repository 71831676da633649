package numbers

import (
	"math"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

// ended is a gateway's keeper once the migration has finished.
func (s *sides) ended() Keeper {
	k := s.keeper(5)
	k.Waves = []string{"m"}
	return k
}

func TestAHeldSequenceIsDrawnFromUntilItIsClosed(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	next(t, s.keeper(1), 1)
	s.held = true
	if s.keeper(1).HandOver(t.Context()) == nil || s.stored.FinishedBy != "" {
		t.Fatalf("a sequence that is open has the counter %+v", s.stored)
	}
	given := next(t, s.keeper(1), 1)[0]
	s.held, s.closed = false, true // The leader is lost before it gets to the counter.
	if after := next(t, s.keeper(1), 1)[0]; after <= given || s.stored.FinishedBy != "m" {
		t.Errorf("%d was followed by %d, from the counter %+v", given, after, s.stored)
	}
}

func TestACounterThatIsRestoredToBeforeFinishIsRegained(t *testing.T) {
	for _, backupAt := range []string{"before the cutover", "an earlier cutover", "the last cutover"} {
		for _, survivor := range []string{"the witness", "the source"} {
			s := newSides(0, 1, math.MaxInt64)
			backups := map[string]side.Counter{}
			next(t, s.keeper(1), 1)
			backups["an earlier cutover"] = s.stored
			next(t, s.keeper(3), 1)
			backups["the last cutover"] = s.stored
			must(t, s.keeper(3).HandOver(t.Context()))
			given := next(t, s.ended(), 1)[0]
			if s.stored, s.sourceDown = backups[backupAt], survivor != "the source"; survivor == "the source" {
				s.heard.Handed = nil // as an earlier release left it
			}
			if after := next(t, s.ended(), 1)[0]; after <= given {
				t.Errorf("from %s, by %s: %d was followed by %d", backupAt, survivor, given, after)
			}
		}
	}
}

func TestASequenceThatTheSourceMayNeedStaysOpenAndServesTheGateways(t *testing.T) {
	for name, arrange := range map[string]func(*sides){
		"a table stays":         func(s *sides) { s.sequence.Beside = "archive" },
		"it has no counter":     func(s *sides) { s.stored = side.Counter{} },
		"it may not be closed":  func(s *sides) { s.sequence.Grant = "GRANT" },
		"the source draws once": func(s *sides) { s.sequence.Last++ },
	} {
		s := newSides(7, 1, math.MaxInt64)
		must(t, s.keeper(1).Set(t.Context()))
		arrange(s)
		must(t, s.keeper(1).HandOver(t.Context()))
		if given := next(t, s.ended(), 1)[0]; s.closed || s.stored.FinishedBy != "" || given > s.sequence.Last {
			t.Errorf("%s: closed is %t at %d, and the counter %+v gave %d", name, s.closed, s.sequence.Last, s.stored, given)
		}
		s.sequence.Grant = ""
		if must(t, s.keeper(1).HandOver(t.Context())); !s.closed {
			t.Errorf("%s: a second finish leaves it open, though a gateway has drawn from it", name)
		}
	}
}

func TestACounterPassesWhatAnAbsentSourceHasGiven(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	next(t, s.keeper(1), 1)
	must(t, s.alone(1).HandOver(t.Context()))
	s.sequence.Last = 5000
	byWitness := Keeper{Migration: "m", Source: s, Witness: s.witness}
	must(t, byWitness.CloseAgain(t.Context()))
	if given := next(t, s.ended(), 1)[0]; !s.closed || given <= 5000 {
		t.Errorf("closed is %t, and the counter gave %d", s.closed, given)
	}
}

func TestFinishWithoutTheSourceGuessesNoSequencesPlace(t *testing.T) {
	s := newSides(100, 1, math.MaxInt64)
	must(t, s.keeper(1).Set(t.Context()))
	s.sequence.Last, s.sourceDown = 150, true
	must(t, s.alone(1).HandOver(t.Context()))
	if drawn, err := dispenser(t, s.ended()).Next(t.Context(), "s", 1); err == nil {
		t.Errorf("the source has given up to 150, and the counter gave %v", drawn)
	}
	s.sourceDown = false
	must(t, s.keeper(1).CloseAgain(t.Context()))
	must(t, s.keeper(1).HandOver(t.Context()))
	if given := next(t, s.ended(), 1)[0]; s.closed || given != 151 {
		t.Errorf("once the source is back, closed is %t and the next number %d", s.closed, given)
	}
}

func TestALaterWaveLeavesAloneACounterThatItsTablesDoNotUse(t *testing.T) {
	for _, tied := range []bool{false, true} {
		s := newSides(100, 1, 999_999)
		s.sequence.Cycles = true
		s.finish(t)
		next(t, s.ended(), 5000)
		want, later := s.stored.Last, s.keeper(1)
		if later.Migration, s.sequence.Tied = "later", tied; tied { // The table has been reopened, and moves again.
			want = s.sequence.Last
		}
		must(t, later.Set(t.Context()))
		must(t, later.HandOver(t.Context()))
		if s.stored.Last != want {
			t.Errorf("tied %t: the counter is at %d, want %d", tied, s.stored.Last, want)
		}
	}
}
