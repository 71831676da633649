package plan

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Clash returns the problem with a table that would take the name or the collection of one of Moved, or nil.
func (p *Plan) Clash(t *record.Table) *side.Problem {
	for _, moved := range record.WithEmbedded(p.Moved()) {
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

// maxPast bounds Plan.Past.
const maxPast = 64

// Past is what it takes to end a migration once more, on a store that has been restored to before its end.
type Past struct {
	Migration    string    `json:"migration"`
	Live         side.Role `json:"live"`
	GatewayFence bool      `json:"gateway_fence,omitempty"`
	// Moved names the tables that it moved.
	Moved []string `json:"moved,omitempty"`
	// Excluded has its file's exclude_tables, among which are the tables that left it.
	Excluded []string `json:"excluded,omitempty"`
	// FieldMoves are those of its last state, if it finished.
	FieldMoves map[string][]FieldMove `json:"field_moves,omitempty"`
}

// PastAfter returns the next plan's Past, once p's migration has ended in a state.
func (p *Plan) PastAfter(last *State) []Past {
	own := Past{Migration: p.Migration, Live: last.Live, GatewayFence: p.File.Target.GatewayFence}
	if last.Live == side.Target {
		own.Moved, own.Excluded, own.FieldMoves = record.Names(p.Tables), p.File.ExcludeTables, last.FieldMoves
	}
	return slices.Concat(p.Past[max(len(p.Past)+1-maxPast, 0):], []Past{own})
}

// ClosedAfter names the tables that are closed on the source for good, once p's migration has ended with a side live.
func (p *Plan) ClosedAfter(live side.Role) []string {
	if live != side.Target {
		return p.Closed()
	}
	return slices.Concat(p.Closed(), record.Names(record.WithEmbedded(p.Tables)))
}

// ConfigOf returns what opens one of p's sides as a past migration's.
func (p *Plan) ConfigOf(past Past, role side.Role) side.Config {
	config := p.Config(role)
	config.Migration, config.Excluded, config.GatewayFence = past.Migration, past.Excluded, role == side.Target && past.GatewayFence
	config.Tables = slices.DeleteFunc(slices.Concat(p.Moved(), p.Tables), func(t *record.Table) bool { return !slices.Contains(past.Moved, t.Name) })
	return config
}
