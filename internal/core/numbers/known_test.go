package numbers

import (
	"fmt"
	"math"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// repeated fails if a gateway that has just started gives a number up to one that was given.
func repeated(t *testing.T, s *sides, given int64) error {
	if drawn, err := dispenser(t, s.ended()).Next(t.Context(), "s", 1); err == nil && drawn[0] <= given {
		return fmt.Errorf("%d was given again", drawn[0])
	}
	return nil
}

func TestSequenceThatBothDrawFromRepeatsNoNumberWhileTheSourceIsAway(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	next(t, s.keeper(1), 1)
	s.sequence.Last++
	s.sourceDown = true
	must(t, s.alone(1).HandOver(t.Context()))
	knownbug.Expect(t, "a counter that takes over without the source misses what SQL has drawn", "given again", repeated(t, s, s.sequence.Last))
}

func TestRestoreOfTheCounterAndTheWitnessGivesNoNumberAgain(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	s.finish(t)
	counter, mark := s.stored, s.heard
	given := next(t, s.ended(), 1)[0]
	s.stored, s.heard = counter, mark
	knownbug.Expect(t, "nothing that saw a number outlasts a restore of the target and the control nodes", "given again", repeated(t, s, given))
}
