package schema

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file deals with a table that is made after the start and stays on the source. The route without a table goes on naming
// the live side, since that table may be a backup which no application uses. So the target refuses whoever does ask it for the table.
// If a collection has the name, the target cannot, and somebody does use it. Then that route is refused.

// barStayers has the target refuse the collections of the tables that the file does not ask for, and of those that it does and that cannot join.
func (f *Follower) barStayers(ctx context.Context, now schedule.Situation, unjoinable []*record.Table) {
	target := now.Sides.Target.As.Yielder
	if target == nil || now.State.Halt != nil {
		return
	}
	collections, err := stayers(ctx, now, unjoinable)
	if err == nil {
		err = f.whilePlanStands(ctx, now, func(ctx context.Context) error {
			taken, err := target.Bar(ctx, append(collections, f.expected...))
			if err != nil || slices.Equal(taken, now.State.OnBothSides) {
				return err
			}
			return f.term.Decide(ctx, now, migration.NamesShared{Names: taken})
		})
	}
	f.term.Keep(ctx, "close the collections of new tables that stay on the source", err)
}

// stayers lists none if that route is refused anyway.
func stayers(ctx context.Context, now schedule.Situation, tables []*record.Table) ([]string, error) {
	if now.Sides.LeavesTables() {
		return nil, nil
	}
	if file := now.Sides.File; len(file.Tables)+len(file.ExcludeTables) > 0 {
		all, problems, err := precheck.Tables(ctx, now.Sides.Source, spec.File{})
		if err != nil {
			return nil, err
		}
		tables = slices.Concat(tables, slices.DeleteFunc(precheck.WithUnfit(all, problems), func(t *record.Table) bool { return file.Selects(t.Name) }))
	}
	served := slices.Concat(record.Names(record.WithEmbedded(now.Sides.Tables)), now.Sides.OwnedBy(side.Target))
	var collections []string
	for _, t := range tables {
		if !slices.Contains(served, t.Name) && spec.ToolTables([]*record.Table{t}) == nil {
			collections = append(collections, cmp.Or(t.Collection, t.Name))
		}
	}
	return collections, nil
}
