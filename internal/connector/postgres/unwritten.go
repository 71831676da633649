package postgres

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A write returns no row if its key is missing or taken, and also if a trigger skips it. A second try tells which.
var (
	errNoRowWritten = fmt.Errorf("%w: a statement wrote no row", side.ErrUnavailable)
	errDropped      = fmt.Errorf("%w: a trigger dropped the write, or the key compares equal to another that is spelled otherwise or hidden", side.ErrInvalid)
	// errPassedOver is also what an insert gets whose rival's row came and went between the two reads of its key.
	errPassedOver = fmt.Errorf("%w", errDropped)
)

// passedOverTries is how often that must happen to an insert before it is put down to a trigger.
const passedOverTries = 8

// judged returns the statements for an op whose own is q. They fail if the op does. Blank is a query that gives the op its row.
func (t *transaction) judged(i int, q, blank query) ([]query, error) {
	op := t.Txn[i]
	switch op.Kind {
	case record.Get:
		return []query{q}, nil
	case record.Delete: // a trigger may keep the row, as for a soft delete, and that is then the op's result
		if !t.probes {
			stays := false
			blank.returns, blank.take = projectKey(blank.returns.Relation).restyled(), func(record.Row) error { stays = true; return nil }
			blank.judge = func() error { return errIf(stays, errNoRowWritten) }
		}
		err := blank.operate(record.Op{Kind: record.Get, Key: op.Key})
		return []query{q, blank}, err
	}
	var stored record.Row
	judge := func() error {
		if t.rows[i] != nil {
			return nil
		} else if !t.probes {
			return errNoRowWritten
		}
		if err := unwritten(op, stored); err != nil {
			return err
		}
		return q.take(stored)
	}
	if !t.probes {
		q.judge = judge
		return []query{q}, nil
	}
	probe := query{returns: q.returns, take: func(row record.Row) error { stored = row; return nil }}
	err := probe.operate(record.Op{Kind: record.Get, Key: op.Key})
	if op.Kind == record.Insert { // it waits for a rival's commit, so the rival's row shows only afterwards
		before := probe
		before.judge, probe.judge = func() error { return errIf(stored != nil, record.ErrExists) }, judge
		return []query{before, q, probe}, err
	}
	probe.sql, q.judge = probe.sql+" FOR NO KEY UPDATE", judge
	return []query{probe, q}, err
}

func errIf(condition bool, err error) error {
	if condition {
		return err
	}
	return nil
}

// unwritten judges an op that wrote nothing over a stored row, or over none. It has succeeded if it would have changed nothing.
func unwritten(op record.Op, stored record.Row) error {
	wanted, err := op.Apply(stored)
	switch {
	case errors.Is(err, record.ErrExists) || errors.Is(err, record.ErrNotFound):
		return err
	case op.Kind == record.Insert:
		return errPassedOver
	case err != nil || stored == nil:
		return errDropped
	}
	count := len(op.Table.Columns)
	have, want := stored.Values(nil, count), wanted.Values(nil, count)
	for i, column := range op.Table.Columns {
		if column.Generated {
			want[i] = have[i]
		}
	}
	if !slices.EqualFunc(have, want, func(a, b record.Value) bool { return a.State == b.State && bytes.Equal(a.Bytes, b.Bytes) }) {
		return errDropped
	}
	return nil
}
