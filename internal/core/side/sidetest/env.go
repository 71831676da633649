package sidetest

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// env is one subtest's database, and one process's view of it. Methods that
// can fail the test are called only from the test's own goroutine.
type env struct {
	*testing.T
	// rule maps the tables that it creates.
	rule mapping.TableRule
	ctx  context.Context
	role side.Role
	db   Database
	// ended has the migrations that have been retired, as the control nodes would know.
	ended map[string]bool
	// standsBy is that of side.Config.
	standsBy func(context.Context) (bool, error)

	migration string
	tables    []*record.Table
	table     *record.Table // the first of tables
	side      side.Side
	layout    side.Layout
	attempt   uint64
}

func (e *env) ok(err error) {
	e.Helper()
	if err != nil {
		e.Fatalf("unexpected error: %v", err)
	}
}

func (e *env) require(holds bool, format string, args ...any) {
	e.Helper()
	if !holds {
		e.Fatalf(format, args...)
	}
}

func (e *env) fails(call string, err, want error) {
	e.Helper()
	e.require(errors.Is(err, want), "%s: got error %v, want %v", call, err, want)
}

func (e *env) fenced(call string, err error) side.Fence {
	e.Helper()
	refusal, ok := errors.AsType[*side.FencedError](err)
	e.require(ok, "%s: got error %v, want a FencedError", call, err)
	return refusal.Fence
}

// as returns the side as an optional interface that its role requires.
func as[I any](e *env) I {
	e.Helper()
	i, ok := e.side.Store.(I)
	e.require(ok, "a %s must implement %T", e.role, (*I)(nil))
	return i
}

// open returns another process's view of the same database.
func (e *env) open(migration string, tables ...*record.Table) *env {
	e.Helper()
	confirm := func(context.Context) error {
		if e.ended[migration] {
			return errors.New("the migration has ended")
		}
		return nil
	}
	s, err := e.db.Open(e.ctx, side.Config{URL: e.db.URL, AppUsers: e.db.AppUsers, Migration: migration, Tables: tables, Confirm: confirm, StandsBy: e.standsBy, Placement: side.Placement{ByKey: true}})
	e.ok(err)
	e.Cleanup(s.Close)
	other := *e
	other.migration, other.tables, other.side, other.layout = migration, tables, s, s.Layout()
	if len(tables) > 0 {
		other.table = tables[0]
	}
	return &other
}

func (e *env) reopen() *env { return e.open(e.migration, e.tables...) }

func newMigration() string { return strings.ToLower(rand.Text()) }

// create makes a table if the side is a source, and returns it mapped.
func (e *env) create(shape *record.Table) *record.Table {
	e.Helper()
	everyVersion := shape.EveryVersion
	shape.EveryVersion = false
	if e.role == side.Source {
		create := e.db.Create
		if create == nil {
			create = as[side.TableCreator](e.open("")).CreateTable
		}
		e.ok(create(e.ctx, shape))
		shape = e.describe(shape.Name)
	}
	table := e.mapped(shape)
	table.EveryVersion = everyVersion
	return table
}

func (e *env) describe(name string) *record.Table {
	e.Helper()
	tables, problems, err := as[side.Catalog](e.open("")).Describe(e.ctx, []string{name})
	e.ok(err)
	e.require(len(tables) == 1, "Describe(%q) gave %d tables and problems %v", name, len(tables), problems)
	return tables[0]
}

func (e *env) mapped(shape *record.Table) *record.Table {
	e.Helper()
	tables, problems := mapping.Apply([]*record.Table{shape}, mapping.Rules{shape.Name: e.rule})
	e.require(len(problems) == 0, "the table cannot be mapped: %+v", problems)
	return tables[0]
}

// unprepared opens the side for a new migration of these tables, or of accounts.
func (e *env) unprepared(shapes ...*record.Table) {
	e.Helper()
	if len(shapes) == 0 {
		shapes = append(shapes, accounts("accounts"))
	}
	var tables []*record.Table
	for _, shape := range shapes {
		tables = append(tables, e.create(shape))
	}
	*e = *e.open(newMigration(), tables...)
}

func (e *env) prepared(shapes ...*record.Table) {
	e.Helper()
	e.unprepared(shapes...)
	e.ok(e.side.Prepare(e.ctx))
}

// live starts a migration and makes the side serve the application.
func (e *env) live(shapes ...*record.Table) {
	e.Helper()
	e.prepared(shapes...)
	if e.role == side.Target {
		e.moveGates(1, side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean)
		e.becomeLive()
	}
}

// standby starts a migration and makes the side take replay.
func (e *env) standby(shapes ...*record.Table) {
	e.Helper()
	e.prepared(shapes...)
	if e.role == side.Source {
		e.becomeStandby()
	}
	e.startCursors()
}

func (e *env) becomeLive() {
	e.Helper()
	e.attempt++
	e.moveFence(side.Sealed, side.Live)
}

func (e *env) becomeStandby() {
	e.Helper()
	e.attempt++
	e.moveFence(side.Frozen, side.Closed, side.Standby)
}

// moveFence takes every shard through steps of the current attempt, and
// returns the positions of the last.
func (e *env) moveFence(steps ...side.FenceStep) side.Positions {
	e.Helper()
	positions := side.Positions{}
	for _, step := range steps {
		for shard := range e.layout.Shards {
			p, err := e.side.MoveFence(e.ctx, shard, side.Fence{Attempt: e.attempt, Step: step})
			e.ok(err)
			positions[shard] = p
		}
	}
	return positions
}

func (e *env) wantFence(want side.Fence) {
	e.Helper()
	for shard := range e.layout.Shards {
		got, err := e.side.Fence(e.ctx, shard)
		e.ok(err)
		e.require(got == want, "shard %d has fence %v, want %v", shard, got, want)
	}
}

// try runs one transaction, again for as long as the side says that it may.
func (e *env) try(ops ...record.Op) side.Outcome {
	for {
		outcome := e.side.Execute(e.ctx, e.attempt, []side.Txn{ops})[0]
		if !errors.Is(outcome.Err, side.ErrUnavailable) || e.ctx.Err() != nil {
			return outcome
		}
	}
}

func (e *env) execute(ops ...record.Op) []record.Row {
	e.Helper()
	outcome := e.try(ops...)
	e.ok(outcome.Err)
	return outcome.Rows
}

// fill puts rows through the application's path, a shard at a time.
func (e *env) fill(t *record.Table, rows []record.Row) {
	e.Helper()
	txns := make([]side.Txn, e.layout.Shards)
	for _, row := range rows {
		op := rowOp(record.Put, t, row)
		shard := e.shardOf(t, op.Key)
		txns[shard] = append(txns[shard], op)
	}
	for _, txn := range txns {
		for ops := range slices.Chunk(txn, 100) {
			e.execute(ops...)
		}
	}
}

func (e *env) shardOf(t *record.Table, key record.Key) int {
	return record.PartOf(t.Slot(key), e.layout.Shards)
}

// ids returns n ids of accounts that lie on one shard.
func (e *env) ids(shard, n int) []int64 {
	return firstIDs(n, func(id int64) bool { return e.shardOf(e.table, e.key(id)) == shard })
}

// laneIDs returns n ids of accounts that share a lane with account 1.
func (e *env) laneIDs(n int) []int64 {
	lane := e.laneOf(e.table, e.key(1))
	return firstIDs(n, func(id int64) bool { return e.laneOf(e.table, e.key(id)) == lane })
}

func firstIDs(n int, wanted func(int64) bool) []int64 {
	var ids []int64
	for id := int64(1); len(ids) < n; id++ {
		if wanted(id) {
			ids = append(ids, id)
		}
	}
	return ids
}
