package docstore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

func canFail(op record.Op) bool {
	return op.Kind == record.Insert || op.Kind == record.Update || op.Kind == record.Add
}

func failedAnOp(err error) bool {
	return errors.Is(err, record.ErrExists) || errors.Is(err, record.ErrNotFound) || errors.Is(err, record.ErrOverflow)
}

// nameFirstRefusals gives each transaction that a shard refused for one of its ops the error of the first op that fails.
// A shard sees only its own ops, and not every shard is asked. So the rows are read at one moment, and the ops tried on them here.
func (s *Side) nameFirstRefusals(ctx context.Context, knownAttempt uint64, txns []side.Txn, outcomes []side.Outcome) {
	var refused []int
	var reads []side.Txn
	for i, txn := range txns {
		if !failedAnOp(outcomes[i].Err) {
			continue
		}
		var gets side.Txn
		for _, op := range txn {
			if canFail(op) {
				gets = append(gets, record.Op{Kind: record.Get, Table: op.Table, Key: op.Key})
			}
		}
		if len(gets) > 1 {
			refused, reads = append(refused, i), append(reads, gets)
		}
	}
	if len(reads) == 0 {
		return
	}
	for n, read := range s.Execute(ctx, knownAttempt, reads) {
		switch i := refused[n]; {
		case read.Err == nil:
			outcomes[i].Err = firstRefusal(txns[i], read.Rows)
		case read.Rows != nil: // a document is no row, so the shard's refusal has to do
		case side.Refused(read.Err):
			outcomes[i].Err = read.Err
		default:
			outcomes[i].Err = fmt.Errorf("%w: %w", side.ErrUnavailable, read.Err)
		}
	}
}

// firstRefusal takes the stored row of each op that can fail. If none now does, the transaction is to be sent again.
func firstRefusal(txn side.Txn, stored []record.Row) error {
	type rowID struct{ table, key string }
	rows := map[rowID]record.Row{}
	for _, op := range slices.DeleteFunc(slices.Clone(txn), func(op record.Op) bool { return op.Kind == record.Get || op.Kind == swap }) {
		id := rowID{op.Table.Name, string(op.Key)}
		row, written := rows[id]
		if canFail(op) {
			if !written {
				row = stored[0]
			}
			stored = stored[1:]
		}
		var err error
		if rows[id], err = op.Apply(row); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: its rows changed meanwhile", side.ErrBlocked)
}
