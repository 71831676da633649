package numbers

import (
	"cmp"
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
	// Handed is set once the migration's finish has left the sequence to its counter.
	Handed *Terms `json:"handed,omitempty"`
}

// Terms has the rest of what it takes to make a counter again.
type Terms struct {
	End    int64  `json:"end"`
	Cycles bool   `json:"cycles,omitempty"`
	Fit    *int64 `json:"fit,omitempty"`
}

// Witness keeps marks apart from both sides. It stores what its mark becomes With a new one, and returns the one that it had before.
type Witness func(context.Context, Mark) (Mark, error)

// Covers reports whether m reaches as far as another mark of its sequence. The sequence may have been restarted before a later cutover.
func (m Mark) Covers(other Mark) bool {
	return m.Step != 0 && m.Step > 0 == (other.Step > 0) && m.Epoch >= other.Epoch && !ahead(side.Counter{Step: m.Step, Last: m.Last}, other.Last)
}

// With returns a mark that reaches as far as both. It is m itself if the other has no news, as one with no Step never has.
func (m Mark) With(other Mark) Mark {
	handed := cmp.Or(m.Handed, other.Handed)
	if other.Step != 0 && !m.Covers(other) {
		other.Epoch = max(other.Epoch, m.Epoch)
		m = other
	}
	m.Handed = handed
	return m
}

func markOf(c side.Counter, last int64) Mark {
	m := Mark{Migration: c.Migration, Sequence: c.Sequence, Epoch: c.Epoch, Step: c.Step, Last: last}
	if c.FinishedBy == c.Migration {
		m.Handed = &Terms{c.End, c.Cycles, c.Fit}
	}
	return m
}

// counter is the reverse of markOf, for a mark that is Handed.
func (m Mark) counter() side.Counter {
	return side.Counter{Sequence: m.Sequence, Last: m.Last, Step: m.Step, End: m.Handed.End, Cycles: m.Handed.Cycles, Fit: m.Handed.Fit, Epoch: m.Epoch, FinishedBy: m.Migration}
}

// recall returns the witness's mark, and tells it nothing.
func (k Keeper) recall(ctx context.Context, migration, sequence string) (Mark, error) {
	heard, err := k.Witness(ctx, Mark{Migration: migration, Sequence: sequence})
	if err != nil {
		return heard, fmt.Errorf("ask the control nodes about the numbers: %w", err)
	}
	return heard, nil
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
