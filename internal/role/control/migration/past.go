package migration

import "github.com/tidemark/tidemark/internal/core/plan"

// PastFound has a plan that differs from the stored one only in what it knows of other tables.
type PastFound struct {
	Plan *plan.Plan
}

func (e PastFound) apply(c *Change) error {
	if c.Migration != e.Plan.Migration || c.PlanRevision+1 != e.Plan.Revision {
		return ErrOvertaken
	}
	if c.Switch != nil {
		return ErrSwitching
	}
	if c.Stage == plan.Running {
		c.Generation++
	}
	c.Plan, c.PlanRevision, c.Note = e.Plan, e.Plan.Revision, "read the earlier migrations from the databases"
	return nil
}
