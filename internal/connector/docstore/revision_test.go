package docstore

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// under returns the side of a process that has a revision of the plan.
func (f *fixture) under(revision uint64) *Side {
	f.t.Helper()
	s, err := Open(f.ctx, f.cluster.Network, side.Config{URL: f.cluster.URL, Migration: "m1", Tables: f.tables, PlanRevision: revision})
	f.must(err)
	f.t.Cleanup(s.Close)
	return s
}

func TestTransactionsUnderAnOldPlanAreRefused(t *testing.T) {
	t.Parallel()
	spec := ledger(100, 200)
	f := start(t, 2, 1, spec.Shape())
	var puts [2]record.Op
	for i := range spec.Rows {
		key := spec.AppendKey(nil, i)
		puts[f.shardOf(f.tables[0], key)] = record.Op{Kind: record.Put, Table: f.tables[0], Key: key, Row: spec.AppendRow(nil, i)}
	}
	get := record.Op{Kind: record.Get, Table: f.tables[0], Key: puts[0].Key}
	// everyWay reads, writes on one shard, and writes on both with and without the sequencer.
	everyWay := func(s *Side) []side.Outcome {
		both := []side.Txn{puts[:]}
		return slices.Concat(s.Execute(f.ctx, 0, []side.Txn{{get}, {puts[0]}}), s.ExecuteClass(f.ctx, sequenced, 0, both), s.ExecuteClass(f.ctx, cold, 0, both))
	}
	want := func(when string, s *Side, right func(error) bool) {
		t.Helper()
		for way, outcome := range everyWay(s) {
			if !right(outcome.Err) {
				t.Errorf("%s, way %d gave %v", when, way, outcome.Err)
			}
		}
	}
	outdated := func(err error) bool {
		return errors.Is(err, side.ErrUnavailable) && strings.Contains(err.Error(), "plan has changed")
	}
	served := func(err error) bool { return err == nil || errors.Is(err, side.ErrBlocked) }
	fenced := func(err error) bool { return errors.As(err, new(*side.FencedError)) }

	old := f.under(1)
	f.Side = f.under(2)
	f.must(f.Rehearse(f.ctx))
	want("on a standby", old, fenced)
	f.fence(side.Fence{Attempt: 1, Step: side.Sealed})
	f.fence(side.Fence{Attempt: 1, Step: side.Live})
	want("after a cutover", old, outdated)
	f.cluster.Restart(0, 0)
	f.settled()
	f.eventually(func() error { return f.Execute(f.ctx, 0, []side.Txn{{get, get}})[0].Err })
	want("after a restart", old, outdated)
	if f.row(puts[0].Key) != nil || f.row(puts[1].Key) != nil {
		t.Error("a write under the old plan was stored")
	}
	want("under the current plan", f.Side, served)
	want("from a release that names no revision", f.under(0), served)

	latestRevision := func() (uint64, error) {
		standing, err := old.Standing(f.ctx, 0)
		return standing.PlanRevision, err
	}
	f.must(f.under(3).Rehearse(f.ctx))
	want("after a change to a live table", f.Side, outdated)
	if latest, err := latestRevision(); latest != 3 || err != nil {
		t.Errorf("the latest revision is %d (%v), not 3", latest, err)
	}
	f.must(f.Retire(f.ctx, true))
	want("after the end", f.Side, outdated)
	if latest, err := latestRevision(); latest != 3 || err != nil {
		t.Errorf("after the end, the latest revision is %d (%v), not 3", latest, err)
	}
	want("after the end, under the last plan", f.under(3), served)
}
