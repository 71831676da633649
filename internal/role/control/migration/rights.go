package migration

import "github.com/tidemark/tidemark/internal/core/plan"

// RightsChanged has a plan that differs from the stored one only in its Bans.
type RightsChanged struct {
	Plan *plan.Plan
	Note string
}

func (e RightsChanged) apply(c *Change) error {
	err := PastFound{Plan: e.Plan}.apply(c)
	c.Note = e.Note
	return err
}
