package numbers

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file passes sequences from the source to their counters, one by one. Each is first closed, so it never has two owners.
// Its comment, its counter and its mark then say who owns it, and any of them brings back what a restore takes from another.

// handedAtOnce bounds the sequences that are waited for at one time.
const handedAtOnce = 4

// Fate says what HandOver would do with a sequence that is still the source's.
type Fate struct {
	side.Counter
	// Needed says that a gateway has drawn from it since the cutover, and Goes that it is left to its counter.
	Needed, Goes bool
}

// Fates returns those of the source's sequences that have not been handed over.
// One that no gateway has drawn from goes only if nothing is left to use it: no table stays, and it is seen to have stood still since the cutover.
func (k Keeper) Fates(ctx context.Context) (fates []Fate, _ error) {
	sequences, err := k.Source.LastNumbers(ctx)
	if len(sequences) == 0 {
		return nil, err
	}
	stored, err := k.Target.Counters(ctx)
	if err != nil {
		return nil, err
	}
	counters := byName(stored)
	for _, s := range sequences {
		c := counters[s.Sequence]
		if k.own(c) || k.leftAlone(c, s) {
			continue
		}
		needed, err := k.drawnFrom(ctx, s.Sequence, c)
		if err != nil {
			return nil, err
		}
		unused := s.Beside == "" && k.current(c) && s.Drawn != nil && !ahead(c, *s.Drawn)
		free := s.SharedWith == "" && (s.Cycles || s.Grant == "" && (needed || unused))
		fates = append(fates, Fate{s, needed, free || s.FinishedBy != ""})
	}
	return fates, nil
}

// drawnFrom reports whether a gateway has had numbers since the cutover. A restore may have taken the counter back to before that.
func (k Keeper) drawnFrom(ctx context.Context, sequence string, c side.Counter) (bool, error) {
	if k.current(c) && c.Given > 0 {
		return true, nil
	}
	heard, err := k.recall(ctx, k.Migration, sequence)
	if k.current(c) {
		return heard.Covers(markOf(c, c.Last+c.Step)), err
	}
	return heard.Step != 0 && heard.Epoch >= k.Epoch, err
}

// HandOver has the counters of the sequences that go count by themselves. One that fails holds up no other, and is drawn from as before.
// Without a Source, only those go that a gateway has drawn from. Nothing says how far the others have come.
func (k Keeper) HandOver(ctx context.Context) error {
	if k.Source == nil {
		counters, err := k.Target.Counters(ctx)
		counters = slices.DeleteFunc(counters, func(c side.Counter) bool { return !k.current(c) || c.SharedWith != "" })
		return cmp.Or(err, each(counters, func(c side.Counter) error {
			if needed, err := k.drawnFrom(ctx, c.Sequence, c); !needed || err != nil {
				return err
			}
			return k.settle(ctx, c)
		}))
	}
	fates, err := k.Fates(ctx)
	return cmp.Or(err, each(fates, func(f Fate) error {
		if err := k.carryOut(ctx, f); err != nil {
			return fmt.Errorf("sequence %s: %w", f.Sequence, err)
		}
		return nil
	}))
}

// each goes on past a failure, and returns the first.
func each[T any](items []T, do func(T) error) error {
	return cmp.Or(fanout.All(len(items), handedAtOnce, func(i int) error { return do(items[i]) })...)
}

func (k Keeper) carryOut(ctx context.Context, f Fate) (err error) {
	switch {
	case !f.Goes && f.SharedWith == "" && f.Drawn != nil && *f.Drawn != f.Last: // The source is about to forget the numbers that replay has brought.
		_, err = k.Source.Draw(ctx, f.Sequence, 0, &f.Last)
		return err
	case !f.Goes:
		return nil
	case !f.Cycles: // Otherwise it repeats its numbers anyway.
		if f.Counter, err = k.Source.CloseSequence(ctx, f.Counter); err != nil {
			return err
		}
	}
	return k.settle(ctx, f.Counter)
}

// settle leaves a sequence to its counter, which goes on past the sequence and past all that the witness has heard of.
func (k Keeper) settle(ctx context.Context, sequence side.Counter) error {
	for {
		was, err := k.load(ctx, sequence.Sequence)
		if err != nil {
			return err
		}
		now, settled := was, was.FinishedBy == k.Migration
		if !settled {
			now, _ = k.join(was, sequence)
			now.FinishedBy = k.Migration
			if settled, err = k.swap(ctx, was, now); err != nil {
				return err
			}
		}
		if settled {
			_, err = k.unheardOf(ctx, nil, now)
			return err
		}
	}
}

// adopt is settle for a sequence that a finish is known to have handed over, which its counter has not heard of or has forgotten.
func (k Keeper) adopt(ctx context.Context, sequence side.Counter) error {
	k.Migration, k.Epoch = sequence.FinishedBy, sequence.Epoch
	return k.settle(ctx, sequence)
}

// regain reports whether one of the Waves has handed a sequence over, and then brings its counter back.
func (k Keeper) regain(ctx context.Context, sequence string) (bool, error) {
	for _, wave := range k.Waves {
		if heard, err := k.recall(ctx, wave, sequence); err != nil {
			return false, err
		} else if heard.Handed != nil {
			return true, k.adopt(ctx, heard.counter())
		}
	}
	return false, nil
}

// CloseAgain closes the sequences that have been handed over and are open, as on a source that was away at finish or has been restored.
// Their counters then pass what they have given meanwhile. Without a Target it goes by the witness alone.
func (k Keeper) CloseAgain(ctx context.Context) error {
	sequences, err := k.Source.LastNumbers(ctx)
	sequences = slices.DeleteFunc(sequences, func(s side.Counter) bool { return s.Cycles || s.Grant != "" })
	return cmp.Or(err, each(sequences, func(s side.Counter) error {
		heard, err := k.recall(ctx, k.Migration, s.Sequence)
		if err == nil && k.Target != nil {
			var c side.Counter
			if c, err = k.load(ctx, s.Sequence); k.own(c) {
				heard = heard.With(markOf(c, c.Last))
			}
		}
		if err != nil || heard.Handed == nil {
			return err
		}
		if ahead(s, heard.Last) {
			s.Last = heard.Last
		}
		closed, err := k.Source.CloseSequence(ctx, s)
		if err != nil {
			return fmt.Errorf("sequence %s: %w", s.Sequence, err)
		}
		heard.Last = closed.Last
		_, err = k.Witness(ctx, heard)
		return err
	}))
}
