package schema

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file gives one side to each table that left a live target under v0.5.0. That release only excluded the table in the file, and named
// its collection in the state. Its next switch gave the application the collection, and only the operator knows which of the two is in use since.

// unnoted lists the excluded tables to which the plan gives no side, and whose collections are among some.
func unnoted(now schedule.Situation, collections []string) []string {
	noted := slices.Concat(record.Names(now.Sides.LeftTables()), now.Sides.OwnedBy(side.Target))
	return slices.DeleteFunc(slices.Clone(now.Sides.File.ExcludeTables), func(name string) bool {
		return !slices.Contains(collections, collectionOfExcluded(now, name)) || slices.Contains(noted, name)
	})
}

func collectionOfExcluded(now schedule.Situation, table string) string {
	return cmp.Or(now.Sides.File.Mapping[table].Collection, table)
}

func describeExcluded(ctx context.Context, now schedule.Situation, names []string) ([]*record.Table, []side.Problem, error) {
	file := now.Sides.File
	file.Tables, file.ExcludeTables = names, nil
	return precheck.Tables(ctx, now.Sides.Source, file)
}

// completeLeaves is a duty. It has the source serve those that the state still names.
func (f *Follower) completeLeaves(ctx context.Context, now schedule.Situation) error {
	names := unnoted(now, now.State.Left)
	if len(names) == 0 || now.Sides.Target.As.Yielder == nil || now.State.Live != side.Target || now.State.Halt != nil || now.State.Switch != nil {
		return nil
	}
	return f.giveToSource(ctx, now, names)
}

// onBothSides lists those that the source has, while the application has documents in their collections.
func onBothSides(ctx context.Context, now schedule.Situation) (names []string, _ error) {
	target := now.Sides.Target.As.Yielder
	if target == nil {
		return nil, nil
	}
	for _, name := range unnoted(now, now.State.Earlier) {
		if held, err := target.Holds(ctx, collectionOfExcluded(now, name)); err != nil {
			return nil, err
		} else if !held {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	tables, _, err := describeExcluded(ctx, now, names)
	return record.Names(tables), err
}

// refuseBothSides says why each of those keeps the target from becoming or staying live for good. It blocks no rollback, which changes nothing for them.
func (f *Follower) refuseBothSides(ctx context.Context, now schedule.Situation) (reasons []string, _ error) {
	names, err := onBothSides(ctx, now)
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		reasons = append(reasons, fmt.Sprintf("table %q left the migration under an earlier release, and is open on both sides; "+
			"run `%s` to have the source serve it and close its collection, or drop or rename the table if the collection is the one in use", name, leaveCommand(name)))
	}
	if now.State.Live == side.Source {
		f.term.Notices.Block("earlier leaves", reasons...)
	} else {
		f.term.Notices.Block("earlier leaves")
	}
	return reasons, nil
}

// leaveAgain has the source serve those of some tables that are on both sides.
func (f *Follower) leaveAgain(ctx context.Context, names []string) error {
	now, err := f.term.Running(ctx)
	if err != nil {
		return err
	}
	open, err := onBothSides(ctx, now)
	if open = slices.DeleteFunc(open, func(name string) bool { return !slices.Contains(names, name) }); err != nil || len(open) == 0 {
		return err
	} else if now.State.Halt != nil {
		return fmt.Errorf("the migration is halted: %s", now.State.Halt)
	}
	if err = f.giveToSource(ctx, now, open); err == nil {
		now, err = f.term.Running(ctx)
	}
	if err != nil {
		return err
	}
	_, err = f.refuseBothSides(ctx, now)
	if left := unnoted(now, now.State.Earlier); err == nil && slices.ContainsFunc(open, func(name string) bool { return slices.Contains(left, name) }) {
		err = migration.ErrOvertaken
	}
	return err
}

// giveToSource closes the collections of some excluded tables, and then notes in the plan which side serves each.
func (f *Follower) giveToSource(ctx context.Context, now schedule.Situation, names []string) error {
	tables, problems, err := describeExcluded(ctx, now, names)
	if err == nil && len(tables) > 0 {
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
	config := now.Sides.Config(side.Target)
	config.Tables = tables
	target, err := f.term.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	defer target.Close()
	err = f.whilePlanStands(ctx, now, func(ctx context.Context) error { return target.As.Yielder.YieldAgain(ctx, collectionsOf(tables)) })
	if err != nil {
		return nil, err
	}
	open, err := now.Sides.Target.As.Schemaless.Unmigrated(ctx, nil)
	return slices.DeleteFunc(tables, func(t *record.Table) bool { return slices.Contains(open, t.Collection) }), err
}
