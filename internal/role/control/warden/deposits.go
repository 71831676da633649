package warden

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"github.com/tidemark/tidemark/internal/base/knob"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/records"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

// Both databases keep a plan.Deposit of each revision. It is made once the record has that revision, so one that is later than the record
// shows that the record has gone back. A cutover and a finish wait for the target's. So whatever a deposit lacks was done with the present
// side live, and can be followed again from the source's tables.

// edition is what a side's deposit has last been compared with. Disks are put back only between terms, so once is enough.
type edition struct {
	migration    string
	revision     uint64
	over, behind bool
}

func editionOf(state *plan.State) edition {
	return edition{state.Migration, state.PlanRevision, state.Over(), state.Halt.Is(plan.RecordBehind)}
}

// comparison is the outcome of that.
type comparison struct {
	edition
	// missing says that the side has no deposit, and ended that it has one from the migration's end.
	missing, ended bool
	// lacking is set if it has one of a later migration whose logins the record lacks. It gives the way on.
	lacking error
}

type comparisons struct{ source, target atomic.Pointer[comparison] }

func (c *comparisons) of(role side.Role) *atomic.Pointer[comparison] {
	if role == side.Source {
		return &c.source
	}
	return &c.target
}

// compared returns nil unless a side's deposit has been compared with a state.
func (w *Warden) compared(state *plan.State, role side.Role) *comparison {
	if c := w.comparisons.of(role).Load(); c != nil && c.edition == editionOf(state) {
		return c
	}
	return nil
}

// depositing is quiet, since the commands that need a deposit say why there is none.
func (w *Warden) depositing(role side.Role) duty.Chore {
	return duty.Chore{
		What: fmt.Sprintf("keep the plan on the %s", role), Needs: duty.NoSide, Quiet: true, Limit: roundInterval, Pace: untilGone,
		Do: func(ctx context.Context, _ schedule.Situation) error { return w.reconcile(ctx, role) },
	}
}

// reconcile has the record and a side's deposit agree, whichever is the later.
func (w *Warden) reconcile(ctx context.Context, role side.Role) error {
	for range mostPasses {
		if regained, err := w.reconcileOnce(ctx, role); !regained && !errors.Is(err, migration.ErrOvertaken) {
			return err
		} else if regained { // The other side's fences may show more.
			_, _ = w.inspectRecord(ctx, answers)
		}
	}
	return migration.ErrOvertaken
}

func (w *Warden) reconcileOnce(ctx context.Context, role side.Role) (regained bool, _ error) {
	state := w.term.Latest().State
	if state.Stage != plan.Running && state.Stage != plan.Ended || state.Switch != nil || w.compared(state, role) != nil {
		return false, nil
	}
	outcome := &comparison{edition: editionOf(state)}
	err := w.withHolder(ctx, state, role, func(p *plan.Plan, holder side.Holder) error {
		found, err := holder.Deposits(ctx)
		if err != nil {
			return err
		}
		own := plan.DepositOf(p, state)
		latest, known, lacking := w.latestOf(found, p)
		outcome.missing, outcome.ended, outcome.lacking = !known, known && latest.State.Over(), lacking
		switch {
		case known && (latest.Follows(p.Migration) || latest.Order() > own.Order()):
			after, err := w.Regain(ctx, migration.Regained{Seen: own, Later: latest, Plan: latest.PlanAfter(p), From: role})
			regained = err == nil && (editionOf(after.State) != outcome.edition || after.Attempt != state.Attempt)
			return err
		case known && latest.Order() == own.Order(), !known && (outcome.behind || state.Over() && state.Live == side.Source):
			return nil
		}
		outcome.missing = false
		return w.deposit(ctx, holder, own)
	})
	if err == nil && !regained {
		w.comparisons.of(role).Store(outcome)
	}
	return regained, err
}

// Regain has the record take a deposit together with its side's fences. In two edits, the status and the route
// would for a moment have the side as live that was so before the last switch.
func (w *Warden) Regain(ctx context.Context, e migration.Regained) (records.Snapshot, error) {
	if !e.Later.State.Over() {
		shards := w.standingsOf(ctx, e.Plan.Config(e.From))
		if !slices.ContainsFunc(shards, answers) {
			return w.term.Latest(), fmt.Errorf("read the fence of the %s: %w", e.From, standing.Silence(shards))
		}
		e.Fences = standing.Beyond(e.Later.State, e.From, shards)
	}
	return w.term.Apply(ctx, e)
}

// latestOf picks, among a side's deposits, that of the last migration which has followed a plan's, or else the plan's own.
// It passes over those that need a login which neither the plan nor the given URLs have, and then also gives the way on.
func (w *Warden) latestOf(found map[string][]byte, p *plan.Plan, given ...string) (latest plan.Deposit, known bool, lacking error) {
	for _, id := range slices.Sorted(maps.Keys(found)) {
		switch d, ours := w.term.OpenDeposit(id, found[id]); {
		case !ours || id != p.Migration && !d.Follows(p.Migration):
		case d.PlanAfter(p, given...) == nil:
			lacking = fmt.Errorf("the databases have gone on to migration %q, whose logins the control nodes' record lacks; "+
				"put the control nodes' latest disks back, or give its file to `tidemark passwords -f FILE`", d.State.Name)
		case !known || d.Follows(latest.Plan.Migration):
			latest, known = d, true
		}
	}
	return latest, known, lacking
}

// LaterMigration fails, with the way on, if a side has shown a later migration that the record cannot take by itself.
func (w *Warden) LaterMigration(state *plan.State) error {
	for _, role := range []side.Role{side.Target, side.Source} {
		if c := w.compared(state, role); c != nil && c.lacking != nil {
			return c.lacking
		}
	}
	return nil
}

// LaterPlan returns the event by which the record takes the latest migration that has followed its own, if a file has that one's logins, or else nil.
// It asks the file's target, since the record's logins may have been dropped.
func (w *Warden) LaterPlan(ctx context.Context, p *plan.Plan, file spec.File) (*migration.Regained, error) {
	var later *migration.Regained
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	own, urls := plan.DepositOf(p, w.term.Latest().State), []string{file.Source.URL, file.Target.URL}
	err := w.with(ctx, side.Config{URL: file.Target.URL, GatewayFence: file.Target.GatewayFence}, func(target side.Side) error {
		if target.As.Holder == nil {
			return nil
		}
		found, err := target.As.Holder.Deposits(ctx)
		if latest, known, _ := w.latestOf(found, p, urls...); known && latest.Follows(p.Migration) {
			later = &migration.Regained{Seen: own, Later: latest, Plan: latest.PlanAfter(p, urls...), From: side.Target}
		}
		return err
	})
	return later, err
}

// withHolder does nothing on a side that keeps no deposits. It opens the side by itself unless both are open.
func (w *Warden) withHolder(ctx context.Context, state *plan.State, role side.Role, do func(*plan.Plan, side.Holder) error) error {
	use := func(p *plan.Plan, s side.Side) error {
		if s.As.Holder == nil {
			return nil
		}
		return do(p, s.As.Holder)
	}
	if sides := w.term.Board.OpenSides(); sides != nil && sides.Matches(state) && state.Stage == plan.Running {
		return use(sides.Plan, sides.Side(role))
	}
	p, err := w.term.Plan(ctx)
	if err != nil || !p.Matches(state) {
		return cmp.Or(err, migration.ErrOvertaken)
	}
	return w.with(ctx, p.Config(role), func(s side.Side) error { return use(p, s) })
}

func (w *Warden) deposit(ctx context.Context, holder side.Holder, d plan.Deposit) error {
	sealed, err := w.term.SealDeposit(d)
	if err != nil {
		return err
	}
	return holder.Deposit(ctx, d.Order(), sealed)
}

// DepositBeforeCutover has the target keep the record as it is now, while its fields can still be renamed.
func (w *Warden) DepositBeforeCutover(ctx context.Context, now schedule.Situation) error {
	defer knob.Span("control/warden.DepositBeforeCutover")()
	target := now.Sides.Target
	if target.As.Holder == nil || now.State.Live != side.Source {
		return nil
	}
	return duty.Persevere(ctx, target, func() error { return w.deposit(ctx, target.As.Holder, plan.DepositOf(now.Sides.Plan, now.State)) })
}

// depositAtEnd comes before a side is retired. Only a live target's is waited for.
func (w *Warden) depositAtEnd(ctx context.Context, state *plan.State, p *plan.Plan, role side.Role, s side.Side) error {
	if s.As.Holder == nil || state.LastJob == 0 {
		return nil
	} else if role == side.Target && state.Live == side.Target {
		return w.deposit(ctx, s.As.Holder, plan.DepositOf(p, state))
	}
	ctx, cancel := context.WithTimeout(ctx, roundInterval)
	defer cancel()
	_ = w.deposit(ctx, s.As.Holder, plan.DepositOf(p, state)) // The chore tries again after the end.
	return nil
}

// RefuseLostPlan keeps finish from making final the plan of a record that is behind, unless the target has borne it out.
func (w *Warden) RefuseLostPlan(ctx context.Context) error {
	behind := func(state *plan.State) bool {
		return state.Halt.Is(plan.RecordBehind) && state.Live == side.Target
	}
	if !behind(w.term.Latest().State) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	err := w.reconcile(ctx, side.Target)
	if state := w.term.Latest().State; !behind(state) || errors.Is(err, migration.ErrOvertaken) {
		return err
	} else if later := w.LaterMigration(state); later != nil {
		return &api.Refusal{Message: "cannot finish; with --accept-unchecked it would end only the record's own migration", Reasons: []string{later.Error()}}
	} else if c := w.compared(state, side.Target); err == nil && c != nil && c.missing {
		err = errors.New("the target has no copy of the plan, as when an earlier release made the cutover")
	}
	if err != nil {
		return &api.Refusal{
			Message: "cannot finish, since the control nodes' record is older than the databases and may lack changes to the tables; " +
				"put the control nodes' latest disks back, or give --accept-unchecked if no table has changed since these",
			Reasons: []string{err.Error()},
		}
	}
	return nil
}
