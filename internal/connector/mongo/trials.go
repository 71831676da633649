package mongo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// The row that a write leaves is known only once the old one has been read. So a group that needs the source's word
// on some rows is run in memory to find them, asks about all at once, and is then run with the answers.

// trialRounds bounds the rounds of questions. A refusal changes what the transactions after it leave, which takes another.
const trialRounds = 3

// trials has a group's questions to the source.
type trials struct {
	// try is nil if there is no source to ask.
	try      func(context.Context, []*side.Trial)
	answered map[question]*side.Trial
	// open has those of the present round. It is nil once there are no more.
	open map[question]*side.Trial
}

// question is a whole row of a collection, and whether its generated columns are wanted.
type question struct {
	collection, row string
	generate        bool
}

// mayNeedTrial reports whether a transaction writes to a table with generated columns, or could leave a large row.
func (g *group) mayNeedTrial(txn side.Txn) bool {
	size := 0
	for _, op := range txn {
		if op.Row != nil && op.Table.HasGenerated() {
			return true
		}
		if size += len(op.Row); op.Row.Partial() && size+len(g.stored[place{op.Table.Collection, string(op.Key)}].Row) > record.SafeIndexBytes {
			return true
		}
	}
	return false
}

// askSource gets the answers that the transactions will need.
func (g *group) askSource(ctx context.Context, txns []side.Txn) {
	if g.trials.try = side.TrierFor(ctx); g.trials.try == nil || !slices.ContainsFunc(txns, g.mayNeedTrial) {
		return
	}
	g.trials.answered = map[question]*side.Trial{}
	for range trialRounds {
		rehearsal := *g
		rehearsal.stored, rehearsal.trials.open = maps.Clone(g.stored), map[question]*side.Trial{}
		for _, txn := range txns {
			_, _ = rehearsal.run(txn) // The run that counts meets the same errors.
		}
		if len(rehearsal.trials.open) == 0 {
			return
		}
		g.trials.try(ctx, slices.Collect(maps.Values(rehearsal.trials.open)))
		maps.Copy(g.trials.answered, rehearsal.trials.open)
	}
}

// computed returns the row that an op has made of old, with the generated values that need no source.
func computed(op record.Op, old, row record.Row, trusted bool) (record.Row, error) {
	row, err := op.Compute(old, row, trusted)
	if errors.Is(err, record.ErrNotComputed) && !trusted {
		return nil, fmt.Errorf("%w: %w, and it did not answer", side.ErrUnavailable, err)
	} else if err != nil {
		return nil, fmt.Errorf("%w: %w", side.ErrInvalid, err)
	}
	return row, nil
}

// tried returns the row that an op has made of old as the source would store it.
func (t trials) tried(op record.Op, old, row record.Row) (record.Row, error) {
	if t.try == nil || op.Row == nil {
		return computed(op, old, row, false)
	}
	generates, large := op.Table.NeedsComputing(old, row), op.Row.Partial() && op.Table.MayOverfillIndex(old, row)
	if !generates && !large {
		return row, nil
	}
	asked := question{op.Table.Collection, string(row), generates}
	switch answer := t.answered[asked]; {
	case answer == nil && t.open == nil:
		return nil, side.ErrBlocked
	case answer == nil:
		t.open[asked] = &side.Trial{Table: op.Table, Row: row, Generate: generates}
		return row, nil
	case errors.Is(answer.Err, side.ErrUnavailable) && !large:
		return computed(op, old, row, false)
	default:
		return answer.Row, answer.Err
	}
}
