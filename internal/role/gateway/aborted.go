package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// aborted serves the tables of aborted migrations, and those that have left one, from the source, as their own users, whichever side is live.
// No plan follows them, so it does.
type aborted struct {
	source *backend
	group
	// tables is replaced, and never changed.
	tables atomic.Pointer[map[string]*record.Table]
}

// group has the tables that the source owns for the same users.
type group struct {
	planned []*record.Table
	users   []string
	// left says that they have left the plan's own migration.
	left bool
}

func groupsOf(p *plan.Plan) (groups []group) {
	for _, o := range p.Settled {
		if o.Owner != side.Source {
			continue
		}
		i := slices.IndexFunc(groups, func(g group) bool { return g.left == p.HasLeft(o) && slices.Equal(g.users, o.Users) })
		if i < 0 {
			i, groups = len(groups), append(groups, group{users: o.Users, left: p.HasLeft(o)})
		}
		groups[i].planned = append(groups[i].planned, o.Table)
	}
	return groups
}

// addAborted has a view serve the tables that its plan's source owns, as the view before it last knew them.
func (g *gateway) addAborted(v, old *view) {
	for i, left := range groupsOf(v.plan) {
		config := v.plan.Config(side.Source)
		config.Migration, config.Tables, config.AppUsers = "", left.planned, left.users
		tables := record.Apart(left.planned)
		a := &aborted{source: g.newBackend(side.Source, config, nil), group: left}
		a.source.unplanned = true
		if a.learn(tables); old.plan != nil && old.plan.Migration == v.plan.Migration && i < len(old.aborted) && slices.Equal(record.Names(old.aborted[i].planned), record.Names(left.planned)) {
			a.tables.Store(old.aborted[i].tables.Load())
		}
		if left.left {
			v.left = a.source
		}
		v.aborted = append(v.aborted, a)
		g.running.Go(func() { a.follow(a.source.life, tables) })
	}
}

// abortedTable returns the aborted table of that name and what serves it, or nil.
func (v *view) abortedTable(name string) (*record.Table, *backend) {
	for _, a := range v.aborted {
		if table := a.known()[name]; table != nil {
			return table, a.source
		}
	}
	return nil, nil
}

func (a *aborted) follow(ctx context.Context, planned []*record.Table) {
	for pause := time.Duration(0); retry.Sleep(ctx, pause) == nil; pause = describePeriod {
		if tables, err := a.source.describe(ctx, planned, a.known(), false); err == nil {
			a.learn(tables)
		}
	}
}

// learn keeps each table that has not changed, since a client is told of every new one.
func (a *aborted) learn(tables []*record.Table) {
	known, byName := a.known(), map[string]*record.Table{}
	for _, t := range tables {
		if byName[t.Name] = t; t.SameShape(known[t.Name]) {
			byName[t.Name] = known[t.Name]
		}
	}
	a.tables.Store(&byName)
}

func (a *aborted) known() map[string]*record.Table {
	if tables := a.tables.Load(); tables != nil {
		return *tables
	}
	return nil
}
