package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// Aborted is what aborted migrations with the same app_users have left on a PostgreSQL source, where the gateways go on serving it.
type Aborted struct {
	Tables []*record.Table `json:"tables"`
	Users  []string        `json:"users"`
	// Left says that the tables have left the plan's own migration instead.
	Left bool `json:"left,omitempty"`
}

// Exclude takes a planned table out of the file, and has the gateways go on serving it from the source. It changes nothing that p shares.
func (p *Plan) Exclude(t *record.Table) {
	p.LeaveOnSource(t)
	p.File.ExcludeTables, p.Aborted = slices.Concat(p.File.ExcludeTables, record.Names(t.Family())), slices.Clone(p.Aborted)
	if len(p.Aborted) == 0 || !p.Aborted[len(p.Aborted)-1].Left {
		p.Aborted = append(p.Aborted, Aborted{Users: p.File.Source.AppUsers, Left: true})
	}
	left := &p.Aborted[len(p.Aborted)-1]
	left.Tables = append(slices.Clip(left.Tables), t)
}

// LeaveOnSource notes that a table stays there, unless it is a schema tool's.
func (p *Plan) LeaveOnSource(t *record.Table) {
	if spec.ToolTables([]*record.Table{t}) == nil {
		p.Partial = new(true)
	}
}

// ExcludeDropped is Exclude for a table that the source no longer has. It may stay on a live target.
func (p *Plan) ExcludeDropped(table string, stays bool) {
	if p.File.ExcludeTables = append(slices.Clip(p.File.ExcludeTables), table); stays {
		p.Stayed = append(slices.Clip(p.Stayed), table)
	}
}

// LeftTables returns the tables that have left this migration for the source.
func (p *Plan) LeftTables() (tables []*record.Table) {
	for _, aborted := range p.Aborted {
		if aborted.Left {
			tables = append(tables, aborted.Tables...)
		}
	}
	return tables
}

// AbortedAfter returns the Aborted of a next plan with the same source, once p's migration has ended with a side live.
func (p *Plan) AbortedAfter(live side.Role, next *Plan) (left []Aborted) {
	keep := func(tables, taken []*record.Table, users []string) {
		names := record.Names(record.WithEmbedded(taken))
		tables = slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool { return t.Columns[0].Native == "" || slices.Contains(names, t.Name) })
		if i := slices.IndexFunc(left, func(a Aborted) bool { return slices.Equal(a.Users, users) }); i >= 0 {
			left[i].Tables = append(left[i].Tables, tables...)
		} else if len(tables) > 0 {
			left = append(left, Aborted{Tables: tables, Users: users})
		}
	}
	if live == side.Source {
		keep(p.Tables, next.Tables, p.File.Source.AppUsers)
	}
	for _, earlier := range p.Aborted {
		keep(earlier.Tables, slices.Concat(p.Tables, next.Tables), earlier.Users)
	}
	return left
}
