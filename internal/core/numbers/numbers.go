// Package numbers gives out the source's sequences' numbers while the target is live.
//
// Until finish, a counter on the target gives only numbers that it has first drawn from the sequence itself. So the source is
// always past them, and no switch has anything to do in its pause, even one that cannot read the target. A counter draws well ahead,
// to outlast an outage of the source. From finish on it counts by itself.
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
	// A counter keeps as many numbers spare as it has given since the cutover, within these bounds. A rollback skips them.
	leastSpare, mostSpare = 1000, 50_000_000
	// ShareOfRest is what part of the numbers that a sequence has left may be spare.
	ShareOfRest = 16
	// mostRuns bounds the size of a counter whose sequence others draw from too.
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
	// Source is nil where the migration has finished.
	Source side.Drawer
	Target side.CounterStore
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
	return c.FinishedBy != "" && (k.Source == nil || c.FinishedBy == k.Migration)
}

// join returns a counter with what the source has said of its sequence.
func (k Keeper) join(c, source side.Counter) side.Counter {
	binding := k.binding(c)
	if !k.current(c) || c.Step != source.Step {
		c.Spare, c.Given, c.Migration, c.Epoch = nil, 0, k.Migration, k.Epoch
	}
	c.Sequence, c.Step, c.End, c.Cycles, c.Spare = source.Sequence, source.Step, source.End, source.Cycles, slices.Clone(c.Spare)
	for _, run := range source.Spare {
		if binding && !ahead(c, run.First) { // Another draw has overtaken this one, or the source has gone back.
			continue
		} else if i := len(c.Spare) - 1; i >= 0 && c.Spare[i].First+c.Spare[i].Count*c.Step == run.First {
			c.Spare[i].Count += run.Count
		} else {
			c.Spare = append(c.Spare, run)
		}
	}
	if !binding || ahead(c, source.Last) {
		c.Last = source.Last
	}
	return c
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

// take returns at least one number and at most count, and the counter as it then stands.
func (k Keeper) take(ctx context.Context, sequence string, count int64) ([]side.Run, side.Counter, error) {
	for {
		was, err := k.load(ctx, sequence)
		if err != nil {
			return nil, was, err
		}
		var runs []side.Run
		now := was
		switch {
		case k.own(was) && Left(was) == 0:
			err = ErrExhausted
		case k.own(was):
			n := int64(min(uint64(count), max(1, Left(was)/ShareOfRest)))
			runs, now.Last = []side.Run{{First: was.Last + was.Step, Count: n}}, was.Last+n*was.Step
		case k.current(was) && len(was.Spare) > 0:
			runs, now.Spare = cut(was.Spare, was.Step, count)
			now.Given += total(runs)
		case k.Source == nil:
			err = side.ErrNoSequence
		default:
			err = k.reserve(ctx, was, min(max(count, leastSpare), drawsAtOnce))
		}
		swapped := false
		if runs != nil {
			swapped, err = k.swap(ctx, was, now)
		}
		if err != nil {
			return nil, was, err
		} else if swapped {
			return runs, now, nil
		}
	}
}

// reserve draws from the source, and adds that to a counter's spare numbers.
func (k Keeper) reserve(ctx context.Context, c side.Counter, count int64) error {
	var after *int64
	if k.binding(c) {
		after = new(c.Last)
	}
	drawn, err := k.Source.Draw(ctx, c.Sequence, count, after)
	if err == nil && len(drawn.Spare) == 0 {
		return ErrExhausted
	}
	for swapped := false; err == nil && !swapped; {
		if c, err = k.load(ctx, c.Sequence); err != nil || k.own(c) {
			break
		}
		swapped, err = k.swap(ctx, c, k.join(c, drawn))
	}
	return err
}

// wanted returns how many numbers a counter should have spare.
func (k Keeper) wanted(c side.Counter) int64 {
	if k.Source == nil || k.own(c) || !k.current(c) || len(c.Spare) >= mostRuns {
		return 0
	}
	return int64(min(uint64(max(c.Given, leastSpare)), mostSpare, Left(c)/ShareOfRest))
}

// refill reserves until a counter has the spare numbers that it should.
func (k Keeper) refill(ctx context.Context, sequence string) error {
	for {
		c, err := k.load(ctx, sequence)
		lacking := k.wanted(c) - total(c.Spare)
		if err != nil || lacking <= 0 {
			return err
		}
		if err := k.reserve(ctx, c, min(lacking, drawsAtOnce)); err != nil {
			return err
		}
	}
}
