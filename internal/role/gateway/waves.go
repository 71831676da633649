package gateway

import (
	"slices"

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
