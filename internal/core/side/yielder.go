package side

import "context"

// Yielder is a target that can give single tables back to the source while it stays live.
type Yielder interface {
	// CanYield fails if Yield would be refused, or kept waiting. It is called in the pause, before the decision.
	CanYield(ctx context.Context, collections []string) error
	// Yield closes some collections to everybody, for good, and keeps their documents. It is called once
	// the attempt under which the side is Closed has been decided, and does nothing if the fence has moved on.
	Yield(ctx context.Context, attempt uint64, collections []string) error
	// YieldAgain does the same to those of some collections that the side still counts among the migration's, as after a restore.
	YieldAgain(ctx context.Context, collections []string) error
	// Bar has the side refuse everybody under those of some names that no collection has, and frees the names of earlier calls that are not among them.
	// Reshape frees one for a table that joins. Until then a Lookup finds no row of that table.
	// It returns the names that a collection has.
	Bar(ctx context.Context, collections []string) (taken []string, _ error)
	// Holds reports false for the collection of a table that has left, whatever Config.PlanRevision is.
	Holds(ctx context.Context, collection string) (bool, error)
	// Planned stores Config.PlanRevision, unless the side has had a later one, and returns the collections of the latest.
	Planned(ctx context.Context) ([]string, error)
}
