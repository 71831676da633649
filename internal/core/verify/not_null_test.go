package verify_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/verify"
)

// unreadable has a document with one problem under every key.
type unreadable struct {
	side.Store
	problem error
}

func (u unreadable) Lookup(_ context.Context, request side.LookupRequest) (entries []side.Entry, _ side.Positions, _ error) {
	for _, key := range request.Keys {
		entry := side.Unreadable(u.problem)
		entry.Key = key
		entries = append(entries, entry)
	}
	return entries, nil, nil
}

func TestAVersionFromBeforeANotNullIsNotAWrongVersion(t *testing.T) {
	for problem, want := range map[error]drift{
		fmt.Errorf(`field "note": %w`, record.ErrNull):     {3: plan.Different},
		errors.New(`field "x": no column is mapped to it`): {1: plan.Different, 2: plan.Different, 3: plan.Different},
	} {
		run(t, 0, func(r *rig) {
			table, checker := *r.Table, r.checker
			table.Columns = slices.Clone(table.Columns)
			table.Columns[2].NotNull = true
			checker.Direction.Standby = side.Of(unreadable{r.Standby, problem})
			var changes []side.Change
			for i, note := range []record.Value{{}, {State: record.Unchanged}, record.TextValue("filled")} {
				id := int64(i + 1)
				row := record.NewRow(record.IntValue(id), record.IntValue(id), note)
				changes = append(changes, side.Change{Kind: side.Put, Table: &table, Key: r.Key(id), Row: row, Position: side.Position{Commit: 6}})
			}
			f := verify.NewFollower(checker, 0, 1<<20, side.Position{}, func(string) bool { return false })
			f.Applied(changes, nil, side.EndOf(6))
			r.Must(f.Replacing(r.t.Context(), changes, func(context.Context, []side.Change) ([]side.Rejection, error) { return nil, nil }))
			r.expect(&r.wrong, want)
		})
	}
}
