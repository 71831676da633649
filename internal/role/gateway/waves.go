package gateway

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// addMoved has a view serve the tables of earlier waves from their targets, whichever side is live. Of two with one name, it serves the later.
func (g *gateway) addMoved(v *view) {
	v.moved = map[*record.Table]*backend{}
	target := v.sides[side.Target]
	for _, p := range slices.Concat([]*plan.Plan{v.plan}, v.plan.Elsewhere()) {
		for _, t := range slices.Backward(record.Apart(p.Moved())) {
			if v.tables[t.Name] != nil {
				continue
			}
			if target == nil {
				config := p.Config(side.Target)
				config.Migration = ""
				target = g.newBackend(side.Target, config, nil)
			}
			v.tables[t.Name], v.moved[t] = t, target
		}
		target = nil
	}
}

// migrates reports whether a table follows the live side.
func (v *view) migrates(t *record.Table) bool { return v.tables[t.Name] != nil && v.moved[t] == nil }
