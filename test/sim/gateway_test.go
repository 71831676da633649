package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	maxPause   = 5 * time.Second
	probePause = 40 * time.Millisecond
)

// gateway is a client and its gateway in one. Like the real gateway it takes the
// route as a hint, and looks for a side that serves when a fence refuses.
type gateway struct {
	world   *world
	process *process
	open    side.Opener
	dice    *dice
	view    atomic.Pointer[view]
}

// view is the sides under one route. Only the client's goroutine changes it.
type view struct {
	tables map[string]*record.Table
	sides  map[side.Role]side.Side
	live   side.Role
	known  uint64
}

func newGateway(w *world, p *process, open side.Opener) *gateway {
	return &gateway{world: w, process: p, open: open, dice: newDice(w.seed, p.life, "client")}
}

func (g *gateway) run() {
	ctx := g.process.ctx
	g.world.running.Go(func() { g.follow(ctx) })
	for retry.Sleep(ctx, g.dice.between(5*time.Millisecond, 250*time.Millisecond)) == nil {
		if g.view.Load() != nil {
			g.transact(ctx, g.invent())
		}
	}
}

func (g *gateway) follow(ctx context.Context) {
	caller, p := g.world.newCaller(g.process), plan.Plan{File: g.world.file()}
	d := newDice(g.world.seed, g.process.life, "route")
	for after := int64(-1); ctx.Err() == nil; {
		route, err := api.GetRoute.Do(ctx, caller, api.RouteRequest{After: after})
		if err == nil && (route.Migration != p.Migration || route.PlanRevision > p.Revision) && route.Revision > after {
			var fetched plan.Plan
			if fetched, err = api.GetPlan.Do(ctx, caller, api.Nothing{}); err == nil {
				p = fetched
			}
		}
		if err == nil && route.Revision > after && route.Migration == p.Migration {
			after = route.Revision
			g.view.Store(g.newView(ctx, route, &p))
		}
		_ = retry.Sleep(ctx, d.between(time.Millisecond, 200*time.Millisecond))
	}
}

func (g *gateway) newView(ctx context.Context, route api.Route, p *plan.Plan) *view {
	v := &view{tables: map[string]*record.Table{}, sides: map[side.Role]side.Side{}, live: route.Live}
	for _, name := range g.world.tables() {
		v.tables[name] = shapeOf(name)
	}
	for _, t := range p.Tables {
		v.tables[t.Name] = t
	}
	for _, role := range roles {
		config := p.Config(role)
		if route.Stage == plan.Running {
			v.known = route.Attempt
		} else if config.Migration = ""; role != route.Live {
			continue
		}
		v.sides[role], _ = g.open(ctx, config)
	}
	return v
}

// transact tries a transaction until a side takes it or its outcome is unknown.
func (g *gateway) transact(ctx context.Context, txn side.Txn) {
	for started := time.Now(); ; {
		v := g.view.Load()
		for i := range txn {
			txn[i].Table = cmp.Or(v.tables[txn[i].Table.Name], txn[i].Table)
		}
		floor := g.world.oracle.latestIndex(txn[0])
		outcome := v.sides[v.live].Execute(ctx, v.known, []side.Txn{txn})[0]
		refusal, fenced := errors.AsType[*side.FencedError](outcome.Err)
		if !fenced && !errors.Is(outcome.Err, side.ErrNotPrepared) {
			if held := time.Since(started); g.world.oneLoss && held > time.Second {
				g.world.count(fmt.Sprintf("transactions held for over %d s in a calm switch", held/time.Second), 1)
			}
			if outcome.Err == nil {
				g.world.oracle.answered(txn[0], floor, outcome.Rows[0])
			}
			return
		}
		if g.world.oneLoss && time.Since(started) > maxPause {
			g.world.violate("pause", "%s has had no side to write to for %v", g.process.name, maxPause)
		}
		if len(v.sides) == 2 {
			if v.live = v.live.Other(); fenced {
				v.known = max(v.known, refusal.Fence.Attempt)
			}
		}
		if retry.Sleep(ctx, probePause) != nil {
			return
		}
	}
}

// invent makes up the application's next transaction.
func (g *gateway) invent() side.Txn {
	known := g.view.Load().tables
	names := slices.DeleteFunc(g.world.existingTables(), func(name string) bool { return known[name] == nil })
	d, t := g.dice, known[pick(g.dice, names...)]
	id := d.below(pick(d, hotIDs, warmIDs))
	switch {
	case d.chance(0.2) || g.world.oracle.quiet.Load():
		return side.Txn{{Kind: record.Get, Table: t, Key: keyOf(d.below(pick(d, hotIDs, allIDs)))}}
	case t.Name == handles && d.chance(0.5):
		return g.swap(t, id, (id+1+d.below(warmIDs-1))%warmIDs)
	case d.chance(0.15):
		return side.Txn{g.write(t, id), g.write(t, (id+1)%warmIDs)}
	}
	return side.Txn{g.write(t, id)}
}

func (g *gateway) fresh() int64 { return int64(g.dice.next()>>24) + allIDs }

func (g *gateway) write(t *record.Table, id int) record.Op {
	d := g.dice
	switch kind := pick(d, record.Put, record.Put, record.Insert, record.Update, record.Update, record.Update, record.Delete); {
	case kind == record.Delete:
		return record.Op{Kind: kind, Table: t, Key: keyOf(id)}
	case g.world.poison && g.world.stormy.Load() && d.chance(0.03):
		return record.Op{Kind: record.Put, Table: t, Key: keyOf(id), Row: rowOf(int64(id), g.fresh(), g.fresh(), poisons[pick(d, roles...)])}
	case kind == record.Update:
		return g.update(t, id, firstColumn+d.below(len(t.Columns)-firstColumn), g.fresh())
	default:
		return record.Op{Kind: kind, Table: t, Key: keyOf(id), Row: rowOf(int64(id), g.fresh(), g.fresh(), g.fresh())}
	}
}

func (g *gateway) update(t *record.Table, id, column int, value int64) record.Op {
	values := make([]record.Value, len(t.Columns))
	for i := range values {
		values[i].State = record.Unchanged
	}
	values[stampColumn], values[column] = record.IntValue(g.fresh()), record.IntValue(value)
	if t.Columns[column].Embeds != nil {
		values[column] = itemValue(value)
	}
	return record.Op{Kind: record.Update, Table: t, Key: keyOf(id), Row: record.NewRow(values...)}
}

// swap has two rows trade their unique values.
func (g *gateway) swap(t *record.Table, a, b int) side.Txn {
	held := func(id int) int64 { return valueOf(g.world.oracle.latest(rowID{t.Name, id}), firstColumn) }
	return side.Txn{g.update(t, a, firstColumn, held(b)), g.update(t, b, firstColumn, held(a))}
}
