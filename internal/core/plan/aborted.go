package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// Aborted is what aborted migrations have left on a PostgreSQL source, where the gateways go on serving it.
type Aborted struct {
	Tables []*record.Table `json:"tables"`
	// Users are those migrations' app_users.
	Users []string `json:"users"`
}

// AbortedAfter returns the next plan's Aborted, once p's migration has ended with a side live.
// It is nil if there are no such tables, or if next has another source.
func (p *Plan) AbortedAfter(live side.Role, next *Plan) *Aborted {
	if spec.Redact(p.File.Source.URL) != spec.Redact(next.File.Source.URL) {
		return nil
	}
	var left Aborted
	keep := func(tables, taken []*record.Table, users []string) {
		names := record.Names(taken)
		tables = slices.DeleteFunc(slices.Clone(tables), func(t *record.Table) bool { return t.Columns[0].Native == "" || slices.Contains(names, t.Name) })
		if len(tables) == 0 {
			return
		}
		left.Tables = append(left.Tables, tables...)
		for _, user := range users {
			if !slices.Contains(left.Users, user) {
				left.Users = append(left.Users, user)
			}
		}
	}
	if live == side.Source {
		keep(p.Tables, next.Tables, p.File.Source.AppUsers)
	}
	if p.Aborted != nil {
		keep(p.Aborted.Tables, slices.Concat(p.Tables, next.Tables), p.Aborted.Users)
	}
	if len(left.Tables) == 0 {
		return nil
	}
	return &left
}
