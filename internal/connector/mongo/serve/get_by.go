package serve

import (
	"bytes"
	"context"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/claims"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// noRow is a key that no document has.
var noRow = record.ForeignKey("")

// withKeys returns some transactions with a key in place of each lookup by a rule, as the context's snapshot has it.
// Such transactions only read, and share no group with one that writes.
func (s *Server) withKeys(ctx context.Context, txns []side.Txn, outcomes []side.Outcome) ([]side.Txn, error) {
	if !slices.ContainsFunc(txns, side.Txn.LooksUp) {
		return txns, nil
	}
	type rule struct {
		table *record.Table
		name  string
	}
	txns, asked := slices.Clone(txns), map[rule][]*record.Op{}
	for i := range txns {
		txns[i] = slices.Clone(txns[i])
		for n, op := range txns[i] {
			if op.By != nil && outcomes[i].Err == nil && op.Table.Collection != "" {
				by := rule{op.Table, op.By.Rule.Name}
				asked[by] = append(asked[by], &txns[i][n])
			}
		}
	}
	for by, ops := range asked {
		if root := by.table.Member; root != nil {
			by.table = root.Whole
		}
		if err := findHolders(ctx, s.CollectionOf(by.table), ops); err != nil {
			return nil, err
		}
	}
	return txns, nil
}

// findHolders sets the keys of some lookups by one rule.
func findHolders(ctx context.Context, c *store.Collection, ops []*record.Op) error {
	t, rule := c.Table, ops[0].By.Rule
	candidates, err := candidates(ctx, c, ops)
	if err != nil {
		return err
	}
	holders, otherwise := map[string]record.Key{}, noRow
	var row record.Row
	err = c.FindKeys(ctx, candidates, nil, func(key record.Key, document bson.Raw) {
		var unreadable error
		if row, unreadable = c.Codec.AppendOpenRow(row[:0], document); unreadable != nil {
			otherwise = slices.Clone(key) // It may be the holder, and a read of it says what is wrong.
		} else if values := row.Values(nil, len(t.Columns)); t.Covers(rule, values) {
			holders[t.NameUnder(rule, values)] = slices.Clone(key)
		}
	})
	for i := 0; i < len(ops) && err == nil; i++ {
		switch ops[i].Key = holders[t.NameUnder(rule, ops[i].By.Values)]; {
		case ops[i].Key != nil:
		case len(ops) == 1 || bytes.Equal(otherwise, noRow):
			ops[i].Key = otherwise
		default: // find whose candidate that was
			err = findHolders(ctx, c, ops[i:i+1])
		}
	}
	return err
}

// candidates returns the keys of the rows that the rule's claims name for some lookups, if they are complete, or else that its index does.
func candidates(ctx context.Context, c *store.Collection, ops []*record.Op) (keys []record.Key, _ error) {
	lookups := make([]*record.Lookup, len(ops))
	for i, op := range ops {
		lookups[i] = op.By
	}
	if i := slices.IndexFunc(c.Rules(), func(r *claims.Rule) bool { return r.Claim.Claim == lookups[0].Rule.Claim }); i >= 0 {
		if keys, complete, err := c.Rules()[i].Claimants(ctx, lookups); complete || err != nil {
			return keys, err
		}
	}
	var filters bson.A
	for _, lookup := range lookups {
		if filter, err := c.Codec.Holder(lookup); err != nil {
			return nil, err
		} else if filter != nil {
			filters = append(filters, filter)
		}
	}
	if filters == nil {
		return nil, nil
	}
	_, err := c.Visit(ctx, store.Doc("$or", filters), 2*len(filters), store.IDOnly, func(key record.Key, _ bson.Raw) { keys = append(keys, slices.Clone(key)) })
	return keys, err
}
