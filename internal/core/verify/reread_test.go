package verify_test

import (
	"context"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
)

func TestAChangeThatAnEarlierOwnerMayHaveReadOtherwiseIsNotAWrongVersion(t *testing.T) {
	run(t, 10, func(r *rig) {
		f := verify.NewFollower(r.checker, 0, 1<<20, side.Position{}, func(string) bool { return false })
		f.Inherit(side.EndOf(5))
		inherited, own := side.Position{Commit: 5}, side.Position{Commit: 6}
		untouched := record.NewRow(record.IntValue(2))
		for range len(r.Table.Columns) - 1 {
			untouched = untouched.Append(record.Value{State: record.Unchanged})
		}
		changes := []side.Change{
			{Kind: side.Delete, Table: r.Table, Key: r.Key(1), Position: inherited, Reread: true},
			{Kind: side.Put, Table: r.Table, Key: r.Key(2), Row: r.Row(2, 102), Position: inherited, Reread: true},
			{Kind: side.Put, Table: r.Table, Key: r.Key(3), Row: r.Row(3, 103), Position: inherited},
			{Kind: side.Put, Table: r.Table, Key: r.Key(4), Row: r.Row(4, 104), Position: inherited, Reread: true},
			{Kind: side.Put, Table: r.Table, Key: r.Key(2), Row: untouched, Position: own},
			{Kind: side.Put, Table: r.Table, Key: r.Key(4), Row: r.Row(4, 204), Position: own},
			{Kind: side.Put, Table: r.Table, Key: r.Key(5), Row: r.Row(5, 105), Position: own, Reread: true},
		}
		f.Applied(changes, nil, side.EndOf(6))
		r.Must(f.Replacing(r.t.Context(), changes, func(context.Context, []side.Change) ([]side.Rejection, error) { return nil, nil }))
		r.expect(&r.wrong, drift{3: plan.Different, 4: plan.Different, 5: plan.Different})
		r.mu.Lock()
		defer r.mu.Unlock()
		if len(r.suspects) != 5 {
			r.t.Errorf("the read-back suspects only %v", r.suspects)
		}
	})
}
