package plan

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// MovedAfter returns the tables that the target serves once p's migration has ended.
func (p *Plan) MovedAfter(finished bool) []*record.Table {
	if finished {
		return slices.Concat(p.Moved, p.Tables)
	}
	return p.Moved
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
