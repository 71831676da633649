package side

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// The row that a write leaves is known only once the old one has been read. So a target that needs the source's word on some
// rows runs its transactions in memory to find them, asks about all at once, and then runs them with the answers.

// trialRounds bounds the rounds of questions. A refusal changes what the transactions after it leave, which takes another.
const trialRounds = 3

// Trials has the questions that one call of a target's puts to the source. The zero value asks none.
type Trials struct {
	answered map[question]*Trial
	// open has those of the present round. It is nil once there are no more.
	open map[question]*Trial
}

// question is a whole row, and whether its generated columns are wanted.
type question struct {
	table    *record.Table
	row      string
	generate bool
}

// Rehearse returns the answers that run will need, if the call has a source to ask.
func Rehearse(ctx context.Context, run func(Trials)) Trials {
	try := TrierFor(ctx)
	if try == nil {
		return Trials{}
	}
	answered := map[question]*Trial{}
	for range trialRounds {
		open := map[question]*Trial{}
		if run(Trials{answered, open}); len(open) == 0 {
			break
		}
		try(ctx, slices.Collect(maps.Values(open)))
		maps.Copy(answered, open)
	}
	return Trials{answered: answered}
}

// Apply is Op.Apply as the source would store its result. Once a table is no longer migrating, its generated columns are the application's to write.
func (t Trials) Apply(op record.Op, old record.Row, migrating bool) (record.Row, error) {
	row, err := op.Apply(old)
	if err != nil {
		return nil, err
	} else if row = op.WithoutStale(old, row, !migrating); !migrating {
		return computed(op, old, row, true)
	}
	return t.tried(op, old, row)
}

// computed returns the row that an op has made of old, with the generated values that need no source.
func computed(op record.Op, old, row record.Row, trusted bool) (record.Row, error) {
	row, err := op.Compute(old, row, trusted)
	if errors.Is(err, record.ErrNotComputed) && !trusted {
		return nil, fmt.Errorf("%w: %w, and it did not answer", ErrUnavailable, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return row, nil
}

// tried returns the row that an op has made of old as the source would store it.
func (t Trials) tried(op record.Op, old, row record.Row) (record.Row, error) {
	if t.answered == nil || op.Row == nil {
		return computed(op, old, row, false)
	}
	generates, large := op.Table.NeedsComputing(old, row), op.Row.Partial() && op.Table.MayOverfillIndex(old, row)
	if !generates && !large {
		return row, nil
	}
	asked := question{op.Table, string(row), generates}
	switch answer := t.answered[asked]; {
	case answer == nil && t.open == nil:
		return nil, ErrBlocked
	case answer == nil:
		t.open[asked] = &Trial{Table: op.Table, Row: row, Generate: generates}
		return row, nil
	case errors.Is(answer.Err, ErrUnavailable) && !large:
		return computed(op, old, row, false)
	default:
		return answer.Row, answer.Err
	}
}
