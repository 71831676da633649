package docstore

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
)

// A shard cannot compute a generated column. So a transaction that writes such a table is first run here, on documents
// that have just been read, and each of those writes is sent as a swap of one document for another.

// swap is a kind of op whose Row is the body of a ruled item.
const swap = record.OpKind(len(itemKinds))

// getDocument returns a read of an op's key whose result is the stored document.
func getDocument(op record.Op) record.Op {
	return record.Op{Kind: record.Get, Table: op.Table, Key: op.Key, Row: record.Row{}}
}

// computes reports whether an op stores a row with a generated column that can be worked out.
func computes(op record.Op) bool {
	for i := 0; op.Kind != record.Get && op.Row != nil && i < len(op.Table.Columns); i++ {
		if op.Table.Columns[i].Generated && op.Table.Computable(i) {
			return true
		}
	}
	return false
}

// ExecuteClass implements side.Classed.
func (s *Side) ExecuteClass(ctx context.Context, class int, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	if !slices.ContainsFunc(txns, func(txn side.Txn) bool { return slices.ContainsFunc(txn, computes) }) {
		return s.executeClass(ctx, class, knownAttempt, txns)
	}
	defer s.turns.take(ctx, txns)()
	read := s.readDocuments(ctx, knownAttempt, txns)
	outcomes := make([]side.Outcome, len(txns))
	var sent []side.Txn
	workOut := func(trials side.Trials) {
		sent = sent[:0]
		left := documents{} // Each counts on those before it, so that a batch can write a hot row many times.
		for i, txn := range txns {
			err := read[i].Err
			if read[i].Rows != nil {
				txn, err = s.swapsAfter(left, trials, txn, read[i].Rows)
			}
			if outcomes[i].Err = err; err == nil {
				sent = append(sent, txn)
			}
		}
	}
	workOut(side.Rehearse(ctx, workOut))
	results := s.executeClass(ctx, class, knownAttempt, sent)
	for i := range outcomes {
		if outcomes[i].Err == nil {
			outcomes[i], results = results[0], results[1:]
		}
	}
	return outcomes
}

// readDocuments returns, for each transaction that computes, its ops' documents at one moment.
func (s *Side) readDocuments(ctx context.Context, knownAttempt uint64, txns []side.Txn) []side.Outcome {
	reads := make([]side.Txn, len(txns))
	for i, txn := range txns {
		if slices.ContainsFunc(txn, computes) {
			for _, op := range txn {
				reads[i] = append(reads[i], getDocument(op))
			}
		}
	}
	outcomes := s.Execute(ctx, knownAttempt, reads)
	for i, outcome := range outcomes {
		if outcome.Err != nil && !side.Refused(outcome.Err) {
			outcomes[i].Err = fmt.Errorf("%w: %w", side.ErrUnavailable, outcome.Err)
		}
	}
	return outcomes
}

// documents has what some transactions are to leave under their keys.
type documents map[side.RowID][]byte

// swapsAfter is swaps, but gives no refusal that rests on another transaction, which may yet fail.
func (s *Side) swapsAfter(left documents, trials side.Trials, txn side.Txn, read []record.Row) (side.Txn, error) {
	swapped, err := s.swaps(left, trials, txn, read)
	if err == nil {
		return swapped, nil
	} else if _, err := s.swaps(documents{}, trials, txn, read); err != nil {
		return nil, err
	}
	return nil, side.ErrBlocked
}

// swaps runs a transaction on the documents that others have left, or else on those that were read, and adds its own to left.
// It returns the transaction with a swap for each op that computes.
func (s *Side) swaps(left documents, trials side.Trials, txn side.Txn, read []record.Row) (side.Txn, error) {
	txn, own := slices.Clone(txn), documents{}
	for i, op := range txn {
		if op.Kind == record.Get {
			continue
		}
		id, old := side.IDOf(op.Table, op.Key), []byte(read[i])
		for _, later := range []documents{left, own} {
			if document, found := later[id]; found {
				old = document
			}
		}
		document, err := s.table(op.Table).documentAfter(trials, op, old, s.migration != "" && s.byShape[op.Table] != nil)
		if err != nil {
			return nil, err
		}
		if own[id] = document; computes(op) {
			txn[i].Kind, txn[i].Row = swap, append(record.Row(record.Pack(nil).Append(document)), fields.Expect(old)...)
		}
	}
	maps.Copy(left, own)
	return txn, nil
}

// documentAfter returns what a write makes of a document.
func (t *table) documentAfter(trials side.Trials, op record.Op, old []byte, migrating bool) ([]byte, error) {
	stored := newRowReader(len(old)).entry(t, op.Key, old)
	if stored.Problem != "" && canFail(op) {
		return nil, fmt.Errorf("%w: a document is no row of table %q: %s", side.ErrInvalid, t.Name, stored.Problem)
	} else if err := t.codec.CheckWrite(op); err != nil {
		return nil, t.invalid(err)
	}
	row, err := trials.Apply(op, stored.Row, migrating)
	if err != nil || row == nil {
		return nil, err
	}
	document, err := t.appendDocument(nil, row)
	if err != nil {
		return nil, t.invalid(err)
	}
	return document, nil
}
