package gateway

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// swapWait is how long the old view goes on serving while the new one's live side opens.
const swapWait = time.Second

// view is one plan at one stage, with its sides. The zero view has no migration.
type view struct {
	plan   *plan.Plan
	stage  plan.Stage
	tables map[string]*record.Table
	// described, unless nil, has the plan's tables as the source describes them. The target must not see them.
	described []*record.Table
	// sides has both while the migration runs with the plan's tables, and otherwise the live one.
	sides map[side.Role]*backend
	// live is the side that the gateway takes to be live.
	live     atomic.Pointer[backend]
	attempts *attempts
	// moved has the target of each of tables that an earlier wave left on one.
	moved   map[*record.Table]*backend
	aborted []*aborted
	// left serves those of them that have left this migration. They have its users, so its source can serve them too.
	left *backend
	// dispensers has a *numbers.Dispenser for each dispenserKey.
	dispensers sync.Map
}

// table returns the table of that name which the view serves, or nil.
func (v *view) table(name string) *record.Table {
	left, _ := v.abortedTable(name)
	return cmp.Or(v.tables[name], left)
}

func (v *view) hasBothSides() bool { return len(v.sides) == 2 }

// routeState is the latest route that the gateway has heard.
type routeState struct {
	api.Route
	// heard is false until there is a route, and adopted until the view matches it.
	heard, adopted bool
	// plan is the route's once that is adopted, and until then any earlier one of its migration.
	plan *plan.Plan
}

// routes lets others wait for the route to change.
type routes struct {
	mu      sync.Mutex
	state   routeState
	changed chan struct{}
	// answered is when a control node last gave a route, and seen when a side last showed its fence for want of one.
	answered, seen time.Time
}

func newRoutes() *routes { return &routes{changed: make(chan struct{})} }

func (r *routes) publish(state routeState) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.replace(state)
}

func (r *routes) replace(state routeState) {
	close(r.changed)
	r.state, r.changed = state, make(chan struct{})
}

// await returns the state once it is as wanted, or when ctx ends.
func (r *routes) await(ctx context.Context, wanted func(routeState) bool) routeState {
	for {
		r.mu.Lock()
		state, changed := r.state, r.changed
		r.mu.Unlock()
		if wanted(state) {
			return state
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return state
		}
	}
}

// follow keeps the view up to date with the control plane's route.
func (g *gateway) follow(ctx context.Context) {
	var state routeState
	var lastAttempt uint64
	next := func() error {
		request := api.RouteRequest{After: state.Revision, Migration: state.Migration}
		if !state.adopted {
			request.After--
		}
		route, err := api.GetRoute.Do(ctx, g.Control, request)
		if err == nil {
			g.routes.noteAnswer()
		}
		if err == nil && (!state.heard || route.Revision > state.Revision) {
			if route.Migration != state.Migration {
				state.plan = nil
			}
			state = routeState{Route: withoutRelapse(route, state.Route), heard: true, plan: state.plan}
			g.routes.publish(state)
		}
		if err == nil && !state.adopted {
			if err = g.adopt(ctx, state.Route, state.Attempt != lastAttempt); err == nil {
				state.adopted, state.plan, lastAttempt = true, g.view.Load().plan, state.Attempt
				g.routes.publish(state)
			}
		}
		return err
	}
	for ctx.Err() == nil {
		if err := next(); err != nil && ctx.Err() == nil {
			slog.Warn("cannot follow the route, so serving by the fences alone", "error", err)
			_ = retrying.Until(ctx, func() (bool, error) { return next() == nil, nil })
		}
	}
}

// withoutRelapse keeps the switches and the end that a record has lost by being put back.
func withoutRelapse(route, last api.Route) api.Route {
	if route.Migration == last.Migration && (route.Attempt < last.Attempt && route.Stage == plan.Running || last.Stage == plan.Ended && route.Stage != plan.Ended) {
		last.Revision = route.Revision
		return last
	}
	return route
}

// adopt makes the view match a route. A route with no new switch in it says
// nothing that the fences have not said first, and leaves the live side alone.
func (g *gateway) adopt(ctx context.Context, route api.Route, switched bool) error {
	p, err := g.planOf(ctx, route, g.view.Load().plan)
	if err != nil {
		return err
	}
	g.adopting.Lock()
	defer g.adopting.Unlock()
	old := g.view.Load()
	if needsTarget := old.described != nil && (switched || route.Switching); p == old.plan && route.Stage == old.stage && !needsTarget {
		if switched && old.hasBothSides() {
			old.attempts.hearLive(route.Attempt, route.Live)
			old.live.Store(old.sides[route.Live])
			g.releaseAll()
		}
		return nil
	}
	g.install(g.newView(ctx, route, p, old, nil))
	slog.Info("adopted a route", "migration", route.Migration, "stage", route.Stage, "live", route.Live)
	return nil
}

func (g *gateway) install(v *view) {
	old := g.view.Swap(v)
	g.releaseAll()
	for _, b := range old.sides {
		b.retire()
	}
	for _, target := range old.moved {
		target.retire()
	}
	for _, a := range old.aborted {
		a.source.retire()
	}
}

// planOf returns the plan that a route names, which may be nil or the known one.
func (g *gateway) planOf(ctx context.Context, route api.Route, known *plan.Plan) (*plan.Plan, error) {
	if route.Migration == "" {
		return nil, nil
	}
	if known != nil && known.Migration == route.Migration && known.Revision == route.PlanRevision {
		return known, nil
	}
	p, err := api.GetPlan.Do(ctx, g.Control, api.Nothing{})
	if err == nil && (p.Migration != route.Migration || p.Revision < route.PlanRevision) {
		err = fmt.Errorf("the route names plan %s/%d, and the plan is %s/%d", route.Migration, route.PlanRevision, p.Migration, p.Revision)
	}
	return &p, err
}

func (g *gateway) newView(ctx context.Context, route api.Route, p *plan.Plan, old *view, described []*record.Table) *view {
	v := &view{plan: p, stage: route.Stage, described: described, tables: map[string]*record.Table{}, sides: map[side.Role]*backend{}, attempts: &attempts{}}
	if p == nil {
		return v
	}
	config := p.Config(route.Live)
	if described != nil {
		config.Tables = described
	}
	for _, t := range record.Apart(config.Tables) {
		v.tables[t.Name] = t
	}
	if old.plan != nil && old.plan.Migration == p.Migration {
		v.attempts = old.attempts
	}
	v.attempts.hearLive(route.Attempt, route.Live)
	switch {
	case route.Stage != plan.Running:
		config.Migration = ""
		v.sides[route.Live] = g.newBackend(route.Live, config, nil)
	case described != nil:
		v.sides[route.Live] = g.newBackend(route.Live, config, v.attempts)
	default:
		for _, role := range []side.Role{side.Source, side.Target} {
			v.sides[role] = g.newBackend(role, p.Config(role), v.attempts)
		}
		if slices.ContainsFunc(p.Tables, v.mayReachPostgres) {
			v.sides[side.Target].source.Store(v.sides[side.Source])
		}
	}
	g.addMoved(v)
	g.addAborted(v, old)
	v.live.Store(v.sides[route.Live])
	ctx, cancel := context.WithTimeout(ctx, swapWait)
	defer cancel()
	opened, err := v.sides[route.Live].await(ctx) // A side that is not open yet holds its transactions.
	if err == nil && opened.As.Versioned != nil {
		// Its first call reads the whole catalog, and every transaction would wait for that.
		_, _ = opened.As.Versioned.CatalogVersion(ctx)
	}
	return v
}
