// Package numbers gives out the source's sequences' numbers while the target is live.
//
// Until finish has handed a sequence over, only numbers are given that have first been drawn from the sequence itself. So the source is always past them, and no switch
// has anything to do in its pause, even one that cannot read the target. A Dispenser draws well ahead, to outlast an outage of the source.
// It keeps those numbers in memory, where no restore of the target brings them back. The counter notes the furthest, and from then on counts by itself.
// A restore takes the counter back, so a Witness hears of every number before it is given.
//
// Every change to a counter is a compare-and-set, so any number of processes may use it.
package numbers

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// A Dispenser keeps as many numbers spare as it has given, within these bounds. A rollback skips them.
	leastSpare, mostSpare = 1000, 50_000_000
	// ShareOfRest is what part of the numbers that a sequence has left may be spare.
	ShareOfRest = 16
	// mostRuns bounds the size of a block whose sequence others draw from too.
	mostRuns = 1000
	// drawsAtOnce take the source about a tenth of a second.
	drawsAtOnce = 100_000
)

// ErrExhausted says that a sequence has reached its end.
var ErrExhausted = errors.New("the sequence has no numbers left")

// Keeper works the counters of the time since one cutover.
type Keeper struct {
	Migration string
	Epoch     uint64
	// Waves is set where the sequences' tables are the target's for good. It has the migrations that may have handed them over, oldest first.
	Waves []string
	// Source is nil where there is none to be had.
	Source side.Drawer
	Target side.CounterStore
	// Witness is needed to give numbers, and to hand over.
	Witness Witness
}

// Left returns how many numbers follow a counter's last.
func Left(c side.Counter) uint64 {
	switch {
	case !ahead(c, c.End):
		return 0
	case c.Step > 0:
		return (uint64(c.End) - uint64(c.Last)) / uint64(c.Step)
	}
	return (uint64(c.Last) - uint64(c.End)) / -uint64(c.Step)
}

// spare returns how many of a counter's numbers may be taken before anyone asks for them.
func spare(c side.Counter) int64 {
	if c.Fit != nil && ahead(c, *c.Fit) {
		c.End = *c.Fit
	}
	return int64(Left(c) / ShareOfRest)
}

func ahead(c side.Counter, n int64) bool { return c.Step > 0 && n > c.Last || c.Step < 0 && n < c.Last }

func total(runs []side.Run) (n int64) {
	for _, run := range runs {
		n += run.Count
	}
	return n
}

// cut splits runs after so many numbers, and leaves them as they are.
func cut(runs []side.Run, step, count int64) (head, rest []side.Run) {
	for i, run := range runs {
		if count < run.Count {
			if count > 0 {
				head = append(head, side.Run{First: run.First, Count: count})
			}
			return head, slices.Concat([]side.Run{{First: run.First + count*step, Count: run.Count - count}}, runs[i+1:])
		}
		head, count = append(head, run), count-run.Count
	}
	return head, nil
}

// Spell appends the numbers of some runs.
func Spell(numbers []int64, runs []side.Run, step int64) []int64 {
	for _, run := range runs {
		for i := range run.Count {
			numbers = append(numbers, run.First+i*step)
		}
	}
	return numbers
}

// current reports whether the source has stood by ever since a counter was set. Otherwise its sequence may have been restarted.
func (k Keeper) current(c side.Counter) bool { return c.Migration == k.Migration && c.Epoch >= k.Epoch }

// binding reports whether no number up to a counter's last may be given again.
func (k Keeper) binding(c side.Counter) bool {
	return (k.current(c) || c.FinishedBy != "") && !c.Cycles
}

// own reports whether a counter needs the source no more.
func (k Keeper) own(c side.Counter) bool {
	return c.FinishedBy != "" && (k.Source == nil || k.Waves != nil || c.FinishedBy == k.Migration)
}

// leftAlone reports whether an earlier wave has handed over a sequence that is still open, and for which this one has no use.
func (k Keeper) leftAlone(c, sequence side.Counter) bool {
	return c.FinishedBy != "" && !k.current(c) && !sequence.Tied
}

// join returns a counter with what the source has said of its sequence, and those of the source's spare numbers that may be given.
func (k Keeper) join(c, source side.Counter) (_ side.Counter, runs []side.Run) {
	binding := k.binding(c)
	if !k.current(c) || c.Step != source.Step {
		c.Given, c.Migration, c.Epoch = 0, k.Migration, k.Epoch
	}
	c.Sequence, c.Step, c.End, c.Cycles, c.SharedWith = source.Sequence, source.Step, source.End, source.Cycles, source.SharedWith
	if !source.FitUnknown {
		c.Fit = source.Fit
	}
	for _, run := range source.Spare {
		if !binding || ahead(c, run.First) { // Otherwise another draw has overtaken this one, or the source has gone back.
			runs = append(runs, run)
		}
	}
	if c.Given += total(runs); !binding || ahead(c, source.Last) {
		c.Last = source.Last
	}
	return c, runs
}

func (k Keeper) load(ctx context.Context, sequence string) (side.Counter, error) {
	found, err := k.Target.Counters(ctx, sequence)
	if len(found) == 0 {
		return side.Counter{Sequence: sequence}, err
	}
	return found[0], err
}

func (k Keeper) swap(ctx context.Context, was, now side.Counter) (bool, error) {
	return k.Target.SwapCounters(ctx, []side.Counter{was}, []side.Counter{now})
}

// order asks for numbers: those that a caller waits for, or as many as are wanted if the rest may be spare.
type order struct{ needed, wanted int64 }

// take returns at least one number and at most as many as are ordered, and the counter as it then stands.
// If only the witness fails, it returns them with the error, and they may not be given yet.
func (k Keeper) take(ctx context.Context, sequence string, o order) ([]side.Run, side.Counter, error) {
	for {
		was, err := k.load(ctx, sequence)
		if err != nil {
			return nil, was, err
		}
		var runs []side.Run
		now, swapped, count := was, false, max(1, o.needed, min(o.wanted, spare(was)))
		switch {
		case k.own(was) && Left(was) == 0:
			err = ErrExhausted
		case k.own(was):
			n := int64(min(uint64(count), max(1, Left(was)/ShareOfRest)))
			runs, now.Last = []side.Run{{First: was.Last + was.Step, Count: n}}, was.Last+n*was.Step
			swapped, err = k.swap(ctx, was, now)
		default:
			runs, now, err = k.reserve(ctx, was, min(count, drawsAtOnce))
			swapped = runs != nil
		}
		if err == nil && swapped && (k.own(now) || !now.Cycles) {
			fresh, err := k.unheardOf(ctx, runs, now)
			if err != nil {
				return runs, now, err
			}
			runs, swapped = fresh, fresh != nil
		}
		if err != nil {
			return nil, was, err
		} else if swapped {
			return runs, now, nil
		}
	}
}

// reserve draws from the source, and returns those numbers once the counter has noted them.
// It returns none if the counter is past them, or if the sequence turns out to have been handed over.
func (k Keeper) reserve(ctx context.Context, c side.Counter, count int64) ([]side.Run, side.Counter, error) {
	if handed, err := k.regain(ctx, c.Sequence); handed || err != nil {
		return nil, c, err
	} else if k.Source == nil {
		return nil, c, side.ErrNoSequence
	}
	var after *int64
	if k.binding(c) {
		after = new(c.Last)
	}
	drawn, err := k.Source.Draw(ctx, c.Sequence, count, after)
	if err == nil && drawn.FinishedBy != "" {
		return nil, c, k.adopt(ctx, drawn)
	} else if err == nil && len(drawn.Spare) == 0 {
		err = ErrExhausted
	}
	for err == nil {
		if c, err = k.load(ctx, c.Sequence); err != nil || k.own(c) {
			break
		}
		now, runs := k.join(c, drawn)
		if swapped, err := k.swap(ctx, c, now); swapped || err != nil {
			return runs, now, err
		}
	}
	return nil, c, err
}
