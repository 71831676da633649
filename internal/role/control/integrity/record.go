package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// recordPatience is how long a side may take to show its fences, before the other's have to do.
const recordPatience = 5 * time.Second

// ahead reports whether a fence shows a decision that a state with no switch lacks.
func (f storedFence) ahead(state *plan.State) bool {
	return f.err == nil && !f.Admits(f.recorded(state))
}

// live returns the side that a fence has as live, and a rank that is higher the surer that is.
func (f storedFence) live() (_ side.Role, rank int) {
	switch f.Step {
	case side.Live:
		return f.role, 3
	case side.Standby, side.Retired:
		return f.role.Other(), 2
	case side.Sealed:
		return f.role.Other(), 1
	default:
		return f.role, 1
	}
}

// InspectRecord halts the migration if a fence is ahead of the control nodes' record, as after their disks were put back.
// Every switch moves both sides' fences, so either side can tell. It fails if neither answers.
func (g *Guard) InspectRecord(ctx context.Context) error {
	return g.inspectRecord(ctx, func(f storedFence) bool { return f.err == nil || errors.Is(f.err, side.ErrNotPrepared) })
}

// ConfirmRecord is InspectRecord, but needs a side that has a fence of the record's migration.
// One that has none may have gone on to a later migration, which takes both sides to tell.
func (g *Guard) ConfirmRecord(ctx context.Context) error {
	return g.inspectRecord(ctx, func(f storedFence) bool { return f.err == nil })
}

func (g *Guard) inspectRecord(ctx context.Context, enough func(storedFence) bool) error {
	state, err := g.term.Refresh(ctx)
	if err != nil || state.Stage != plan.Running || state.Switch != nil {
		return err
	}
	p, err := g.term.Plan(ctx)
	if err != nil {
		return err
	}
	fences := g.fencesOfEither(ctx, p)
	if !slices.ContainsFunc(fences, enough) {
		return fmt.Errorf("neither side shows its fence, so it is not known which is live: %w", fences[0].err)
	}
	if !slices.ContainsFunc(fences, func(f storedFence) bool { return f.ahead(state.State) }) {
		return g.inspectOccupant(ctx, p, state.State, fences)
	}
	fences = slices.DeleteFunc(fences, func(f storedFence) bool { return f.err != nil })
	latest := slices.MaxFunc(fences, func(a, b storedFence) int {
		_, rankA := a.live()
		_, rankB := b.live()
		return cmp.Or(cmp.Compare(a.Attempt, b.Attempt), cmp.Compare(rankA, rankB))
	})
	ahead := migration.FencesAhead{Attempt: latest.Attempt, Retired: slices.ContainsFunc(fences, func(f storedFence) bool { return f.Step == side.Retired })}
	ahead.Live, _ = latest.live()
	ahead.Decided = latest.Step >= side.Live
	return g.term.Decide(ctx, schedule.Situation{State: state.State}, ahead)
}

// noneKnows reports whether every shard says that it has no record of the migration, or has retired from it.
func noneKnows(fences []storedFence) bool {
	return !slices.ContainsFunc(fences, func(f storedFence) bool { return !errors.Is(f.err, side.ErrNotPrepared) && f.Step != side.Retired })
}

// inspectOccupant halts the migration if both sides have gone on to a later one, after its finish or with the other side live for its tables.
func (g *Guard) inspectOccupant(ctx context.Context, p *plan.Plan, state *plan.State, fences []storedFence) error {
	if !noneKnows(fences) {
		return nil
	}
	source, err := g.occupantOf(ctx, p, side.Source)
	target, failure := g.occupantOf(ctx, p, side.Target)
	if err = cmp.Or(err, failure); err != nil { // its state may be another user's, and the way on from this loss must not depend on it
		slog.Debug("cannot tell which migration the sides are in", "error", err)
		return nil
	}
	later := func(o side.Occupant) bool {
		return o.Migration != "" && !slices.ContainsFunc(p.PastAfter(state), func(past plan.Past) bool { return past.Migration == o.Migration })
	}
	live := side.Source
	if source.Closed {
		live = side.Target
	}
	finished := source.Closed && slices.Contains(source.Earlier, p.Migration)
	if !finished && (live == state.Live || !later(source) && !later(target)) {
		return nil
	}
	return g.term.Decide(ctx, schedule.Situation{State: state}, migration.FencesAhead{Attempt: state.Attempt, Live: live, Decided: true, Retired: finished})
}

func (g *Guard) occupantOf(ctx context.Context, p *plan.Plan, role side.Role) (side.Occupant, error) {
	s, err := g.term.Open(ctx, p.Config(role))
	if err != nil {
		return side.Occupant{}, err
	}
	defer s.Close()
	if s.As.Occupied == nil {
		return side.Occupant{}, errors.ErrUnsupported
	}
	return s.As.Occupied.Occupant(ctx)
}

// ConfirmPlan fails with ErrOvertaken if the record has lost revisions of the plan that a situation does not know of.
func (g *Guard) ConfirmPlan(ctx context.Context, now schedule.Situation) error {
	if err := g.inspectRevision(ctx, now); err != nil || g.term.Latest().MissedRevision() == now.State.MissedRevision() {
		return err
	}
	return migration.ErrOvertaken
}

// inspectRevision halts the migration if the record has lost revisions of the plan. A side hears only of those that have been stored.
func (g *Guard) inspectRevision(ctx context.Context, now schedule.Situation) error {
	target := now.Sides.Target.As.Revised
	if target == nil {
		return nil
	}
	// A target that cannot be read is left to the check of its fences.
	revision, err := target.LatestPlanRevision(ctx)
	if err != nil || revision <= max(now.State.PlanRevision, now.State.MissedRevision()) {
		return nil
	}
	// The plan is about to be made again, for the side that is really live.
	if err := g.InspectRecord(ctx); err != nil {
		return err
	}
	return g.term.Decide(ctx, now, migration.PlanAhead{Revision: revision})
}

// fencesOfEither opens each side by itself, so that one which is gone does not hide the other.
func (g *Guard) fencesOfEither(ctx context.Context, p *plan.Plan) []storedFence {
	ctx, cancel := context.WithTimeout(ctx, recordPatience)
	defer cancel()
	roles, fences := []side.Role{side.Source, side.Target}, make([][]storedFence, 2)
	fanout.All(len(roles), fanout.NoLimit, func(i int) error {
		s, err := g.term.Open(ctx, p.Config(roles[i]))
		if fences[i] = []storedFence{{role: roles[i], err: err}}; err == nil {
			defer s.Close()
			fences[i] = readFences(ctx, s, roles[i])
		}
		return nil
	})
	return slices.Concat(fences...)
}
