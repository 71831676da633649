package duty

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// Needs is what a chore cannot be done without.
type Needs int

const (
	// BothSides needs a running migration, with both its sides open.
	BothSides Needs = iota
	// OnlySource needs a running migration and its source. While the sides do not
	// both open, the loop opens that one by itself, and the situation lacks the other.
	OnlySource
	// OnlyTarget is OnlySource for the target.
	OnlyTarget
	// SourceAtOnce is OnlySource that waits for no try to open both sides, and is met during a start too.
	SourceAtOnce
	// EndedTarget needs a migration that is over. The situation has its target, opened as the gateways have it.
	EndedTarget
	// NoSide is met at every stage, and the situation has only the state.
	NoSide
)

// Only returns OnlySource or OnlyTarget.
func Only(role side.Role) Needs {
	if role == side.Source {
		return OnlySource
	}
	return OnlyTarget
}

const (
	reopenAfter = time.Second
	// reopenEndedAfter is longer, since the operator may well have dropped Tidemark's user by then.
	reopenEndedAfter = 10 * time.Second
)

// view gives one loop's chores their situations.
type view struct {
	connections *Connections
	// follow hears of each situation that has both sides, or no migration.
	follow func(schedule.Situation)
	own    []ownSide
}

// ownSide is one that a loop has opened by itself, or has failed to.
type ownSide struct {
	role  side.Role
	ended bool
	// sides is nil until retry, after a failure.
	sides *plan.Sides
	retry time.Time
}

// situation reports whether a chore can be done now. Sides that do not open are in the status already.
func (v *view) situation(ctx context.Context, needs Needs) (_ schedule.Situation, met bool) {
	c := v.connections
	now := c.latest()
	together, open := c.withOpenSides(now)
	v.closeUnless(func(o ownSide) bool {
		if o.sides == nil {
			return time.Until(o.retry) > 0
		}
		return o.sides.Matches(now.State) && o.ended == now.State.Over() && (o.ended || !open)
	})
	switch needs {
	case NoSide:
		return now, true
	case SourceAtOnce:
		if !underWay(now.State) {
			return now, false
		} else if open {
			return together, true
		}
		return v.withOwn(ctx, now, side.Source)
	case EndedTarget:
		if !now.State.Over() {
			return now, false
		}
		return v.withOwn(ctx, now, side.Target)
	}
	both := c.situationIfOpen
	if needs == BothSides {
		both = c.Situation
	}
	now, err := both(ctx)
	if err == nil {
		v.follow(now)
	}
	switch {
	case err == nil || now.State.Stage != plan.Running:
		return now, now.State.Stage == plan.Running
	case needs == BothSides || !c.unopened.Load():
		return now, false
	case needs == OnlySource:
		return v.withOwn(ctx, now, side.Source)
	}
	return v.withOwn(ctx, now, side.Target)
}

// withOwn gives a situation one side, which it opens unless it has.
func (v *view) withOwn(ctx context.Context, now schedule.Situation, role side.Role) (_ schedule.Situation, opened bool) {
	ended := now.State.Over()
	i := slices.IndexFunc(v.own, func(o ownSide) bool { return o.role == role && o.ended == ended })
	if i < 0 {
		i, v.own = len(v.own), append(v.own, v.open(ctx, now.State, role))
	}
	if now.Sides = v.own[i].sides; now.Sides != nil {
		now.Direction = now.Sides.Direction(now.State.Live)
	}
	return now, now.Sides != nil
}

func (v *view) open(ctx context.Context, state *plan.State, role side.Role) ownSide {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	o, pause := ownSide{role: role, ended: state.Over()}, reopenAfter
	if p, err := v.connections.Records.Plan(ctx); err == nil && p.Matches(state) {
		config := p.Config(role)
		if o.ended {
			config.Migration, pause = "", reopenEndedAfter
		}
		if s, err := v.connections.Open(ctx, config); err == nil && role == side.Source {
			o.sides = &plan.Sides{Plan: p, Source: s}
		} else if err == nil {
			o.sides = &plan.Sides{Plan: p, Target: s}
		}
	}
	o.retry = time.Now().Add(pause)
	return o
}

// alone reports whether a situation has a side that the loop opened by itself.
func (v *view) alone(now schedule.Situation) bool {
	return now.Sides != nil && slices.ContainsFunc(v.own, func(o ownSide) bool { return o.sides == now.Sides })
}

func (v *view) closeUnless(needed func(ownSide) bool) {
	v.own = slices.DeleteFunc(v.own, func(o ownSide) bool {
		keep := needed(o)
		if !keep && o.sides != nil {
			o.sides.Side(o.role).Close()
		}
		return !keep
	})
}
