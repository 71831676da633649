package plan

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// Legacy returns what the next wave takes over once p's migration has ended, as
// a plan with no tables of its own, or nil if nothing has moved.
func (p *Plan) Legacy(finished bool) *Plan {
	if !finished && len(p.Moved) == 0 {
		return p.Elsewhere
	}
	target := p.Config(side.Target)
	legacy := &Plan{File: spec.File{Target: p.File.Target}, Placement: p.Placement, TargetPlace: target.Place, Moved: p.Moved, MovedUsers: map[string][]string{}}
	maps.Copy(legacy.MovedUsers, p.MovedUsers)
	if finished {
		legacy.Moved = slices.Concat(p.Moved, p.Tables)
		for _, t := range p.Tables {
			legacy.MovedUsers[t.Collection] = target.GatewayUsers()
		}
	}
	return legacy
}

// Clash returns the problem with a table that would take the name or the collection of one of Moved, or nil.
func (p *Plan) Clash(t *record.Table) *side.Problem {
	for _, moved := range p.Moved {
		if moved.Name == t.Name {
			return &side.Problem{
				Table: t.Name, Text: "an earlier migration moved a table of that name, which the gateways serve from the target",
				Fix: "rename this table, or leave it out",
			}
		}
		if moved.Collection == t.Collection {
			return &side.Problem{
				Table: t.Name, Text: fmt.Sprintf("an earlier migration moved table %q to the collection %q", moved.Name, t.Collection),
				Fix: "rename this table, or leave it out",
			}
		}
	}
	return nil
}
