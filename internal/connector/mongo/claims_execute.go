package mongo

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// claimRounds bounds a group's reads of claims. A refusal changes what the transactions after it take, which may need another.
const claimRounds = 3

// movesClaims reports whether an op may take a value that has claims, or give one up. The claim is then likely to be on another shard than the row.
func (c *collection) movesClaims(op record.Op) bool {
	if op.Kind == record.Get || len(c.rules()) == 0 {
		return false
	}
	may, _ := c.Codec.MayClaim(op.Row)
	return may
}

// readClaims runs the transactions in memory to find the values that they take, and reads who holds those.
func (g *group) readClaims(ctx context.Context, txns []side.Txn) error {
	moves := func(op record.Op) bool { return op.Table.Claimed && g.collectionOf(op.Table).movesClaims(op) }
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

// claimFor takes the claims of some rows that the context's transaction has written.
func (c *collection) claimFor(ctx context.Context, entries []side.Entry) error {
	var ids []bson.RawValue
	for _, entry := range entries {
		if id, err := c.Codec.AppendID(nil, entry.Key); err == nil { // A key that is no _id holds no value.
			ids = append(ids, bson.RawElement(id).Value())
		}
	}
	for _, r := range c.rules() {
		if complete, err := r.Complete(ctx); err != nil || !complete {
			return cmp.Or(err, r.Incomplete())
		}
		for some := range slices.Chunk(ids, claims.ListLength) {
			if _, duplicates, err := r.TakeOver(ctx, some); err != nil {
				return err
			} else if len(duplicates) > 0 {
				return fmt.Errorf("table %q: another document has the row's value under the rule %q", c.Table.Name, r.Name)
			}
		}
	}
	return nil
}
