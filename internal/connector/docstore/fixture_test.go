package docstore

import (
	"context"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/engine/docstore/docstoretest"
	"github.com/tidemark/tidemark/internal/engine/rowstore/seed"
	"github.com/tidemark/tidemark/internal/mapping"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

var firstCursor = side.Cursor{Generation: 1}

// fixture is a prepared store whose gates are open and whose lanes have cursors.
type fixture struct {
	*Side
	t       testing.TB
	ctx     context.Context
	cluster *docstoretest.Cluster
	tables  []*record.Table
}

func ledger(rows int64, rowBytes int) seed.Spec {
	return seed.Spec{Table: "accounts", Keys: seed.Int64Key, Rows: rows, RowBytes: rowBytes, Seed: 1}
}

func start(t testing.TB, shards, replicas int, shapes ...*record.Table) *fixture {
	tables, problems := mapping.Apply(shapes, nil)
	if problems != nil {
		t.Fatal(problems)
	}
	return startMapped(t, shards, replicas, tables)
}

func startMapped(t testing.TB, shards, replicas int, tables []*record.Table) *fixture {
	f := &fixture{t: t, ctx: t.Context(), cluster: docstoretest.Start(t, shards, replicas), tables: tables}
	var err error
	f.Side, err = Open(f.ctx, f.cluster.Network, side.Config{URL: f.cluster.URL, Migration: "m1", Tables: tables})
	f.must(err)
	f.must(f.Prepare(f.ctx))
	for lane := range f.Layout().Lanes {
		f.must(f.SetCursors(f.ctx, f.Layout().ShardOf(lane), side.Cursors{{Index: lane}: firstCursor}))
	}
	for shard := range shards {
		for _, step := range []side.GateStep{side.GateWiped, side.GateOpen} {
			f.must(f.MoveGates(f.ctx, shard, tables, side.Gate{Generation: 1, Step: step}))
		}
	}
	return f
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) fence(to side.Fence) {
	f.t.Helper()
	for shard := range f.groups {
		_, err := f.MoveFence(f.ctx, shard, to)
		f.must(err)
	}
}

// partial returns a row of the first table that names one column.
func (f *fixture) partial(column string, v record.Value) record.Row {
	values := slices.Repeat([]record.Value{{State: record.Unchanged}}, len(f.tables[0].Columns))
	values[f.tables[0].ColumnIndex(column)] = v
	return record.NewRow(values...)
}

// scrub makes one pass over a node.
func (f *fixture) scrub(node int) (damaged []side.Damage, size int64) {
	f.t.Helper()
	for resume := []byte(nil); ; {
		step, err := f.Scrub(f.ctx, node, resume, 1<<20)
		f.must(err)
		if damaged, size, resume = append(damaged, step.Damaged...), size+step.Bytes, step.Resume; resume == nil {
			return damaged, size
		}
	}
}
