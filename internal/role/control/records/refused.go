package records

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// Refused reports for each suspect whether the standby may have refused its row: the row waits to be
// written again, or its rejection stands.
func (t *Term) Refused(ctx context.Context, suspects []plan.Suspect) ([]bool, error) {
	const pageBatches = 32
	waiting := map[string]bool{}
	for _, suspect := range suspects {
		waiting[nameOf(plan.Verdict{Suspect: suspect})] = false
	}
	// A verdict is recorded before its suspect is struck off, so in this order neither is missed.
	for after, more := "", len(suspects) > 0; more; {
		batches, err := t.Suspects(ctx, after, pageBatches)
		if err != nil {
			return nil, err
		}
		for _, batch := range batches {
			for _, suspect := range batch.Suspects {
				name := nameOf(plan.Verdict{Suspect: suspect})
				if _, asked := waiting[name]; asked && suspect.Repair {
					waiting[name] = true
				}
			}
			after = batch.Name
		}
		more = len(batches) == pageBatches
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
