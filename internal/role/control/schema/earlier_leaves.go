package schema

import (
	"cmp"
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// completeLeaves is a duty. It gives one side to each table that left a live target under v0.5.0.
// That release only excluded the table in the file, and named its collection in the state.
func (f *Follower) completeLeaves(ctx context.Context, now schedule.Situation) error {
	file := now.Sides.File
	collection := func(table string) string { return cmp.Or(file.Mapping[table].Collection, table) }
	noted := slices.Concat(record.Names(now.Sides.LeftTables()), now.Sides.Stayed, now.Sides.MovedNames())
	names := slices.DeleteFunc(slices.Clone(file.ExcludeTables), func(name string) bool {
		return !slices.Contains(now.State.Left, collection(name)) || slices.Contains(noted, name)
	})
	if len(names) == 0 || now.Sides.Target.As.Yielder == nil || now.State.Live != side.Target || now.State.Halt != nil || now.State.Switch != nil {
		return nil
	}
	file.Tables, file.ExcludeTables = names, nil
	tables, problems, err := precheck.Tables(ctx, now.Sides.Source, file)
	if err == nil {
		tables, err = f.yieldLate(ctx, now, tables)
	}
	if err != nil {
		return err
	}
	revised := *now.Sides.Plan
	for _, t := range tables {
		revised.Exclude(t)
	}
	for _, name := range names {
		if problem := precheck.ProblemOf(problems, name); problem != nil && problem.Missing {
			revised.ExcludeDropped(name, true)
		}
	}
	if len(revised.File.ExcludeTables) == len(now.Sides.File.ExcludeTables) {
		return nil
	}
	revised.File = now.Sides.File
	revised.KeepNextQuiet()
	revised.Revision++
	return f.term.Decide(ctx, now, migration.LeavesCompleted{Plan: &revised, Yielded: collectionsOf(tables)})
}

// yieldLate closes the collections that some tables have left on the target. It returns those tables whose names no collection of the application's has.
func (f *Follower) yieldLate(ctx context.Context, now schedule.Situation, tables []*record.Table) ([]*record.Table, error) {
	target := now.Sides.Target.As
	err := f.whilePlanStands(ctx, now, func(ctx context.Context) error { return target.Yielder.YieldAgain(ctx, collectionsOf(tables)) })
	if err != nil {
		return nil, err
	}
	open, err := target.Schemaless.Unmigrated(ctx, nil)
	return slices.DeleteFunc(tables, func(t *record.Table) bool { return slices.Contains(open, t.Collection) }), err
}
