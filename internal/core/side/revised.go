package side

import "context"

// Revised is a side that stores the latest Config.PlanRevision that has worked on it.
type Revised interface {
	// LatestPlanRevision returns 0 if the side does not know the migration, or has forgotten it at its end.
	LatestPlanRevision(ctx context.Context) (uint64, error)
}
