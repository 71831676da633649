package gateway

import (
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A transaction that was applied and is sent again has to hear that its id exists. But a side names the first op that fails, and
// an earlier one may now do so, as a debit does that has used up the balance. So the gateway then looks for the inserted rows.

// readOfIDs returns a read of the rows that some ops only insert. Any one of the first sure rows shows that the ops were applied before.
// Those leave out the first op, which a side would have named, and a row that an earlier delete may take along.
// If there is such a delete, all the rows follow, and show it only together.
func readOfIDs(ops side.Txn) (read side.Txn, sure int) {
	uses := map[side.RowID]int{}
	for _, op := range ops {
		if op.Kind == record.Insert || op.Kind == record.Delete {
			uses[side.IDOf(op.Table, op.Key)]++
		}
	}
	var deleted []*record.Table
	var all side.Txn
	doubtful := false
	for i, op := range ops {
		if op.Kind == record.Delete && !slices.Contains(deleted, op.Table) {
			deleted = append(deleted, op.Table)
		}
		if op.Kind != record.Insert || uses[side.IDOf(op.Table, op.Key)] > 1 {
			continue
		}
		get := record.Op{Kind: record.Get, Table: op.Table, Key: op.Key, Inserting: true}
		all, doubtful = append(all, get), doubtful || deleted != nil
		if get.After = deleted; i > 0 && !embeddedIn(op.Table, deleted) {
			read = append(read, get)
		}
	}
	if !doubtful {
		all = nil
	}
	return append(read, all...), len(read)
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
	if !errors.Is(err, side.ErrInvalid) && !errors.Is(err, record.ErrNotFound) && !errors.Is(err, record.ErrOverflow) {
		return false
	}
	read, _ := readOfIDs(t.ops)
	return read != nil
}

// unlessApplied returns the refusal that stands after the read of a transaction's ids.
func (t *txn) unlessApplied(read side.Outcome) error {
	if read.Err != nil {
		return t.declined
	}
	sure, all := read.Rows[:t.sureIDs], read.Rows[t.sureIDs:]
	if slices.ContainsFunc(sure, func(row record.Row) bool { return row != nil }) ||
		len(all) > 0 && !slices.ContainsFunc(all, func(row record.Row) bool { return row == nil }) {
		return record.ErrExists
	}
	return t.declined
}
