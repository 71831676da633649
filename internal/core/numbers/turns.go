package numbers

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/side"
)

// This file has what the leader does for all counters at once: after a cutover, and before a rollback.

// Set gives each sequence a counter. It reserves nothing, so a sequence that nobody draws from loses no number.
func (k Keeper) Set(ctx context.Context) error {
	sequences, err := k.Source.LastNumbers(ctx)
	for swapped := len(sequences) == 0; err == nil && !swapped; {
		var stored, was, now []side.Counter
		if stored, err = k.Target.Counters(ctx); err != nil {
			break
		}
		counters := byName(stored)
		for _, sequence := range sequences {
			if c := counters[sequence.Sequence]; !k.current(c) && !k.leftAlone(c, sequence) {
				next, _ := k.join(c, sequence)
				was, now = append(was, c), append(now, next)
			}
		}
		if len(now) == 0 {
			break
		}
		swapped, err = k.Target.SwapCounters(ctx, was, now)
	}
	return err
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
