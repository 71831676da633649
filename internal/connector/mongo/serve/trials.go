package serve

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// mayNeedTrial reports whether a transaction writes to a table with generated columns, or could leave a large row.
func (g *Group) mayNeedTrial(txn side.Txn) bool {
	size := 0
	for _, op := range txn {
		if op.Row != nil && op.Table.HasGenerated() {
			return true
		}
		if size += len(op.Row); op.Row.Partial() && size+len(g.stored[placeOf(op.Table, op.Key)].Row) > record.SafeIndexBytes {
			return true
		}
	}
	return false
}

// askSource gets the answers that the transactions will need.
func (g *Group) askSource(ctx context.Context, txns []side.Txn) {
	if !slices.ContainsFunc(txns, g.mayNeedTrial) {
		return
	}
	g.trials = side.Rehearse(ctx, func(trials side.Trials) {
		rehearsal := *g
		rehearsal.stored, rehearsal.trials = maps.Clone(g.stored), trials
		for _, txn := range txns {
			_, _ = rehearsal.run(txn) // The run that counts meets the same errors.
		}
	})
}
