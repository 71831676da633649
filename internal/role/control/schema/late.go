package schema

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// This file deals with tables and collections that are made while the target is
// live. A table joins the migration if that loses none of its rows, and then gets
// its collection's documents. A collection that is left over blocks the rollback,
// and a table that is left over blocks finish, until the operator leaves it behind.

// comparedBytes is how much of a new table is compared with its collection at a time.
const comparedBytes = 1 << 20

// late is what has been made since the cutover and is not in the migration.
type late struct {
	// joinable has the tables that can join.
	joinable []*record.Table
	// unjoinable has the others. One that cannot be migrated has only its name.
	unjoinable []*record.Table
	// tables and collections say, by name, why the others that hold anything stay on their side.
	tables, collections map[string]string
}

// NewCollections lists the target's collections that have gained their first
// documents since the cutover, and that nobody has left behind.
func NewCollections(ctx context.Context, now schedule.Situation) ([]string, error) {
	lister := now.Sides.Target.As.Schemaless
	if lister == nil || now.State.Live != side.Target && !now.State.Rescue.LeftTarget() {
		return nil, nil
	}
	known := slices.Concat(now.State.Earlier, now.State.Left)
	for _, t := range now.Sides.Moved() {
		known = append(known, t.Collection)
	}
	names, err := lister.Unmigrated(ctx, known)
	return slices.DeleteFunc(names, func(name string) bool { return slices.Contains(known, name) }), err
}

func (s catalog) findLate(ctx context.Context, now schedule.Situation) (late, error) {
	l := late{tables: map[string]string{}, collections: map[string]string{}}
	collections, err := NewCollections(ctx, now)
	if err != nil {
		return l, err
	}
	for _, name := range collections {
		l.collections[name] = "the migration has no table for it"
	}
	block := func(t *record.Table, why string) {
		l.tables[t.Name], l.unjoinable = why, append(l.unjoinable, t)
		if l.collections[t.Collection] != "" {
			l.collections[t.Collection] = why
		}
	}
	for _, p := range s.unfitNewcomers(now) {
		block(&record.Table{Name: p.Table, Collection: p.Table}, fmt.Sprintf("the table cannot be migrated: %s (%s)", p.Text, p.Fix))
	}
	for _, t := range s.newcomers(now) {
		if slices.Contains(now.State.Left, t.Name) || slices.Contains(now.State.Left, t.Collection) {
			continue
		}
		why, err := rowAtRisk(ctx, now.Sides, t)
		if err != nil {
			return l, err
		}
		// On other targets the gateway goes on serving a new table from the source.
		if why == "" && now.Sides.Target.Layout().Direct {
			l.joinable = append(l.joinable, t)
		} else if why != "" {
			block(t, why)
		}
	}
	maps.DeleteFunc(l.tables, func(name, _ string) bool { return slices.Contains(now.State.Left, name) })
	return l, nil
}

// rowAtRisk names a row that a table would lose if it were made equal to its collection.
func rowAtRisk(ctx context.Context, sides *plan.Sides, t *record.Table) (string, error) {
	for request := (side.ScanRequest{Table: t, MaxBytes: comparedBytes, Sample: true}); ; {
		chunk, err := sides.Source.Scan(ctx, request)
		if err != nil {
			return "", err
		}
		documents, lookup := make([]side.Entry, len(chunk.Entries)), side.LookupRequest{Table: t}
		for _, row := range chunk.Entries {
			lookup.Keys = append(lookup.Keys, row.Key)
		}
		if sides.Target.Layout().Direct && len(lookup.Keys) > 0 {
			if documents, _, err = sides.Target.Lookup(ctx, lookup); errors.Is(err, side.ErrNoRoom) {
				return "the table has rows that are far larger on the target", nil
			} else if err != nil {
				return "", err
			}
		}
		for i, row := range chunk.Entries {
			if documents[i].Row == nil || !t.Matches(row.Row, documents[i].Row) {
				return fmt.Sprintf("the table has rows that the target lacks, such as %s", t.AppendKeyJSON(nil, row.Key)), nil
			}
		}
		if chunk.Last {
			return "", nil
		}
		request.Range = chunk.Rest
	}
}

// followLate takes in the new tables that can join, and returns what is left over.
func (f *Follower) followLate(ctx context.Context) (l late, err error) {
	now, err := f.term.Running(ctx)
	if err != nil || now.State.Live != side.Target {
		return l, err
	}
	looked := false
	err = f.revise(ctx, now, func(now schedule.Situation, s catalog) (r migration.Revision, err error) {
		l, err = s.findLate(ctx, now)
		r, looked = migration.NewRevision(), err == nil
		for _, t := range l.joinable {
			r.Define[t.Name], r.Recopy = t, append(r.Recopy, t.Name)
		}
		return r, err
	})
	if !looked || errors.Is(err, migration.ErrOvertaken) {
		return l, err
	}
	for _, t := range l.joinable {
		if err == nil {
			delete(l.collections, t.Collection)
		} else if l.collections[t.Collection] != "" {
			l.collections[t.Collection] = "its table cannot join the migration: " + err.Error()
		}
	}
	var blockers []string
	unjoined := slices.Sorted(maps.Keys(l.collections))
	if !slices.Equal(unjoined, now.State.Unjoined) {
		_, failure := f.term.Apply(ctx, migration.During{Migration: now.State.Migration, Event: migration.CollectionsUnjoined{Epoch: now.State.Epoch, Names: unjoined}})
		err = errors.Join(err, failure)
	}
	made := "was made after the cutover"
	if now.State.Unlisted {
		made = "may have been made after the cutover, before which an earlier release noted no collections,"
	}
	for _, name := range unjoined {
		blockers = append(blockers, fmt.Sprintf("collection %q %s and would stay on the target: %s; "+
			"give it a table with no other rows on the source, or leave it with `%s`", name, made, l.collections[name], leaveCommand(name)))
	}
	f.term.Notices.Block("new collections", blockers...)
	return l, err
}

// inspectCollections follows what is made while the target is live. Until then it notes what is there already.
func (f *Follower) inspectCollections(ctx context.Context, now schedule.Situation) error {
	lister := now.Sides.Target.As.Schemaless
	if lister != nil && now.State.Live == side.Target {
		l, err := f.followLate(ctx)
		if err == nil {
			f.barStayers(ctx, now, l.unjoinable)
		}
		return err
	}
	if f.term.Notices.Block("new collections"); lister == nil {
		return nil
	}
	f.barStayers(ctx, now, nil)
	names, err := lister.Unmigrated(ctx, now.State.Earlier)
	if err != nil {
		return err
	}
	return f.term.Decide(ctx, now, migration.CollectionsSeen{Epoch: now.State.Epoch, Names: names})
}

// leaveLate lets tables and collections that were made after the cutover stay where they are.
func (f *Follower) leaveLate(ctx context.Context, names []string) error {
	// A failure to join is no reason to refuse: leaving is the way on from it.
	l, failure := f.followLate(ctx)
	if errors.Is(failure, migration.ErrOvertaken) {
		return failure
	}
	now, err := f.term.Running(ctx)
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return l.collections[name] == "" && hasLeft(now, name) })
	if len(names) == 0 {
		return nil
	}
	revised := *now.Sides.Plan
	for _, name := range names {
		switch {
		case l.tables[name] != "":
			revised.LeaveOnSource(&record.Table{Name: name})
		case l.collections[name] != "":
			revised.LeaveOnTarget(name)
		case now.State.Live == side.Target:
			return errors.Join(fmt.Errorf("%q is no table or collection that would be left behind", name), failure)
		}
	}
	revised.KeepNextQuiet()
	revised.Revision++
	if err := f.term.Decide(ctx, now, migration.LeftBehind{Names: names, Plan: &revised}); err != nil {
		return err
	}
	_, _ = f.followLate(ctx) // The next inspection also lifts the blocker.
	return nil
}
