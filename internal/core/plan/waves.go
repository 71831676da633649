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
	p = p.without(p.Tables) // those waves have been undone
	if !finished && len(p.Moved) == 0 {
		return p.Elsewhere
	}
	target := p.Config(side.Target)
	legacy := &Plan{File: spec.File{Target: p.File.Target}, Placement: p.Placement, TargetPlace: target.Place, Moved: p.Moved, MovedUsers: map[string][]string{}, Elsewhere: p.Elsewhere}
	maps.Copy(legacy.MovedUsers, p.MovedUsers)
	if finished {
		legacy.Moved = slices.Concat(p.Moved, p.Tables)
		for _, t := range p.Tables {
			legacy.MovedUsers[t.Collection] = target.GatewayUsers()
		}
	}
	return legacy
}

// Except returns a Legacy without the part of one target, which is p itself or one that is Elsewhere.
func (p *Plan) Except(part *Plan) *Plan {
	switch p {
	case nil:
		return nil
	case part:
		return p.Elsewhere
	}
	rest := *p
	rest.Elsewhere = p.Elsewhere.Except(part)
	return &rest
}

// without returns p with no earlier wave's table that has the name of one of these.
func (p *Plan) without(tables []*record.Table) *Plan {
	if p == nil {
		return nil
	}
	rest := *p
	rest.Moved = slices.DeleteFunc(slices.Clone(p.Moved), func(moved *record.Table) bool {
		return slices.ContainsFunc(tables, func(t *record.Table) bool { return t.Name == moved.Name })
	})
	if rest.Elsewhere = p.Elsewhere.without(tables); rest.Elsewhere != nil && len(rest.Elsewhere.Moved) == 0 {
		rest.Elsewhere = rest.Elsewhere.Elsewhere
	}
	return &rest
}

// ForgetElsewhere has no other target serve a table's name, which is now the source's.
func (p *Plan) ForgetElsewhere(t *record.Table) {
	p.Elsewhere = p.without([]*record.Table{t}).Elsewhere
}

// LeavesTables reports whether Partial is known to hold.
func (p *Plan) LeavesTables() bool { return p.Partial != nil && *p.Partial }

// MovedNames names the tables that earlier migrations have moved to any target.
func (p *Plan) MovedNames() (names []string) {
	for ; p != nil; p = p.Elsewhere {
		names = append(names, record.Names(record.WithEmbedded(p.Moved))...)
	}
	return names
}

// Clash returns the problem with a table that would take the name or the collection of one of Moved, or nil.
func (p *Plan) Clash(t *record.Table) *side.Problem {
	for _, moved := range record.WithEmbedded(p.Moved) {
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
		return p.Closed
	}
	return slices.Concat(p.Closed, record.Names(record.WithEmbedded(p.Tables)))
}

// ConfigOf returns what opens one of p's sides as a past migration's.
func (p *Plan) ConfigOf(past Past, role side.Role) side.Config {
	config := p.Config(role)
	config.Migration, config.Excluded, config.GatewayFence = past.Migration, past.Excluded, role == side.Target && past.GatewayFence
	config.Tables = slices.DeleteFunc(slices.Concat(p.Moved, p.Tables), func(t *record.Table) bool { return !slices.Contains(past.Moved, t.Name) })
	return config
}
