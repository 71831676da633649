package numbers

import (
	"context"
	"fmt"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Mark says how far a sequence's numbers have been taken since one cutover.
type Mark struct {
	Migration string `json:"migration"`
	Sequence  string `json:"sequence"`
	Epoch     uint64 `json:"epoch"`
	// Step is 0 if none have.
	Step int64 `json:"step"`
	Last int64 `json:"last"`
}

// Witness keeps marks apart from both sides. It stores a mark unless an earlier one covers it, and returns the one that it had before.
type Witness func(context.Context, Mark) (Mark, error)

// Covers reports whether m reaches as far as another mark of its sequence. The sequence may have been restarted before a later cutover.
func (m Mark) Covers(other Mark) bool {
	return m.Step != 0 && m.Step > 0 == (other.Step > 0) && m.Epoch >= other.Epoch && !ahead(side.Counter{Step: m.Step, Last: m.Last}, other.Last)
}

func markOf(c side.Counter, last int64) Mark {
	return Mark{Migration: c.Migration, Sequence: c.Sequence, Epoch: c.Epoch, Step: c.Step, Last: last}
}

// unheardOf tells the witness of a counter, and returns those of its latest runs that nobody can have been given.
// Others may have been if the counter was restored. They are also left out if a later take has reached the witness first.
func (k Keeper) unheardOf(ctx context.Context, runs []side.Run, c side.Counter) (fresh []side.Run, _ error) {
	heard, err := k.Witness(ctx, markOf(c, c.Last))
	if err != nil {
		return nil, fmt.Errorf("note the numbers with the control nodes: %w", err)
	}
	for _, run := range runs {
		if !heard.Covers(markOf(c, run.First)) {
			fresh = append(fresh, run)
		}
	}
	if heard.Covers(markOf(c, c.Last)) {
		err = k.pass(ctx, heard)
	}
	return fresh, err
}

// pass moves a counter up to a mark.
func (k Keeper) pass(ctx context.Context, m Mark) error {
	for {
		was, err := k.load(ctx, m.Sequence)
		if err != nil || was.Migration != m.Migration || was.Last == m.Last || !m.Covers(markOf(was, was.Last)) {
			return err
		}
		now := was
		now.Last = m.Last
		if swapped, err := k.swap(ctx, was, now); swapped || err != nil {
			return err
		}
	}
}

// catchUp takes the counters past all that the witness has heard of.
func (k Keeper) catchUp(ctx context.Context) error {
	counters, err := k.Target.Counters(ctx)
	for _, c := range counters {
		if err == nil && k.current(c) && !c.Cycles {
			_, err = k.unheardOf(ctx, nil, c)
		}
	}
	return err
}
