package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file takes tables out of a running migration. The source serves such a table from then on. A standby
// target loses its copy. A live one gives the table back in the pause of a rollback, which is package switches' to make,
// unless the table is gone from the source: its collection then becomes the application's own.

// leaveCommand is safe to paste, although the application chose the name.
func leaveCommand(name string) string { return human.Command("leave", name) }

// Leave does all of api.Leave that needs no pause, and returns the tables that a live target has yet to give back.
func (f *Follower) Leave(ctx context.Context, names []string) (served []string, _ error) {
	if err := f.leaveAgain(ctx, names); err != nil {
		return nil, err
	}
	now, err := f.term.Running(ctx)
	if err != nil {
		return nil, err
	}
	var planned, others []string
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if root, levels := now.Sides.File.Mapping.RootOf(name); levels > 0 {
			return nil, fmt.Errorf("table %q is embedded, and leaves only with table %q; name that alone", name, root)
		} else if now.Sides.Table(name) != nil {
			planned = append(planned, name)
		} else if now.State.Live == side.Target || !hasLeft(now, name) {
			others = append(others, name)
		}
	}
	for tries := 0; len(others) > 0 && tries < catchUpTries; tries++ {
		if err = f.leaveLate(ctx, others); !errors.Is(err, migration.ErrOvertaken) {
			break
		}
	}
	if err == nil && len(planned) > 0 && now.State.Live == side.Target {
		served, err = f.stillOnSource(ctx, planned)
		planned = slices.DeleteFunc(planned, func(name string) bool { return slices.Contains(served, name) })
	}
	if err == nil && len(planned) > 0 && now.State.Live == side.Source {
		err = f.spareLeavers(ctx, planned)
	}
	for again := len(planned) > 0 && err == nil; again; {
		again, err = f.takeOut(ctx, planned, now.State.Live)
	}
	return served, err
}

// hasLeft reports whether an earlier leave has dealt with a name.
func hasLeft(now schedule.Situation, name string) bool {
	return slices.Contains(now.State.Left, name) || slices.Contains(now.Sides.File.ExcludeTables, name)
}

// stillOnSource returns those of some tables that the source has, unless they cannot leave together.
func (f *Follower) stillOnSource(ctx context.Context, names []string) ([]string, error) {
	now, err := f.term.Running(ctx)
	if err == nil {
		err = f.refuseLeaving(ctx, now, names)
	}
	if err != nil {
		return nil, err
	}
	s, err := readCatalog(ctx, now)
	for i := 0; i < len(names) && err == nil; i++ {
		if s.lacks(names[i]) {
			err = f.refuseOpeningStale(ctx, now, now.Sides.Table(names[i]))
		}
	}
	return slices.DeleteFunc(slices.Clone(names), s.lacks), err
}

// refuseOpeningStale fails if a table that is gone by its name is still under the source's fence. It lacks the writes since, and would open.
func (f *Follower) refuseOpeningStale(ctx context.Context, now schedule.Situation, gone *record.Table) error {
	if whole, err := plannedWhole(ctx, now.Sides, gone); whole != nil || err != nil {
		return err
	}
	before, err := now.Sides.Source.As.TableFencer.Strays(ctx)
	if err != nil {
		return err
	}
	config := now.Sides.Config(side.Source)
	config.Tables = slices.DeleteFunc(slices.Clone(config.Tables), func(t *record.Table) bool { return t == gone })
	source, err := f.term.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	after, err := source.As.TableFencer.Strays(ctx)
	if i := slices.IndexFunc(after, func(name string) bool { return !slices.Contains(before, name) }); i >= 0 {
		return fmt.Errorf("table %q is still on the source as %q, which lacks its latest writes and would open; rename it back or detach it, and run `%s` first, or else drop it",
			gone.Name, after[i], human.Command("recopy", gone.Name))
	}
	return err
}

// GiveBack readies both sides for the revision in which a live target gives some tables back. It is for pause to store it.
func (f *Follower) GiveBack(ctx context.Context, now schedule.Situation, names []string, pause func(_ migration.Revised, collections []string) error) error {
	r := without(names)
	return f.reviseBy(ctx, now, decided(r), func(revised migration.Revised) error { return pause(revised, collectionsOf(leavers(now, r))) })
}

// without returns the revision that takes some tables out at the operator's word.
func without(names []string) migration.Revision {
	r := migration.NewRevision()
	for _, name := range names {
		exclude(&r, name, "which the operator has taken out")
	}
	return r
}

func exclude(r *migration.Revision, name, why string) {
	delete(r.Halt, name)
	r.Define[name], r.Followed[name], r.Exclude = nil, why, append(r.Exclude, name)
}

func decided(r migration.Revision) func(schedule.Situation, catalog) (migration.Revision, error) {
	return func(schedule.Situation, catalog) (migration.Revision, error) { return r, nil }
}

// takeOut makes the next revision that some tables need to leave the plan, and reports whether there is another to make.
func (f *Follower) takeOut(ctx context.Context, names []string, live side.Role) (again bool, err error) {
	now, err := f.term.Running(ctx)
	if err == nil && now.State.Live != live {
		err = migration.ErrOvertaken
	}
	if err == nil {
		err = f.refuseLeaving(ctx, now, names)
	}
	if err != nil {
		return false, err
	}
	r := without(names)
	if halting := haltLeavers(now, func(string) string { return "it is being taken out of the migration" }, r); len(halting.Halt) > 0 {
		r, again = halting, true
	} else if now.State.Live == side.Target {
		r.Left = collectionsOf(leavers(now, r))
	}
	err = f.revise(ctx, now, func(_ schedule.Situation, s catalog) (migration.Revision, error) {
		r.Dropped = slices.DeleteFunc(slices.Clone(r.Exclude), func(name string) bool { return live == side.Source && !s.lacks(name) })
		return r, nil
	})
	if errors.Is(err, migration.ErrOvertaken) {
		return true, nil
	}
	return again && err == nil, err
}

// spareLeavers keeps what a recopy would of the copies that are about to be wiped.
func (f *Follower) spareLeavers(ctx context.Context, names []string) error {
	// The comparison is slower than a copy, and would follow it to the table's end.
	defer f.term.Board.SuspendCopy(names)()
	for {
		now, err := f.term.Running(ctx)
		if err != nil {
			return err
		}
		if err = f.refuseLeaving(ctx, now, names); err == nil {
			err = f.keepLastCopies(ctx, now, api.RecopyRequest{Tables: names})
		}
		if refusal, ok := errors.AsType[*api.Refusal](err); ok {
			refusal.Message = "the target may hold the only copy of rows that leave would remove; save what you need from it, and `tidemark recopy` those tables first"
		}
		if err == nil || now.Sides.Matches(f.term.Latest().State) { // a revision closes the sides
			return err
		}
	}
}

// keepLastCopies does at once what a recopy and then its job do to that end.
func (f *Follower) keepLastCopies(ctx context.Context, now schedule.Situation, request api.RecopyRequest) error {
	s, err := readCatalog(ctx, now)
	if err == nil {
		err = f.spareLastCopies(ctx, now, s, request)
	}
	if err != nil {
		return err
	}
	r := migration.NewRevision()
	for _, name := range request.Tables {
		if s.tables[name] == nil || now.State.Tables[name].Halt != nil {
			r.Define[name] = s.tables[name]
		}
	}
	for name, scrutiny := range s.scrutinies(now, r, request) {
		if err := f.drift.KeepDiffering(ctx, now, cmp.Or(r.Define[name], now.Sides.Table(name)), scrutiny, f.pace, new(drift.Bookmark)); err != nil {
			return &api.Refusal{Reasons: []string{fmt.Sprintf("the rows of table %q that differ could not be kept: %v", name, err)}}
		}
	}
	return nil
}

func collectionsOf(tables []*record.Table) (names []string) {
	for _, t := range tables {
		names = append(names, t.Collection)
	}
	return names
}

// refuseLeaving fails unless the migration can go on without some tables.
func (f *Follower) refuseLeaving(ctx context.Context, now schedule.Situation, names []string) error {
	staying := slices.DeleteFunc(slices.Clone(now.Sides.Tables), func(t *record.Table) bool { return spec.File{ExcludeTables: names}.Excludes(t.Name) })
	switch {
	case now.State.Switch != nil:
		return errors.New("a switch is under way")
	case now.State.Halt != nil:
		return errors.New(now.State.Halt.String())
	case len(staying) == 0:
		return errors.New("no table would be left; end the migration with `tidemark abort`")
	case len(staying)+len(names) != len(now.Sides.Tables):
		return errors.New("a name with a * in it cannot be told from a pattern for other tables; rename the table")
	case now.Sides.Source.As.TableFencer == nil || now.State.Live == side.Target && now.Sides.Target.As.Yielder == nil:
		return errors.New("a built-in store cannot lift its fence from one table; abort, and start again with exclude_tables")
	}
	return f.refuseCrossings(ctx, now, staying)
}

// refuseCrossings fails if a foreign key would lead from the tables that stay to one that leaves, or back, or a trigger would lead back.
func (f *Follower) refuseCrossings(ctx context.Context, now schedule.Situation, staying []*record.Table) error {
	config := now.Sides.Config(side.Source)
	config.Tables = staying
	source, err := f.term.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	problems, err := source.Check(ctx)
	if i := slices.IndexFunc(problems, func(p side.Problem) bool { return p.Lacks != "" }); i >= 0 {
		return fmt.Errorf("%s; take both tables out, or do without the foreign key", problems[i].Text)
	} else if err != nil {
		return err
	}
	risks, err := source.Risks(ctx)
	if i := slices.IndexFunc(risks, func(p side.Problem) bool {
		return slices.Contains(record.Names(record.WithEmbedded(now.Sides.Tables)), p.Lacks)
	}); i >= 0 {
		return fmt.Errorf("%s; take both tables out, or change the trigger", risks[i].Text)
	}
	return err
}

// lacks reports whether the source has no table of a name.
func (s catalog) lacks(table string) bool {
	problem := precheck.ProblemOf(s.problems, table)
	return s.tables[table] == nil && (problem == nil || problem.Missing)
}

// dropScratchTables has r take out the tables that are gone, unknown to the file, and leave no row behind:
// on a live source those that have become partitions of planned tables, and otherwise those with no documents.
func (s catalog) dropScratchTables(ctx context.Context, now schedule.Situation, r *migration.Revision) error {
	if now.State.Live == side.Target && !now.Sides.Target.Layout().Direct || len(s.tables) == 0 {
		return nil
	}
	for _, old := range now.Sides.Tables {
		_, mapped := now.Sides.File.Mapping[old.Name]
		if !s.lacks(old.Name) || mapped || slices.Contains(now.Sides.File.Tables, old.Name) || s.renamed(old) ||
			slices.ContainsFunc(old.Columns, func(c record.Column) bool { return c.Excluded }) {
			continue
		}
		why, err := whyNoLongerNeeded(ctx, now, old)
		if err != nil {
			return err
		} else if why != "" {
			delete(r.Halt, old.Name)
			r.Define[old.Name], r.Followed[old.Name] = nil, why
		}
	}
	return nil
}

// whyNoLongerNeeded returns nothing if a table that is gone has to halt.
func whyNoLongerNeeded(ctx context.Context, now schedule.Situation, old *record.Table) (string, error) {
	why := "which no longer exists, and has no documents"
	if now.State.Live == side.Source {
		whole, err := plannedWhole(ctx, now.Sides, old)
		if err != nil || whole == nil || now.State.Halt != nil {
			return "", err
		}
		// Its documents are wiped, so one that has any halts first: see haltLeavers.
		if why = fmt.Sprintf("which is now a partition of table %q", whole.Name); now.State.Tables[old.Name].Halt != nil {
			return why, nil
		}
	}
	entries, err := firstEntries(ctx, now.Sides.Target, side.ScanRequest{Table: old, MaxBytes: 1, KeysOnly: true})
	if err != nil || len(entries) > 0 {
		return "", err
	}
	return why, nil
}

// plannedWhole returns the planned table of which t has become a partition, or nil.
func plannedWhole(ctx context.Context, sides *plan.Sides, t *record.Table) (*record.Table, error) {
	if sides.Source.As.TableFencer == nil {
		return nil, nil
	}
	partitions, err := sides.Source.As.TableFencer.Partitions(ctx)
	if i := slices.IndexFunc(partitions, func(p side.Partition) bool { return p.Identity == t.Identity }); i >= 0 {
		return sides.Table(partitions[i].Table), err
	}
	return nil, err
}

func (s catalog) renamed(old *record.Table) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.tables)), func(t *record.Table) bool { return t.Identity == cmp.Or(old.Identity, t.Identity) })
}

// withFile returns a situation whose plan has an edited file. A revision that defines a table then stores that file.
func withFile(now schedule.Situation, edit func(*spec.File)) schedule.Situation {
	sides, revised := *now.Sides, *now.Sides.Plan
	edit(&revised.File)
	sides.Plan, now.Sides = &revised, &sides
	return now
}
