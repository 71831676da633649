package leader

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/precheck"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
	"github.com/tidemark/tidemark/internal/spec"
)

const schemaInterval = 3 * time.Second

// schema is the source's tables as they now are.
type schema struct {
	tables   map[string]*record.Table
	problems []side.Problem
	// unfit has the tables that exist and cannot be migrated, once findUnfit has run.
	unfit map[string]bool
}

func readSchema(ctx context.Context, sides *plan.Sides) (schema, error) {
	tables, problems, err := precheck.Tables(ctx, sides.Source, sides.File)
	s := schema{tables: map[string]*record.Table{}, problems: problems}
	for _, t := range tables {
		s.tables[t.Name] = t
	}
	return s, err
}

// findUnfit tells the tables that cannot be migrated from those that are gone.
func (s *schema) findUnfit(ctx context.Context, source side.Side) error {
	// Asked for every table, the source has problems only with those that exist.
	tables, problems, err := precheck.Tables(ctx, source, spec.File{})
	s.unfit = map[string]bool{}
	for _, t := range tables {
		s.unfit[t.Name] = s.tables[t.Name] == nil
	}
	for _, problem := range problems {
		s.unfit[problem.Table] = true
	}
	return err
}

// why says why a table is not in the schema.
func (s schema) why(table string) string {
	if problem := precheck.ProblemOf(s.problems, table); problem != nil {
		return fmt.Sprintf("%s (%s)", problem.Text, problem.Fix)
	}
	return "it no longer exists"
}

// diff returns what must be done about the tables that differ from the plan.
// Only appended columns and new values of types are followed; so is content that
// was replaced, where a copy can do it.
func (s schema) diff(now schedule.Situation) revision {
	r := newRevision()
	copying := now.State.Live == side.Source
	for _, old := range now.Sides.Tables {
		t := s.tables[old.Name]
		switch {
		case now.State.Tables[old.Name].Halt != "":
		case t == nil:
			r.halt[old.Name] = s.why(old.Name)
		case !extends(t, old):
			r.halt[old.Name] = "its definition changed"
		case t.Revision != old.Revision && slices.Contains(t.Narrower, old.Revision):
			// A new value may have been used and then renamed, which no log shows.
			r.define[t.Name], r.resweep = t, append(r.resweep, t.Name)
		case t.Revision != old.Revision && !copying:
			r.halt[old.Name] = "the source's copy of it was rewritten"
		case t.Revision != old.Revision:
			r.define[t.Name], r.recopy = t, append(r.recopy, t.Name)
		case len(t.Columns) > len(old.Columns):
			r.define[t.Name] = t
		}
	}
	return r
}

// additions returns the revision that takes in new tables. It is made apart from
// diff's, so that a table that cannot join holds up no other.
func (s schema) additions(now schedule.Situation) revision {
	r := newRevision()
	for _, name := range slices.Sorted(maps.Keys(s.tables)) {
		if now.Sides.Table(name) == nil && now.State.Live == side.Source && len(now.Sides.File.Tables) == 0 {
			r.define[name], r.recopy = s.tables[name], append(r.recopy, name)
		}
	}
	return r
}

// extends reports whether t is old, with any columns appended.
func extends(t, old *record.Table) bool {
	return len(t.Columns) >= len(old.Columns) && t.Collection == old.Collection &&
		slices.Equal(t.Key, old.Key) && slices.Equal(t.ShardKey, old.ShardKey) &&
		reflect.DeepEqual(t.Columns[:len(old.Columns)], old.Columns) &&
		slices.EqualFunc(t.Indexes, old.Indexes, func(a, b record.Index) bool { return a.Unique == b.Unique && slices.Equal(a.Columns, b.Columns) })
}

// strays returns the problems of tables that the file asks for, by naming none,
// and that cannot join the migration.
func (s schema) strays(now schedule.Situation) (texts []string) {
	for _, p := range s.problems {
		if !p.Warning && p.Table != "" && now.Sides.Table(p.Table) == nil && len(now.Sides.File.Tables) == 0 && now.State.Live == side.Source {
			texts = append(texts, fmt.Sprintf("table %q is new and cannot be migrated: %s (%s)", p.Table, p.Text, p.Fix))
		}
	}
	return texts
}

// inspectSchema follows the changes to tables that no log shows.
func (l *Leader) inspectSchema(ctx context.Context, now schedule.Situation) error {
	joining := false
	err := l.revise(ctx, now, func(now schedule.Situation, s schema) (revision, error) {
		l.notices.block("schema", s.strays(now)...)
		joining = len(s.additions(now).names()) > 0
		return s.diff(now), nil
	})
	if err != nil {
		return err
	}
	var obstacles []string
	if joining {
		if err = l.takeInNewTables(ctx); err != nil && !errors.Is(err, errOvertaken) {
			obstacles = append(obstacles, "a new table cannot join the migration: "+err.Error())
		}
	}
	l.notices.block("new tables", obstacles...)
	return err
}

func (l *Leader) takeInNewTables(ctx context.Context) error {
	now, err := l.situation(ctx)
	if err != nil {
		return err
	}
	return l.revise(ctx, now, func(now schedule.Situation, s schema) (revision, error) { return s.additions(now), nil })
}

// handleTableFault deals with a truncation or a change of shape in either log.
func (l *Leader) handleTableFault(ctx context.Context, now schedule.Situation, fault plan.Fault) error {
	return l.revise(ctx, now, func(now schedule.Situation, s schema) (revision, error) {
		r := s.diff(now)
		_, halted := r.halt[fault.Table]
		switch redefined := r.define[fault.Table] != nil; {
		case halted, redefined:
		case fault.Kind == plan.Reshaped:
			r.halt[fault.Table] = "its definition changed: " + fault.Detail
		case now.State.Live == side.Source:
			r.recopy = append(r.recopy, fault.Table)
		default:
			r.halt[fault.Table] = "it was truncated or dropped"
		}
		return r, nil
	})
}

// unchanged fails if any table differs from the plan.
func unchanged(ctx context.Context, now schedule.Situation) error {
	s, err := readSchema(ctx, now.Sides)
	if err != nil {
		return err
	}
	if strays := s.strays(now); len(strays) > 0 {
		return errors.New(strays[0])
	}
	if names := append(s.diff(now).names(), s.additions(now).names()...); len(names) > 0 {
		return fmt.Errorf("table %q has changed on the source", names[0])
	}
	return nil
}

// schemaGuard is unchanged for the checks before a switch and in its pause. It
// does not read a thousand tables again from a source that says they are the same.
type schemaGuard struct{ passed *uint64 }

func (g *schemaGuard) check(ctx context.Context, now schedule.Situation) error {
	source, ok := now.Sides.Source.(side.Versioned)
	if !ok {
		return unchanged(ctx, now)
	}
	version, err := source.CatalogVersion(ctx)
	if err != nil || g.passed != nil && *g.passed == version {
		return err
	}
	if err = unchanged(ctx, now); err == nil {
		g.passed = &version
	}
	return err
}

// withGeneratedColumns names the tables in which the source computes a column.
func withGeneratedColumns(tables []*record.Table) (names []string) {
	for _, t := range tables {
		if slices.ContainsFunc(t.Columns, func(c record.Column) bool { return c.Generated }) {
			names = append(names, t.Name)
		}
	}
	return names
}
