package numbers

import (
	"context"
	"log/slog"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has what the leader does for all counters at once: after a cutover, before a rollback, and at finish.

// Set gives each sequence a counter. It reserves nothing, so a sequence that nobody draws from loses no number.
func (k Keeper) Set(ctx context.Context) error {
	sequences, err := k.Source.LastNumbers(ctx)
	if len(sequences) == 0 {
		return err
	}
	return k.setAll(ctx, sequences, false)
}

// HandOver has the counters count by themselves. Without a Source, only those can that have been set since the cutover.
// A sequence that the source still uses stays there. The others are closed first, unless they repeat their numbers anyway.
func (k Keeper) HandOver(ctx context.Context) error {
	if k.Source == nil {
		if err := k.catchUp(ctx); err != nil {
			return err
		}
		return k.setAll(ctx, nil, true)
	}
	sequences, err := k.Source.LastNumbers(ctx)
	if len(sequences) == 0 {
		return err
	}
	staying, err := k.staying(ctx, sequences)
	if err == nil {
		err = k.Source.CloseSequences(ctx, slices.DeleteFunc(sequences, func(c side.Counter) bool { return staying[c.Sequence] || c.Cycles }))
	}
	if err == nil {
		sequences, err = k.Source.LastNumbers(ctx)
	}
	if err != nil {
		return err
	}
	return k.setAll(ctx, slices.DeleteFunc(sequences, func(c side.Counter) bool { return staying[c.Sequence] }), true)
}

// staying returns the sequences that a table of the source shares, and those that have given numbers since the cutover, but none to a gateway.
func (k Keeper) staying(ctx context.Context, sequences []side.Counter) (map[string]bool, error) {
	stored, err := k.Target.Counters(ctx)
	counters, staying := byName(stored), map[string]bool{}
	for _, sequence := range sequences {
		c := counters[sequence.Sequence]
		staying[sequence.Sequence] = sequence.SharedWith != ""
		if err != nil || staying[sequence.Sequence] || !k.current(c) || k.own(c) || c.Given > 0 || c.Cycles || sequence.Drawn == nil || !ahead(c, *sequence.Drawn) {
			continue
		}
		// A restore may have taken the counter back to before a gateway's first draw.
		var heard Mark
		if heard, err = k.Witness(ctx, markOf(c, c.Last)); err == nil && !heard.Covers(markOf(c, c.Last+c.Step)) {
			staying[c.Sequence] = true
			slog.Warn("a sequence stays with the source, where it has been drawn from since the cutover", "sequence", c.Sequence)
		}
	}
	return staying, err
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

func (k Keeper) setAll(ctx context.Context, sequences []side.Counter, finish bool) (err error) {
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
