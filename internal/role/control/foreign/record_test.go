package foreign_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/core/side/memside/memtest"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/foreign"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

func TestDropOfTheCopyByAnAbortIsNoForeignWrite(t *testing.T) {
	ctx, pair := t.Context(), memtest.NewPair(t, memside.Options{}, memside.Options{})
	c := duty.NewConnections(records.New(&memkv.Store{}, memkv.NoSeal{}), func(ctx context.Context, config side.Config) (side.Side, error) {
		return map[string]*memside.Store{"source": pair.Source, "target": pair.Target}[config.URL].Open(ctx, config)
	})
	defer c.Close()
	stored, err := c.Records.TakeOver(ctx, records.Pulse{}, "here")
	pair.Must(err)
	term, err := duty.NewTerm(ctx, c, stored)
	pair.Must(err)
	apply := func(event migration.Event) {
		_, err := term.Apply(ctx, event)
		pair.Must(err)
	}
	writes, commit := foreign.New(term), uint64(0)
	wantAfter := func(op plan.ForeignOp, want int64) {
		t.Helper()
		commit++
		write := plan.ForeignWrite{Side: side.Target, Table: pair.Table.Name, Op: op, Position: side.Position{Commit: commit}}
		_, err := writes.Add(ctx, api.ForeignReport{Migration: "story", Epoch: term.Latest().Epoch, Writes: []plan.ForeignWrite{write}})
		pair.Must(err)
		if got, err := writes.Count(ctx); got != want || err != nil {
			t.Fatalf("after a %s there are %d writes, want %d; the error is %v", op, got, want, err)
		}
	}

	file := spec.File{Source: spec.Endpoint{URL: "source"}, Target: spec.Endpoint{URL: "target"}}
	apply(migration.Started{Plan: &plan.Plan{Migration: "story", Revision: 1, File: file, Tables: []*record.Table{pair.Table}}})
	apply(migration.Prepared{Migration: "story"})
	wantAfter(plan.ForeignTruncate, 1)
	apply(migration.Aborted{CopySpent: true})
	wantAfter(plan.ForeignTruncate, 1)
	wantAfter(plan.ForeignPut, 2)
}
