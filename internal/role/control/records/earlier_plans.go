package records

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// storedPlan also has the fields by which releases up to v0.6.0 said who owns a table. Nothing but upgraded reads them.
type storedPlan struct {
	plan.Plan
	Moved      []*record.Table     `json:"moved"`
	MovedUsers map[string][]string `json:"moved_users"`
	Closed     []string            `json:"closed"`
	Aborted    []struct {
		Tables []*record.Table `json:"tables"`
		Users  []string        `json:"users"`
		Left   bool            `json:"left"`
	} `json:"aborted"`
	Elsewhere *storedPlan `json:"elsewhere"`
	Stayed    []string    `json:"stayed"`
}

// upgraded returns the plan with a record for each table in those fields.
func (s *storedPlan) upgraded() *plan.Plan {
	p, earlier := &s.Plan, len(s.Settled) == 0
	for part := s; part != nil; part = part.Elsewhere {
		if part != s {
			p.Stores = append(p.Stores, plan.Store{Endpoint: part.File.Target, Placement: part.Placement, Place: part.TargetPlace})
		}
		for _, t := range part.Moved {
			o := plan.Owned{Name: t.Name, Table: t, Owner: side.Target, Store: spec.Place(part.File.Target.URL)}
			if users, noted := part.MovedUsers[t.Collection]; noted {
				o.Users = append([]string{}, users...)
			}
			for _, past := range p.Past {
				if slices.Contains(past.Moved, t.Name) {
					o.Migration = past.Migration
				}
			}
			p.Settled = append(p.Settled, o)
		}
	}
	if earlier {
		p.NoteClosed(s.Closed)
	}
	for _, aborted := range s.Aborted {
		for _, t := range aborted.Tables {
			o := plan.Owned{Name: t.Name, Table: t, Owner: side.Source, Users: aborted.Users}
			if aborted.Left {
				o.Migration = p.Migration
			}
			p.Settle(o)
		}
	}
	for _, name := range s.Stayed {
		p.LeaveOnTarget(name)
	}
	return p
}
