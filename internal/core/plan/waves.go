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

// Origin returns the migration that moved a table of an earlier wave, if that is known, and whether it is closed on p's source.
func (p *Plan) Origin(table string) (migration string, closed bool) {
	for _, o := range p.Settled {
		if o.isMoved() && slices.Contains(record.Names(o.Table.Family()), table) {
			return o.Migration, slices.Contains(o.Closed, table)
		}
	}
	return "", false
}

// WavesFrom lists the finished migrations from one on, or all if that is not among them, and then p's own.
func (p *Plan) WavesFrom(first string) (ids []string) {
	for _, wave := range p.Past {
		if wave.Migration == first {
			ids = nil
		}
		if wave.Live == side.Target {
			ids = append(ids, wave.Migration)
		}
	}
	return append(ids, p.Migration)
}

// LeftBy returns the collections of the tables that left a finished migration, and that the source still serves.
func (p *Plan) LeftBy(wave Past) (collections []string) {
	if wave.Live != side.Target {
		return nil
	}
	for _, t := range p.tablesWhere(func(o Owned) bool { return o.Owner == side.Source && slices.Contains(wave.Excluded, o.Name) }) {
		collections = append(collections, t.Collection)
	}
	if collections == nil {
		return nil
	}
	served := p.OwnedBy(side.Target)
	for _, t := range p.ConfigOf(wave, side.Target).Tables {
		served = append(served, t.Collection)
	}
	return slices.DeleteFunc(collections, func(name string) bool { return slices.Contains(served, name) })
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
