package schema

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file takes tables out of a running migration. The source serves such a table from then on. A standby
// target loses its copy, and a live one keeps its collection, which becomes the application's own.

// quietTime is how long a table must go unwritten on a live target before it leaves. No fence keeps its writers out from then on.
const quietTime = 2 * time.Second

// leaveCommand is safe to paste, although the application chose the name.
func leaveCommand(name string) string { return human.Command("leave", name) }

// Leave implements api.Leave.
func (f *Follower) Leave(ctx context.Context, request api.LeaveRequest) (api.Nothing, error) {
	now, err := f.term.Running(ctx)
	if err != nil {
		return api.Nothing{}, err
	}
	var planned, others []string
	for _, name := range request.Names {
		if now.Sides.Table(name) != nil {
			planned = append(planned, name)
		} else {
			others = append(others, name)
		}
	}
	if len(others) > 0 {
		err = f.leaveLate(ctx, now, others)
	}
	for first, again := true, len(planned) > 0 && err == nil; again; first = false {
		again, err = f.takeOut(ctx, planned, first)
	}
	if err != nil || len(planned) == 0 {
		return api.Nothing{}, err
	}
	if err := f.release(ctx, now); err != nil && !errors.Is(err, migration.ErrOvertaken) {
		return api.Nothing{}, fmt.Errorf("the tables have left, but the source has yet to lift their fence, which the leader keeps trying: %w", err)
	}
	return api.Nothing{}, nil
}

// takeOut makes the next revision that some tables need to leave the plan, and reports whether there is another to make.
func (f *Follower) takeOut(ctx context.Context, names []string, first bool) (again bool, err error) {
	now, err := f.term.Running(ctx)
	if err == nil {
		err = f.refuseLeaving(ctx, now, names)
	}
	if err == nil && first && now.State.Live == side.Source {
		err = f.spareLeavers(ctx, now, names)
	}
	if err != nil {
		return false, err
	}
	r := migration.NewRevision()
	for _, name := range names {
		r.Define[name], r.Followed[name] = nil, "which the operator has taken out"
	}
	if halting := haltLeavers(now, func(string) string { return "it is being taken out of the migration" }, r); len(halting.Halt) > 0 {
		r, again = halting, true
	} else if now.State.Live == side.Target {
		r.Left = collectionsOf(leavers(now, r))
	}
	now = withFile(now, func(file *spec.File) { file.ExcludeTables = slices.Concat(file.ExcludeTables, names) })
	err = f.revise(ctx, now, func(schedule.Situation, catalog) (migration.Revision, error) { return r, nil })
	if errors.Is(err, migration.ErrOvertaken) {
		return true, nil
	}
	return again && err == nil, err
}

// spareLeavers keeps what a recopy would of the copies that are about to be wiped.
func (f *Follower) spareLeavers(ctx context.Context, now schedule.Situation, names []string) error {
	s, err := readCatalog(ctx, now)
	if err != nil {
		return err
	}
	err = f.spareLastCopies(ctx, now, s, api.RecopyRequest{Tables: names})
	if refusal, ok := errors.AsType[*api.Refusal](err); ok {
		refusal.Message = "the target may hold the only copy of rows that leave would remove; save what you need from it, and `tidemark recopy` those tables first"
	}
	return err
}

func collectionsOf(tables []*record.Table) (names []string) {
	for _, t := range tables {
		names = append(names, t.Collection)
	}
	return names
}

// refuseLeaving fails unless the source can serve some tables with every write that they have had.
func (f *Follower) refuseLeaving(ctx context.Context, now schedule.Situation, names []string) error {
	staying := slices.DeleteFunc(slices.Clone(now.Sides.Tables), func(t *record.Table) bool { return spec.File{ExcludeTables: names}.Excludes(t.Name) })
	switch {
	case now.State.Switch != nil:
		return errors.New("a switch is under way")
	case now.State.Halt != nil:
		return errors.New(now.State.Halt.String())
	case len(staying) == 0:
		return errors.New("no table would be left; end the migration with `tidemark abort`")
	case len(staying)+len(slices.Compact(slices.Sorted(slices.Values(names)))) != len(now.Sides.Tables):
		return errors.New("a name with a * in it cannot be told from a pattern for other tables; rename the table")
	case now.Sides.Source.As.Releaser == nil || now.State.Live == side.Target && now.Sides.Target.As.Lister == nil:
		return errors.New("a built-in store cannot lift its fence from one table; abort, and start again with exclude_tables")
	}
	if err := f.refuseCrossings(ctx, now, staying); err != nil || now.State.Live == side.Source {
		return err
	}
	s, err := readCatalog(ctx, now)
	if err != nil {
		return err
	}
	served := slices.DeleteFunc(slices.Clone(names), s.lacks)
	if len(served) == 0 {
		return nil
	} else if stops := f.term.Stops(now.State); len(stops) > 0 {
		return &api.Refusal{Message: fmt.Sprintf("the source may lack writes to table %q, and would serve it again", served[0]), Reasons: stops}
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	since, err := duty.Heads(ctx, now.Sides.Target)
	if err == nil {
		err = retry.Sleep(ctx, quietTime)
	}
	if err == nil {
		now, err = f.drift.BringProofUpToDate(ctx)
	}
	if err != nil {
		return fmt.Errorf("see that the source has every write to table %q: %w", served[0], err)
	} else if f.drift.Count() > 0 {
		return fmt.Errorf("the source may lack writes to table %q, since there is drift; list it with `tidemark verify`", served[0])
	}
	return refuseWritten(ctx, now.Sides.Target, served, since)
}

// refuseWritten fails if the target has taken a write to one of some tables since a position.
func refuseWritten(ctx context.Context, target side.Side, names []string, since side.Positions) error {
	heads, err := duty.Heads(ctx, target)
	for stream := 0; stream < len(heads) && err == nil; stream++ {
		stretch := duty.Stretch{LogRequest: side.LogRequest{Stream: stream, After: since[stream]}, Through: heads[stream]}
		err = stretch.Read(ctx, target, func(log side.Log) (side.LogBatch, error) {
			batch, err := log.Next(ctx)
			for _, c := range batch.Changes {
				if slices.Contains(names, c.Table.Name) {
					return batch, fmt.Errorf("table %q is still being written on the target, and no later write there would come back; stop its writers first", c.Table.Name)
				}
			}
			return batch, err
		})
	}
	return err
}

// refuseCrossings fails if a foreign key would lead from the tables that stay to one that leaves, or back.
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
	}
	return err
}

// lacks reports whether the source has no table of a name.
func (s catalog) lacks(table string) bool {
	problem := precheck.ProblemOf(s.problems, table)
	return s.tables[table] == nil && (problem == nil || problem.Missing)
}

// dropScratchTables has r take out each table that is gone from a standby source, has no documents, and is unknown to the file.
func (s catalog) dropScratchTables(ctx context.Context, now schedule.Situation, r *migration.Revision) error {
	if now.State.Live != side.Target || now.Sides.Target.As.Lister == nil || len(s.tables) == 0 {
		return nil
	}
	for _, old := range now.Sides.Tables {
		_, mapped := now.Sides.File.Mapping[old.Name]
		if !s.lacks(old.Name) || mapped || slices.Contains(now.Sides.File.Tables, old.Name) || s.renamed(old) ||
			slices.ContainsFunc(old.Columns, func(c record.Column) bool { return c.Excluded }) {
			continue
		}
		entries, err := firstEntries(ctx, now.Sides.Target, side.ScanRequest{Table: old, MaxBytes: 1, KeysOnly: true})
		if err != nil {
			return err
		} else if len(entries) == 0 {
			delete(r.Halt, old.Name)
			r.Define[old.Name], r.Followed[old.Name] = nil, "which no longer exists, and has no documents"
		}
	}
	return nil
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
