package gateway

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// addMoved has a view serve the tables of earlier waves from the target, whichever side is live.
func (g *gateway) addMoved(v *view) {
	v.moved = map[*record.Table]bool{}
	for _, t := range slices.Backward(v.plan.Moved) {
		if v.tables[t.Name] == nil {
			v.tables[t.Name], v.moved[t] = t, true
		}
	}
	if v.target = v.sides[side.Target]; v.target == nil && len(v.moved) > 0 {
		config := v.plan.Config(side.Target)
		config.Migration = ""
		v.target = g.newBackend(side.Target, config, nil)
	}
}

// migrates reports whether a table follows the live side.
func (v *view) migrates(t *record.Table) bool { return v.tables[t.Name] != nil && !v.moved[t] }

// of returns the route of one table. An earlier wave's is on the target, and one that no wave has taken is on the source.
func (r routeBody) of(table string, p *plan.Plan) routeBody {
	named := func(t *record.Table) bool { return t.Name == table }
	if p != nil && slices.ContainsFunc(p.Tables, named) {
		return r
	}
	for ; p != nil; p = p.Elsewhere {
		if slices.ContainsFunc(p.Moved, named) {
			return routeBody{Revision: r.Revision, Live: side.Target}
		}
	}
	return routeBody{Revision: r.Revision, Live: side.Source}
}
