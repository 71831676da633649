package side

import "context"

// Revised is a side that stores the latest Config.PlanRevision that has worked on it.
type Revised interface {
	// LatestPlanRevision returns 0 if the side is not in the migration.
	LatestPlanRevision(ctx context.Context) (uint64, error)
}
