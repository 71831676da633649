package numbers

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has what the leader does for all counters at once: after a cutover, before a rollback, and at finish.

// Set gives each sequence a counter. It reserves nothing, so a sequence that nobody draws from loses no number.
func (k Keeper) Set(ctx context.Context) error { return k.setAll(ctx, false) }

// HandOver has the counters count by themselves. Without a Source, only those can that have been set since the cutover.
// A sequence that a table of the source shares stays with that table. The others are closed first, unless they repeat their numbers anyway.
func (k Keeper) HandOver(ctx context.Context) error {
	if k.Source != nil {
		sequences, err := k.Source.LastNumbers(ctx)
		if err == nil {
			err = k.Source.CloseSequences(ctx, slices.DeleteFunc(sequences, func(c side.Counter) bool { return c.SharedWith != "" || c.Cycles }))
		}
		if err != nil {
			return err
		}
	} else if err := k.catchUp(ctx); err != nil {
		return err
	}
	return k.setAll(ctx, true)
}

// Needed returns the sequences that have been drawn from since the cutover, and that HandOver would leave with a table of the source.
func (k Keeper) Needed(ctx context.Context) ([]side.Counter, error) {
	sequences, err := k.Source.LastNumbers(ctx)
	if sequences = slices.DeleteFunc(sequences, func(c side.Counter) bool { return c.SharedWith == "" }); len(sequences) == 0 {
		return nil, err
	}
	stored, err := k.Target.Counters(ctx)
	counters := byName(stored)
	return slices.DeleteFunc(sequences, func(c side.Counter) bool { return !k.current(counters[c.Sequence]) || counters[c.Sequence].Given == 0 }), err
}

func (k Keeper) setAll(ctx context.Context, finish bool) (err error) {
	var sequences []side.Counter
	if k.Source != nil {
		if sequences, err = k.Source.LastNumbers(ctx); len(sequences) == 0 {
			return err
		}
	}
	for swapped := false; err == nil && !swapped; {
		var stored []side.Counter
		if stored, err = k.Target.Counters(ctx); err != nil {
			break
		}
		if was, now := k.changes(stored, sequences, finish); len(now) > 0 {
			swapped, err = k.Target.SwapCounters(ctx, was, now)
		} else {
			break
		}
	}
	return err
}

func (k Keeper) changes(stored, sequences []side.Counter, finish bool) (was, now []side.Counter) {
	counters := byName(stored)
	if k.Source == nil {
		sequences = slices.DeleteFunc(stored, func(c side.Counter) bool { return !k.current(c) })
	}
	for _, sequence := range sequences {
		c := counters[sequence.Sequence]
		if c.FinishedBy == k.Migration || !finish && k.current(c) || finish && sequence.SharedWith != "" {
			continue
		}
		next, _ := k.join(c, sequence)
		if finish {
			next.FinishedBy = k.Migration
		}
		was, now = append(was, c), append(now, next)
	}
	return was, now
}

func byName(counters []side.Counter) map[string]side.Counter {
	named := map[string]side.Counter{}
	for _, c := range counters {
		named[c.Sequence] = c
	}
	return named
}

// Honour takes the sequences past some counters. They are past them already, unless the source has gone back since, as in a failover to a standby that lagged.
func (k Keeper) Honour(ctx context.Context, counters []side.Counter) error {
	used := byName(slices.DeleteFunc(counters, func(c side.Counter) bool { return !k.current(c) || c.Given == 0 || c.Cycles }))
	if len(used) == 0 {
		return nil
	}
	sequences, err := k.Source.LastNumbers(ctx)
	for _, sequence := range sequences {
		if c, ok := used[sequence.Sequence]; ok && err == nil && ahead(sequence, c.Last) {
			_, err = k.Source.Draw(ctx, c.Sequence, 0, &c.Last)
		}
	}
	return err
}
