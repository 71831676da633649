package stranded

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
)

// place is a write's: its transaction's in the page, and its own in that.
type place struct{ txn, write int }

// findTaken notes the writes of a page that need a unique value which a row outside their transaction now has. It is given their keys' present rows.
func (v *viewing) findTaken(ctx context.Context, page []storedTxn, rows map[side.RowID]record.Row) error {
	var questions []side.Txn
	var askers []place
	written := make([]map[side.RowID]int, len(page))
	for i, txn := range page {
		written[i] = map[side.RowID]int{}
		for j, w := range txn.Writes {
			id := side.IDOf(v.table(w), w.Key)
			if row, known := rows[id]; known && !v.tries.latest[txn.Number].Applied {
				rows[id], written[i][id] = record.Merge(row, w.Row), j
			}
		}
		for id, last := range written[i] {
			for _, op := range holderLookups(id.Table, rows[id]) {
				questions, askers = append(questions, side.Txn{op}), append(askers, place{i, last})
			}
		}
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	for n, answer := range v.sides.Source.Execute(ctx, v.state.Epoch, questions) {
		if answer.Err != nil {
			if _, err := refusal(answer.Err); err != nil {
				return err
			}
			continue // Nobody has a value that the source cannot hold, and the other keys still have their states.
		}
		if t, holder := questions[n][0].Table, answer.Rows[0]; holder != nil {
			if _, own := written[askers[n].txn][side.IDOf(t, t.AppendKeyOf(nil, holder))]; !own {
				v.taken[askers[n]] = true
			}
		}
	}
	return nil
}

// holderLookups returns a read for each of a row's unique values by which one can be found. Only a write finds out about the others.
func holderLookups(t *record.Table, row record.Row) (reads []record.Op) {
	if row == nil || t.Embeds() {
		return nil
	}
	values := row.Values(nil, len(t.Columns))
	for _, ix := range t.Indexes {
		unknown := slices.ContainsFunc(ix.Columns, func(column int) bool { return values[column].State == record.Unchanged })
		if rule, err := t.LookupRule(ix.Name); err == nil && !unknown && t.Covers(rule, values) {
			reads = append(reads, record.Op{Kind: record.Get, Table: t, By: &record.Lookup{Rule: rule, Values: values}})
		}
	}
	return reads
}
