package serve

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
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
func (t *transaction) judged(i int, q, blank store.Query) ([]store.Query, error) {
	op := t.Txn[i]
	switch op.Kind {
	case record.Get:
		return []store.Query{q}, nil
	case record.Expect:
		q.Judge = func() error { _, err := op.Apply(t.rows[i]); return err }
		return []store.Query{q}, nil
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
		return q.Take(stored)
	}
	if !t.probes {
		q.Judge = judge
		return []store.Query{q}, nil
	}
	probe := store.Query{Returns: q.Returns, Only: q.Only, Take: func(row record.Row) error { stored = row; return nil }}
	err := operate(&probe, record.Op{Kind: record.Get, Key: op.Key})
	if op.Kind == record.Insert { // it waits for a rival's commit, so the rival's row shows only afterwards
		before := probe
		before.Judge, probe.Judge = func() error { return store.ErrIf(stored != nil, record.ErrExists) }, judge
		return []store.Query{before, q, probe}, err
	}
	if err != nil {
		return nil, err
	}
	probe.SQL += " FOR NO KEY UPDATE"
	// The lock passes over a row that a policy lets this user read and not update.
	after, err := ifFound(store.Query{}, q.Returns.Relation, op.Key, func(found bool) error {
		return cmp.Or(store.ErrIf(found && stored == nil && t.rows[i] == nil, errPassedOver), judge())
	})
	return []store.Query{probe, q, after}, err
}

// judgedDelete lets a row stay that was there before and has been written instead, as by a soft delete. That is then the op's result.
func (t *transaction) judgedDelete(i int, q, blank store.Query) ([]store.Query, error) {
	r, key := blank.Returns.Relation, t.Txn[i].Key
	t.noteDelete(i, &q)
	stays, err := ifFound(store.Query{}, r, key, func(found bool) error {
		return cmp.Or(store.ErrIf(found && !t.probes, errNoRowWritten), store.ErrIf(found, errPassedOver))
	})
	if err != nil || !t.probes {
		return []store.Query{q, stays}, err
	}
	var existed bool
	before, err := ifFound(store.Query{Only: q.Only}, r, key, func(found bool) error { existed = found; return nil })
	blank.Judge = func() error { return store.ErrIf(t.rows[i] != nil && !existed, errPassedOver) }
	if err = cmp.Or(err, operate(&blank, record.Op{Kind: record.Get, Key: key})); err != nil {
		return nil, err
	}
	// Only the version's place tells a soft delete that writes the same values from none. The application may lack the right to read that.
	const version, noted = "pg_catalog.concat(t.tableoid, t.ctid)", "tidemark.deleted_version"
	var note store.Query
	if note.SQL, err = rowAt(&note, r, key, "true"); err != nil {
		return nil, err
	}
	note.SQL = fmt.Sprintf("SELECT pg_catalog.set_config('%s', %s, true)%s", noted, version, strings.TrimPrefix(note.SQL, "SELECT"))
	untouched, err := ifFound(store.Query{}, r, key, func(found bool) error { return store.ErrIf(found && existed, errKept) })
	untouched.SQL += fmt.Sprintf(" AND %s OPERATOR(pg_catalog.=) pg_catalog.current_setting('%s', true)", version, noted)
	return slices.Concat([]store.Query{before}, t.withOwnRights(note), []store.Query{q}, t.withOwnRights(untouched), []store.Query{blank}), err
}

// ifFound makes q a query that looks for a key's row, and fails if judge does.
func ifFound(q store.Query, r *catalog.Relation, key record.Key, judge func(found bool) error) (store.Query, error) {
	found := false
	q.Returns, q.Take, q.Judge = store.ProjectKey(r).Restyled(), func(record.Row) error { found = true; return nil }, func() error { return judge(found) }
	err := operate(&q, record.Op{Kind: record.Get, Key: key})
	return q, err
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
