package serve

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// claimRounds bounds a group's reads of claims. A refusal changes what the transactions after it take, which may need another.
const claimRounds = 3

// movesClaims reports whether an op may take a value that has claims, or give one up. The claim is then likely to be on another shard than the row.
func movesClaims(c *store.Collection, op record.Op) bool {
	if op.Kind == record.Get || len(c.Rules()) == 0 {
		return false
	}
	may, _ := c.Codec.MayClaim(op.Row)
	return may
}

// readClaims runs the transactions in memory to find the values that they take, and reads who holds those.
func (g *Group) readClaims(ctx context.Context, txns []side.Txn) error {
	moves := func(op record.Op) bool { return op.Table.Claimed && movesClaims(g.collectionOf(op.Table), op) }
	if !slices.ContainsFunc(txns, func(txn side.Txn) bool { return slices.ContainsFunc(txn, moves) }) {
		return nil
	}
	for range claimRounds {
		rehearsal := *g
		rehearsal.stored, rehearsal.book = maps.Clone(g.stored), g.book.Rehearsal()
		for _, txn := range txns {
			_, _ = rehearsal.run(txn) // The run that counts meets the same errors.
		}
		if free, err := g.book.LookUp(ctx, rehearsal.book); free || err != nil {
			return err
		}
	}
	return nil
}
