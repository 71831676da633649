package numbers

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
)

var errDown = errors.New("down")

// sides is one sequence, and the store of its counter.
type sides struct {
	mu               sync.Mutex
	sequence, stored side.Counter
	sourceDown       bool
	// lossy has some swaps fail, before or after they are made.
	lossy bool
	// deaf has the source pass no number that it is told to.
	deaf  bool
	draws int
	// closed has the sequence give no more.
	closed bool
	// held keeps it from being closed.
	held bool
	// heard is what the witness keeps.
	heard       Mark
	witnessDown bool
}

func newSides(last, step, end int64) *sides {
	return &sides{sequence: side.Counter{Sequence: "s", Last: last, Step: step, End: end}}
}

func (s *sides) LastNumbers(context.Context) ([]side.Counter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sequence := s.sequence
	if s.closed {
		sequence.FinishedBy = "m"
	} else {
		sequence.Drawn = new(sequence.Last)
	}
	return []side.Counter{sequence}, nil
}

func (s *sides) Draw(_ context.Context, name string, count int64, after *int64) (side.Counter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sourceDown {
		return side.Counter{}, errDown
	} else if name != s.sequence.Sequence {
		return side.Counter{}, side.ErrNoSequence
	}
	if s.closed {
		closed := s.sequence
		closed.FinishedBy = "m"
		return closed, nil
	}
	if s.draws++; after != nil && !s.deaf && ahead(s.sequence, *after) {
		s.sequence.Last = *after
	}
	run := side.Run{First: s.sequence.Last + s.sequence.Step, Count: int64(min(uint64(count), Left(s.sequence)))}
	s.sequence.Last += run.Count * s.sequence.Step
	drawn := s.sequence
	if run.Count > 0 {
		drawn.Spare = []side.Run{run}
	}
	return drawn, nil
}

func (s *sides) CloseSequence(_ context.Context, given side.Counter) (side.Counter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.held {
		return given, errDown
	} else if !s.closed && ahead(s.sequence, given.Last) {
		s.sequence.Last = given.Last
	}
	s.closed = true
	return s.sequence, nil
}

// finish hands over a sequence that has stood still since the cutover.
func (s *sides) finish(t *testing.T) {
	t.Helper()
	must(t, s.keeper(1).Set(t.Context()))
	must(t, s.keeper(1).HandOver(t.Context()))
}

func (s *sides) witness(_ context.Context, mark Mark) (Mark, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.heard
	if s.witnessDown {
		return Mark{}, errDown
	}
	s.heard = before.With(mark)
	return before, nil
}

func (s *sides) Counters(_ context.Context, names ...string) ([]side.Counter, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stored.Revision == 0 || len(names) > 0 && !slices.Contains(names, s.stored.Sequence) {
		return nil, nil
	}
	return []side.Counter{s.stored}, nil
}

func (s *sides) SwapCounters(_ context.Context, was, now []side.Counter) (bool, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.lossy && rand.N(10) == 0 {
		return false, errDown
	} else if was[0].Revision != s.stored.Revision {
		return false, nil
	}
	s.stored = now[0]
	if s.stored.Revision++; s.lossy && rand.N(10) == 0 {
		return false, errDown
	}
	return true, nil
}

func (s *sides) keeper(epoch uint64) Keeper {
	return Keeper{Migration: "m", Epoch: epoch, Source: s, Target: s, Witness: s.witness}
}

// alone is a keeper that has no source.
func (s *sides) alone(epoch uint64) Keeper {
	k := s.keeper(epoch)
	k.Source = nil
	return k
}

// dispenser refills at once, so that a test knows what is spare.
func dispenser(t *testing.T, k Keeper) *Dispenser {
	return &Dispenser{Keeper: k, Go: func(refill func(context.Context)) { refill(t.Context()) }}
}

func next(t *testing.T, k Keeper, count int64) []int64 {
	t.Helper()
	drawn, err := dispenser(t, k).Next(t.Context(), "s", count)
	if err != nil || int64(len(drawn)) != count {
		t.Fatalf("got %d numbers of %d: %v", len(drawn), count, err)
	}
	return drawn
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func insist(try func() error) {
	if errors.Is(try(), errDown) {
		insist(try)
	}
}

func TestNoNumberIsGivenTwiceThoughDispensersMissSwitchesAndSwapsFail(t *testing.T) {
	for round := range 4 {
		s, drawsFirst := []*sides{newSides(0, 1, math.MaxInt64), newSides(math.MaxInt64, -7, math.MinInt64)}[round%2], round < 2
		s.lossy = true
		var given sync.Map
		note := func(drawn []int64) {
			for _, n := range drawn {
				if _, again := given.LoadOrStore(n, true); again {
					t.Errorf("%d was given twice", n)
				}
			}
		}
		var dispensers []*Dispenser
		for epoch := uint64(1); epoch < 20; epoch += 2 {
			live, _ := s.Draw(t.Context(), "s", 10, nil)
			note(Spell(nil, live.Spare, live.Step))
			dispensers = append(dispensers, dispenser(t, s.keeper(epoch)), dispenser(t, s.keeper(epoch)))
			var all sync.WaitGroup
			all.Go(func() { _ = s.keeper(epoch).Set(t.Context()) })
			if epoch == 19 && drawsFirst { // Only one that a gateway has drawn from is sure to be handed over.
				insist(func() error {
					drawn, err := dispenser(t, s.keeper(epoch)).Next(t.Context(), "s", 1)
					note(drawn)
					return err
				})
			}
			if epoch == 19 {
				all.Go(func() { insist(func() error { return s.keeper(epoch).HandOver(t.Context()) }) })
			}
			for _, d := range dispensers {
				all.Go(func() {
					for range 10 {
						insist(func() error { drawn, err := d.Next(t.Context(), "s", 1+rand.Int64N(200)); note(drawn); return err })
					}
				})
			}
			all.Wait()
		}
		if s.lossy = false; !drawsFirst { // The hand-over raced the counter's setting, and may have left the sequence open.
			must(t, s.keeper(19).HandOver(t.Context()))
		}
		note(next(t, s.alone(0), 5000))
	}
}

func TestASequenceThatNobodyDrawsFromLosesNoNumber(t *testing.T) {
	s := newSides(40, 2, 1000)
	s.finish(t)
	if drawn := next(t, s.alone(0), 2); s.sequence.Last != 40 || !slices.Equal(drawn, []int64{42, 44}) {
		t.Errorf("the sequence is at %d, and the counter gave %v", s.sequence.Last, drawn)
	}
}

func TestFinishWithoutTheSourceLeavesOutACounterFromAnEarlierCutover(t *testing.T) {
	s := newSides(0, 1, 1000)
	next(t, s.keeper(1), 1)
	must(t, s.alone(3).HandOver(t.Context()))
	if drawn, err := dispenser(t, s.alone(0)).Next(t.Context(), "s", 1); !errors.Is(err, side.ErrNoSequence) {
		t.Errorf("got %v, %v", drawn, err)
	}
}

func TestADispenserOutlastsTheSourceForAtLeastHalfOfWhatItHasGiven(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	d := dispenser(t, s.keeper(1))
	for range 30 {
		_, err := d.Next(t.Context(), "s", 10_000)
		must(t, err)
	}
	if skipped := s.sequence.Last - 300_000; skipped > 300_000 {
		t.Errorf("a rollback would skip %d", skipped)
	}
	s.sourceDown = true
	_, err := d.Next(t.Context(), "s", 150_000)
	must(t, err)
	if _, err := d.Next(t.Context(), "s", 150_001); !errors.Is(err, errDown) {
		t.Errorf("past what was reserved: %v", err)
	}
}

func TestARestoreOfTheTargetGivesNoNumberAgain(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	next(t, s.keeper(1), 1)
	backup := s.stored
	given := next(t, s.keeper(1), 1)[0]
	s.stored = backup
	after := next(t, s.keeper(1), 1)[0]
	s.stored = backup
	must(t, s.keeper(1).HandOver(t.Context()))
	if last := next(t, s.alone(0), 1)[0]; after <= given || last <= after {
		t.Errorf("%d was followed by %d, and after finish by %d", given, after, last)
	}
}

func TestARestoreAfterFinishGivesNoNumberAgain(t *testing.T) {
	for _, s := range []*sides{newSides(0, 1, math.MaxInt64), newSides(0, -3, math.MinInt64)} {
		s.finish(t)
		backup, running := s.stored, dispenser(t, s.alone(0))
		given, err := running.Next(t.Context(), "s", 1)
		must(t, err)
		s.stored = backup
		given = append(given, next(t, s.alone(0), 3*leastSpare)...)
		s.stored = backup
		more, err := running.Next(t.Context(), "s", 3*leastSpare)
		must(t, err)
		given = append(given, more...)
		if slices.Sort(given); len(slices.Compact(given)) != 6*leastSpare+1 {
			t.Error("a number was given twice")
		}
	}
}

func TestFinishWithoutTheSourceTakesARestoredCounterPastWhatWasGiven(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	must(t, s.keeper(1).Set(t.Context()))
	backup := s.stored
	next(t, s.keeper(1), 10)
	s.stored = backup
	must(t, s.alone(1).HandOver(t.Context()))
	if s.stored.Last != s.sequence.Last || s.stored.FinishedBy == "" {
		t.Errorf("the counter is %+v, and %d were reserved", s.stored, s.sequence.Last)
	}
}

func TestOnlySpareNumbersAreGivenWhileTheWitnessIsDown(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	s.finish(t)
	d := dispenser(t, s.alone(0))
	_, err := d.Next(t.Context(), "s", 1)
	must(t, err)
	s.witnessDown = true
	_, err = d.Next(t.Context(), "s", leastSpare)
	must(t, err)
	if drawn, err := d.Next(t.Context(), "s", 1); !errors.Is(err, errDown) {
		t.Errorf("got %v, %v", drawn, err)
	}
}

func TestFinishLeavesOpenASequenceThatOnlyTheSourceDrawsFrom(t *testing.T) {
	for name, c := range map[string]struct {
		draw  func(*sides)
		stays bool
	}{
		"nobody":     {func(*sides) {}, false},
		"the source": {func(s *sides) { s.sequence.Last++ }, true},
		"both":       {func(s *sides) { next(t, s.keeper(1), 1); s.sequence.Last++ }, false},
		"a gateway, before a restore": {func(s *sides) {
			backup := s.stored
			next(t, s.keeper(1), 1)
			s.stored = backup
		}, false},
		"a gateway, and the source after a finish without it": {func(s *sides) {
			next(t, s.keeper(1), 1)
			must(t, s.alone(1).HandOver(t.Context()))
			s.sequence.Last++
			must(t, s.keeper(1).CloseAgain(t.Context()))
		}, false},
	} {
		s := newSides(7, 1, math.MaxInt64)
		must(t, s.keeper(1).Set(t.Context()))
		c.draw(s)
		for range 2 {
			must(t, s.keeper(1).HandOver(t.Context()))
			if s.closed == c.stays || s.stored.FinishedBy == "" != c.stays {
				t.Errorf("%s drew: closed is %v, and the counter %+v", name, s.closed, s.stored)
			}
		}
	}
}

func TestASharedSequenceStaysWithTheSource(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	s.sequence.SharedWith = "archive"
	must(t, s.keeper(1).Set(t.Context()))
	for draws := range 2 {
		if fates, err := s.keeper(1).Fates(t.Context()); err != nil || fates[0].Goes || fates[0].Needed != (draws > 0) {
			t.Errorf("after %d draws, its fate is %+v: %v", draws, fates, err)
		}
		next(t, s.keeper(1), 1)
	}
	for _, k := range []Keeper{s.keeper(1), s.alone(1)} {
		must(t, k.HandOver(t.Context()))
		if drawn, err := dispenser(t, s.alone(0)).Next(t.Context(), "s", 1); !errors.Is(err, side.ErrNoSequence) {
			t.Errorf("got %v, %v", drawn, err)
		}
	}
}

func TestASourceThatHasGoneBackPassesTheCounter(t *testing.T) {
	s := newSides(0, 1, math.MaxInt64)
	next(t, s.keeper(1), leastSpare)
	s.sequence.Last = 0
	drawn := next(t, s.keeper(1), 3*leastSpare)
	if !slices.IsSorted(drawn) || drawn[0] <= leastSpare {
		t.Errorf("the counter went on from %d", drawn[0])
	}
	s.sequence.Last = 0
	must(t, s.keeper(1).Honour(t.Context(), []side.Counter{s.stored}))
	if s.sequence.Last < slices.Max(drawn) {
		t.Errorf("a rollback would go on from %d", s.sequence.Last)
	}
}

func TestASourceThatHasGoneBackIsToldOnceOrElseDrawnPastTheCounter(t *testing.T) {
	for _, deaf := range []bool{false, true} {
		s := newSides(50, 1, math.MaxInt64)
		must(t, s.keeper(1).Set(t.Context()))
		s.sequence.Last, s.deaf = 0, deaf
		if runs, _, err := s.keeper(1).take(t.Context(), "s", order{needed: 1}); err != nil || runs[0].First != 51 || !deaf && s.draws != 1 {
			t.Errorf("got %v in %d draws: %v", runs, s.draws, err)
		}
	}
}

func TestALaterCutoverFollowsASequenceThatWasRestarted(t *testing.T) {
	s := newSides(5000, 1, math.MaxInt64)
	next(t, s.keeper(1), 1)
	s.sequence.Last = 7
	if drawn := next(t, s.keeper(3), 1); drawn[0] != 8 {
		t.Errorf("got %v", drawn)
	}
}

func TestASequenceEnds(t *testing.T) {
	for _, finished := range []bool{false, true} {
		s := newSides(math.MaxInt64-7, 2, math.MaxInt64)
		if finished {
			s.finish(t)
		}
		if drawn := next(t, s.keeper(1), 3); drawn[2] != math.MaxInt64-1 {
			t.Errorf("got %v", drawn)
		}
		if drawn, err := dispenser(t, s.keeper(1)).Next(t.Context(), "s", 1); !errors.Is(err, ErrExhausted) {
			t.Errorf("got %v, %v", drawn, err)
		}
	}
}

func TestAnOutageOfTheWitnessUsesUpNoNumbers(t *testing.T) {
	for _, finished := range []bool{false, true} {
		s := newSides(0, 1, math.MaxInt32)
		if finished {
			s.finish(t)
		}
		d := dispenser(t, s.keeper(1))
		s.witnessDown = true
		for range 100 {
			if drawn, err := d.Next(t.Context(), "s", 10); !errors.Is(err, errDown) {
				t.Fatalf("got %v, %v", drawn, err)
			}
		}
		s.witnessDown = false
		if drawn, err := d.Next(t.Context(), "s", 10); err != nil || drawn[0] != 1 {
			t.Errorf("finished %t: after the outage came %v, %v", finished, drawn, err)
		}
	}
}

func TestNumbersThatWaitedForTheWitnessAreDroppedIfARestoreGaveThemToAnother(t *testing.T) {
	s := newSides(0, 1, math.MaxInt32)
	s.finish(t)
	d, backup := dispenser(t, s.alone(0)), s.stored
	s.witnessDown = true
	if drawn, err := d.Next(t.Context(), "s", 1); !errors.Is(err, errDown) {
		t.Fatalf("got %v, %v", drawn, err)
	}
	s.witnessDown, s.stored = false, backup
	given := next(t, s.alone(0), 1)[0]
	if drawn, err := d.Next(t.Context(), "s", 1); err != nil || drawn[0] <= given {
		t.Errorf("%d was followed by %v, %v", given, drawn, err)
	}
}
