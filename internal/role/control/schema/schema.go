// Package schema follows changes to the source's tables. It compares the catalog
// with the plan, prepares both sides for what it can follow, and halts the tables
// for which it cannot. It also answers recopy.
package schema

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/drift"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

const schemaInterval = 3 * time.Second

// Follower follows the schema during one term. It makes one revision at a time.
type Follower struct {
	term     *duty.Term
	drift    *drift.Keeper
	warden   *warden.Warden
	pace     drift.Pace
	revising chansync.Lock
	// unpadded has, for each change that is being padded, the rest of its table. It is used while revising.
	unpadded map[string]side.Range
}

// New returns a term's follower.
func New(term *duty.Term, keeper *drift.Keeper, sides *warden.Warden, pace drift.Pace) *Follower {
	return &Follower{term: term, drift: keeper, warden: sides, pace: pace, revising: chansync.NewLock(), unpadded: map[string]side.Range{}}
}

// Start starts the follower's duties. Those of the first loop would wait for each other anyway, to revise.
func (f *Follower) Start(ctx context.Context) {
	f.term.Loop(ctx,
		duty.Chore{What: "check the schema", Every: schemaInterval, Do: f.Inspect},
		duty.Chore{What: "have the target keep the checks that wait to commit", Every: proposalInterval, Quiet: true, Do: f.hearProposals},
		duty.Chore{What: "check the target's indexes and validators", Every: schemaInterval, Do: f.undoLateWork},
		duty.Chore{What: "complete an earlier release's leaves", Every: schemaInterval, Do: f.completeLeaves},
		duty.Chore{What: "close the collections of tables that have left", Every: schemaInterval, Do: f.yieldAgain},
		duty.Chore{What: "lift the fence from tables outside the plan", Every: releaseInterval, ByTables: true, Do: f.release})
	builds := &builder{term: f.term, relaxed: map[string]uint64{}}
	f.term.Loop(ctx, duty.Chore{What: "build new indexes", Every: buildInterval, Limit: retry.Forever, Do: builds.round})
}

// catalog is the source's tables as they now are.
type catalog struct {
	tables   map[string]*record.Table
	problems []side.Problem
	// unfit has the tables that exist and cannot be migrated, once findUnfit has run.
	unfit map[string]bool
	// varied has the tables whose old rows got different values for a new column, in a rewrite that a widening hides.
	varied map[string]bool
}

func readCatalog(ctx context.Context, now schedule.Situation) (catalog, error) {
	tables, problems, err := precheck.Tables(ctx, now.Sides.Source, now.Sides.File, now.Sides.Tables...)
	s := catalog{tables: map[string]*record.Table{}, problems: problems, varied: map[string]bool{}}
	for _, t := range tables {
		if clash := now.Sides.Clash(t); clash != nil && now.Sides.Table(t.Name) == nil {
			s.problems = append(s.problems, *clash)
		} else {
			s.tables[t.Name] = t
		}
	}
	s.keepChosenFields(now.Sides.Tables)
	for _, old := range now.Sides.Tables {
		if err == nil && now.State.Tables[old.Name].Halt == nil {
			err = s.recoverFills(ctx, now.Sides.Source, old)
		}
	}
	return s, err
}

// findUnfit tells the tables that cannot be migrated from those that are gone.
func (s *catalog) findUnfit(ctx context.Context, source side.Side) error {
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
func (s catalog) why(table string) string {
	if problem := precheck.ProblemOf(s.problems, table); problem != nil {
		return fmt.Sprintf("%s (%s)", problem.Text, problem.Fix)
	}
	return "it no longer exists"
}

// additions returns the revision that takes in new tables. It is made apart from
// diff's, so that a table that cannot join holds up no other.
func (s catalog) additions(now schedule.Situation) migration.Revision {
	r := migration.NewRevision()
	for _, t := range s.newcomers(now) {
		if now.State.Live == side.Source {
			r.Define[t.Name], r.Recopy, r.Joining = t, append(r.Recopy, t.Name), true
		}
	}
	return r
}

// newcomers lists the tables that the file asks for and the plan lacks.
func (s catalog) newcomers(now schedule.Situation) (tables []*record.Table) {
	for _, name := range slices.Sorted(maps.Keys(s.tables)) {
		if now.Sides.Table(name) == nil {
			tables = append(tables, s.tables[name])
		}
	}
	return tables
}

// unfitNewcomers returns the problems of tables that the file asks for
// and that cannot join the migration.
func (s catalog) unfitNewcomers(now schedule.Situation) []side.Problem {
	return slices.DeleteFunc(slices.Clone(s.problems), func(p side.Problem) bool {
		return p.Warning || p.Moved || p.Table == "" || now.Sides.Table(p.Table) != nil ||
			!now.Sides.File.Selects(p.Table) || slices.Contains(now.Sides.File.Tables, p.Table) // such a table was there, and has left
	})
}

// obstacles says which of those, and which rules, block a cutover.
func (s catalog) obstacles(now schedule.Situation) (texts []string) {
	if now.State.Live != side.Source {
		return nil
	}
	for _, p := range s.unfitNewcomers(now) {
		texts = append(texts, fmt.Sprintf("table %q is new and cannot be migrated: %s (%s)", p.Table, p.Text, p.Fix))
	}
	return append(texts, s.unkept(now)...)
}

// Inspect follows the changes to tables that no log shows.
func (f *Follower) Inspect(ctx context.Context, now schedule.Situation) error {
	if now.State.Rescue.LeftTarget() { // It is followed once the target has rejoined.
		return nil
	}
	joining, halting := false, false
	err := f.reviseIndexes(ctx, now, func(now schedule.Situation, s catalog) (migration.Revision, error) {
		f.term.Notices.Block("schema", s.obstacles(now)...)
		joining = len(s.additions(now).Names()) > 0
		r := s.diff(now)
		if err := s.regainByTarget(ctx, now, &r); err != nil {
			return r, err
		}
		if now.State.MissedRevision() != 0 {
			withLostRevisions(&r, now)
			return r, nil
		}
		err := errors.Join(s.dropScratchTables(ctx, now, &r), postponeBusy(ctx, now, &r))
		halting = now.State.Live == side.Source && slices.ContainsFunc(slices.Collect(maps.Keys(r.Halt)), s.lacks)
		return r, err
	})
	if err != nil {
		return err
	} else if halting { // One that has become a partition can now leave.
		return f.inspectLatest(ctx)
	}
	var obstacles []string
	if joining {
		if err = f.takeInNewTables(ctx); err != nil && !errors.Is(err, migration.ErrOvertaken) {
			obstacles = append(obstacles, "a new table cannot join the migration: "+err.Error())
		}
	}
	f.term.Notices.Block("new tables", obstacles...)
	if f.term.Latest().PlanRevision != now.State.PlanRevision { // these sides are being closed
		return err
	}
	err = errors.Join(err, f.inspectCollections(ctx, now))
	if now.State = f.term.Latest().State; now.Sides.Matches(now.State) {
		_, unseen := f.refuseBothSides(ctx, now)
		err = errors.Join(err, unseen)
	}
	_, unread := f.followRights(ctx)
	return errors.Join(err, unread)
}

// withLostRevisions has a revision that changes nothing make a new plan all the same.
// The target serves no plan from before those that the record has lost, even if the tables are the same.
func withLostRevisions(r *migration.Revision, now schedule.Situation) {
	if len(r.Names()) == 0 && len(now.Sides.Tables) > 0 {
		t := now.Sides.Tables[0]
		r.Define[t.Name], r.Followed[t.Name] = t, "the lost revisions"
	}
}

func (f *Follower) takeInNewTables(ctx context.Context) error {
	now, err := f.term.Running(ctx)
	if err != nil {
		return err
	}
	return f.revise(ctx, now, func(now schedule.Situation, s catalog) (migration.Revision, error) { return s.additions(now), nil })
}

// HandleFault deals with a truncation or a change of shape in either log.
func (f *Follower) HandleFault(ctx context.Context, now schedule.Situation, fault plan.Fault) error {
	return f.reviseIndexes(ctx, now, func(now schedule.Situation, s catalog) (migration.Revision, error) {
		r := s.diff(now)
		_, halted := r.Halt[fault.Table]
		switch redefined := r.Define[fault.Table] != nil; {
		case fault.Kind == plan.DamagedIndex:
			r = migration.NewRevision()
			r.Halt[fault.Table] = &plan.Halt{Cause: plan.TableUnfit, Detail: fault.Detail}
		case halted, redefined:
		case now.State.Live == side.Source: // also for a change of columns that was undone before the catalog was read
			r.Recopy = append(r.Recopy, fault.Table)
			if old := now.Sides.Table(fault.Table); old != nil {
				spareUnasked(&r, now.State, old, old)
			}
		case fault.Kind == plan.Reshaped:
			r.Halt[fault.Table] = &plan.Halt{Cause: plan.TableRedefined, Detail: fault.Detail}
		case fault.Live:
			r.Halt[fault.Table] = &plan.Halt{Cause: plan.TableEmptied, Side: side.Target}
		default:
			r.Halt[fault.Table] = &plan.Halt{Cause: plan.TableEmptied, Side: side.Source}
		}
		if fault.Kind == plan.Truncated {
			delete(r.Spare, fault.Table)
		}
		return r, nil
	})
}

// unchanged fails if any table differs from the plan.
func unchanged(ctx context.Context, now schedule.Situation) error {
	s, err := readCatalog(ctx, now)
	if err != nil {
		return err
	}
	if obstacles := s.obstacles(now); len(obstacles) > 0 {
		return errors.New(obstacles[0])
	}
	if names := append(s.diff(now).Names(), s.additions(now).Names()...); len(names) > 0 {
		return fmt.Errorf("table %q has changed on the source", names[0])
	}
	return nil
}

// Guard checks, before a switch and in its pause, that no table differs from the plan. It
// does not read a thousand tables again from a source that says they are the same.
type Guard struct{ passed *uint64 }

// Check fails if any table differs.
func (g *Guard) Check(ctx context.Context, now schedule.Situation) error {
	if names, err := NewCollections(ctx, now); err != nil {
		return err
	} else if len(names) > 0 {
		return fmt.Errorf("collection %q was made after the cutover and would stay on the target", names[0])
	}
	source := now.Sides.Source.As.Versioned
	if source == nil {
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
