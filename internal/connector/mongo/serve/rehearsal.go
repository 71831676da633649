package serve

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Some of what a transaction needs is known only once the ops before have run: a row's new parent, who holds the values that it
// takes, and the source's word on it. So a group first runs in memory, and fetches what it has missed, until it misses nothing.

// claimRounds bounds the reads that find a claim held. A refusal changes what the transactions after it take, which may need another.
const claimRounds = 3

// movesClaims reports whether an op may take a value that has claims, or give one up. The claim is then likely to be on another shard than the row.
func movesClaims(c *store.Collection, op record.Op) bool {
	if op.Kind == record.Get || len(c.Rules()) == 0 {
		return false
	}
	may, _ := c.Codec.MayClaim(op.Row)
	return may
}

// mayNeedClaims reports whether a transaction may move a claim. One on a generated column moves with that column's inputs.
func (g *Group) mayNeedClaims(txn side.Txn) bool {
	return slices.ContainsFunc(txn, func(op record.Op) bool {
		return op.Table.Claimed && (op.Row != nil && op.Table.HasGenerated() || movesClaims(g.collectionOf(op.Table), op))
	})
}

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

// rehearse gets all the answers that the transactions will need.
func (g *Group) rehearse(ctx context.Context, txns []side.Txn, relinks bool) (err error) {
	if slices.ContainsFunc(txns, g.mayNeedTrial) {
		g.trials = side.Rehearse(ctx, func(trials side.Trials) {
			if err == nil {
				err = g.readMissed(ctx, txns, trials)
			}
		})
	}
	if err != nil || !relinks && !slices.ContainsFunc(txns, g.mayNeedClaims) {
		return err
	}
	return g.readMissed(ctx, txns, g.trials)
}

// readMissed reads the parents and the claims that the transactions need, given the source's answers so far.
func (g *Group) readMissed(ctx context.Context, txns []side.Txn, trials side.Trials) error {
	for refusals := 0; refusals < claimRounds; {
		rehearsal := *g
		rehearsal.stored, rehearsal.book, rehearsal.trials = maps.Clone(g.stored), g.book.Rehearsal(), trials
		for _, txn := range txns {
			_, _ = rehearsal.run(txn) // The run that counts meets the same errors.
		}
		free, err := g.book.LookUp(ctx, rehearsal.book)
		if err == nil {
			err = g.seek(ctx, rehearsal.unsought)
		}
		if err != nil || free && len(rehearsal.unsought) == 0 {
			return err
		} else if len(rehearsal.unsought) == 0 {
			refusals++
		}
	}
	return nil
}
