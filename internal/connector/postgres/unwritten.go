package postgres

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A write returns no row if its key is missing or taken, and also if a trigger skips it. A second try tells which.
var (
	errNoRowWritten = fmt.Errorf("%w: a statement wrote no row", side.ErrUnavailable)
	errDropped      = fmt.Errorf("%w: a trigger dropped the write, a row-security policy did, or the key compares equal to another that is spelled otherwise or hidden", side.ErrInvalid)
	errKept         = fmt.Errorf("%w: a trigger, a rule or a row-security policy kept the row from being deleted, and it is unchanged", side.ErrInvalid)
	// errPassedOver is also what a write gets if a rival's row came, or came and went, between the two reads of its key.
	errPassedOver = fmt.Errorf("%w", errDropped)
)

// passedOverTries is how often that must happen before it is put down to a trigger or a policy.
const passedOverTries = 8

// judged returns the statements for an op whose own is q. They fail if the op does. Blank is a query that gives the op its row.
func (t *transaction) judged(i int, q, blank query) ([]query, error) {
	op := t.Txn[i]
	switch op.Kind {
	case record.Get:
		return []query{q}, nil
	case record.Expect:
		q.judge = func() error { _, err := op.Apply(t.rows[i]); return err }
		return []query{q}, nil
	case record.Delete:
		return t.judgedDelete(i, q, blank)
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
	probe := query{returns: q.returns, only: q.only, take: func(row record.Row) error { stored = row; return nil }}
	err := probe.operate(record.Op{Kind: record.Get, Key: op.Key})
	if op.Kind == record.Insert { // it waits for a rival's commit, so the rival's row shows only afterwards
		before := probe
		before.judge, probe.judge = func() error { return errIf(stored != nil, record.ErrExists) }, judge
		return []query{before, q, probe}, err
	}
	if err != nil {
		return nil, err
	}
	probe.sql += " FOR NO KEY UPDATE"
	// The lock passes over a row that a policy lets this user read and not update.
	after, err := query{}.ifFound(q.returns.Relation, op.Key, func(found bool) error {
		return cmp.Or(errIf(found && stored == nil && t.rows[i] == nil, errPassedOver), judge())
	})
	return []query{probe, q, after}, err
}

// judgedDelete lets a row stay that was there before and has been written instead, as by a soft delete. That is then the op's result.
func (t *transaction) judgedDelete(i int, q, blank query) ([]query, error) {
	r, key := blank.returns.Relation, t.Txn[i].Key
	t.noteDelete(i, &q)
	stays, err := query{}.ifFound(r, key, func(found bool) error {
		return cmp.Or(errIf(found && !t.probes, errNoRowWritten), errIf(found, errPassedOver))
	})
	if err != nil || !t.probes {
		return []query{q, stays}, err
	}
	var existed bool
	before, err := query{only: q.only}.ifFound(r, key, func(found bool) error { existed = found; return nil })
	blank.judge = func() error { return errIf(t.rows[i] != nil && !existed, errPassedOver) }
	if err = cmp.Or(err, blank.operate(record.Op{Kind: record.Get, Key: key})); err != nil {
		return nil, err
	}
	// Only the version's place tells a soft delete that writes the same values from none. The application may lack the right to read that.
	const version, noted = "pg_catalog.concat(t.tableoid, t.ctid)", "tidemark.deleted_version"
	var note query
	if note.sql, err = note.rowAt(r, key, "true"); err != nil {
		return nil, err
	}
	note.sql = fmt.Sprintf("SELECT pg_catalog.set_config('%s', %s, true)%s", noted, version, strings.TrimPrefix(note.sql, "SELECT"))
	untouched, err := query{}.ifFound(r, key, func(found bool) error { return errIf(found && existed, errKept) })
	untouched.sql += fmt.Sprintf(" AND %s OPERATOR(pg_catalog.=) pg_catalog.current_setting('%s', true)", version, noted)
	return slices.Concat([]query{before}, t.withOwnRights(note), []query{q}, t.withOwnRights(untouched), []query{blank}), err
}

// ifFound makes q a query that looks for a key's row, and fails if judge does.
func (q query) ifFound(r *catalog.Relation, key record.Key, judge func(found bool) error) (query, error) {
	found := false
	q.returns, q.take, q.judge = projectKey(r).restyled(), func(record.Row) error { found = true; return nil }, func() error { return judge(found) }
	err := q.operate(record.Op{Kind: record.Get, Key: key})
	return q, err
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
		if column.Generated || column.AlwaysIdentity {
			want[i] = have[i]
		}
	}
	if !slices.EqualFunc(have, want, func(a, b record.Value) bool { return a.State == b.State && bytes.Equal(a.Bytes, b.Bytes) }) {
		return errDropped
	}
	return nil
}
