package worker

import (
	"context"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
)

type oneBatch struct {
	side.Log
	changes []side.Change
}

func (l oneBatch) Next(context.Context) (side.LogBatch, error) {
	return side.LogBatch{Changes: l.changes}, nil
}

// After a rollback, replay starts with what the source took on standby. A table may have joined before it gets that far.
func TestWritesFromBeforeATableJoinedAreNotForeign(t *testing.T) {
	state := &plan.State{Stage: plan.Running, Live: side.Source}
	for _, r := range []migration.Revision{{Recopy: []string{"late"}, Joining: true}, {Recopy: []string{"late", "old"}}} {
		heads := map[side.Role]side.Positions{side.Source: {0: side.EndOf(20)}}
		change, err := migration.Apply(state, migration.Revised{Revision: r, Generation: state.Generation, Heads: heads})
		if err != nil {
			t.Fatal(err)
		}
		state = change.State
	}
	var recorded []string
	f := &feed{state: state, scope: &scope{recordForeign: func(_ context.Context, writes []plan.ForeignWrite) error {
		for _, w := range writes {
			recorded = append(recorded, w.Table)
		}
		return nil
	}}}
	read := func(edge, commit uint64, tables ...string) {
		var log oneBatch
		for _, name := range tables {
			table := &record.Table{Name: name, Key: []int{0}, Columns: []record.Column{{Name: "id", Type: record.Int64}}}
			log.changes = append(log.changes, side.Change{
				Kind: side.Delete, Table: table, Key: table.AppendKey(nil, record.IntValue(1)), Position: side.Position{Commit: commit},
			})
		}
		f.edge.Store(new(side.EndOf(edge)))
		if _, err := f.recording(log).Next(t.Context()); err != nil {
			t.Fatal(err)
		}
	}
	read(10, 5, "late", "old")
	read(30, 25, "late") // after the next cutover and rollback
	if !slices.Equal(recorded, []string{"old", "late"}) {
		t.Errorf("the foreign writes are to %q", recorded)
	}
}
