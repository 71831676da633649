package gateway

import (
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A transaction that was applied and is sent again has to hear that its id exists. But a side names the first op that fails, and
// an earlier one may now do so, as a debit does that has used up the balance. So the gateway then looks for the inserted rows.

// readOfIDs returns a read of the rows that some ops only insert. It leaves out the first op, which a side would have named,
// and any row that an earlier delete may take along: that one can be there although the ops have never been applied.
func readOfIDs(ops side.Txn) (read side.Txn) {
	uses := map[side.RowID]int{}
	for _, op := range ops {
		if op.Kind == record.Insert || op.Kind == record.Delete {
			uses[side.IDOf(op.Table, op.Key)]++
		}
	}
	var deleted []*record.Table
	for i, op := range ops {
		if op.Kind == record.Delete && !slices.Contains(deleted, op.Table) {
			deleted = append(deleted, op.Table)
		}
		if i == 0 || op.Kind != record.Insert || uses[side.IDOf(op.Table, op.Key)] > 1 || embeddedIn(op.Table, deleted) {
			continue
		}
		read = append(read, record.Op{Kind: record.Get, Table: op.Table, Key: op.Key, Inserting: true, After: deleted})
	}
	return read
}

func embeddedIn(t *record.Table, tables []*record.Table) bool {
	for m := t.Member; m.IsChild(); m = m.Parent {
		if slices.Contains(tables, m.Parent.Own) {
			return true
		}
	}
	return false
}

// mayBeResent reports whether a refusal may be for what the transaction itself has done before.
func (t *txn) mayBeResent(err error) bool {
	return (errors.Is(err, side.ErrInvalid) || errors.Is(err, record.ErrNotFound) || errors.Is(err, record.ErrOverflow)) && readOfIDs(t.ops) != nil
}

// unlessApplied returns the refusal that stands after the read of a transaction's ids.
func (t *txn) unlessApplied(read side.Outcome) error {
	if read.Err != nil || !slices.ContainsFunc(read.Rows, func(row record.Row) bool { return row != nil }) {
		return t.declined
	}
	return record.ErrExists
}
