package records

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// Refused reports for each suspect whether the standby may have refused its row: the row waits to be
// written again, or its rejection stands.
func (t *Term) Refused(ctx context.Context, suspects []plan.Suspect) ([]bool, error) {
	waiting := map[string]bool{}
	for _, suspect := range suspects {
		waiting[nameOf(plan.Verdict{Suspect: suspect})] = false
	}
	// A verdict is recorded before its suspect is struck off, so in this order neither is missed.
	if len(suspects) == 0 {
		return nil, nil
	} else if err := t.EachSuspect(ctx, func(suspect plan.Suspect) {
		name := nameOf(plan.Verdict{Suspect: suspect})
		if _, asked := waiting[name]; asked && suspect.Repair {
			waiting[name] = true
		}
	}); err != nil {
		return nil, err
	}
	refused := make([]bool, len(suspects))
	for i, suspect := range suspects {
		short, err := t.shorten(ctx, suspect)
		if err != nil {
			return nil, err
		}
		rejection, err := t.store.Get(ctx, rejectPrefix+nameOf(plan.Verdict{Suspect: short}))
		if err != nil {
			return nil, err
		}
		refused[i] = waiting[nameOf(plan.Verdict{Suspect: suspect})] || rejection.Revision != 0
	}
	return refused, nil
}

// EachSuspect visits all that are stored.
func (t *Term) EachSuspect(ctx context.Context, visit func(plan.Suspect)) error {
	const pageBatches = 32
	for after := ""; ; {
		batches, err := t.Suspects(ctx, after, pageBatches)
		if err != nil {
			return err
		}
		for _, batch := range batches {
			for _, suspect := range batch.Suspects {
				visit(suspect)
			}
			after = batch.Name
		}
		if len(batches) < pageBatches {
			return nil
		}
	}
}
