package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Indexer is a target that builds a table's Indexes when its copy ends, and
// enforces the unique ones. Any other target loses those rules.
type Indexer interface {
	// BuildIndexes builds those that a copied table lacks, whichever side is live.
	// A live target first writes out the values of Unfilled columns. A call that is cut off leaves less for the next.
	BuildIndexes(ctx context.Context, t *record.Table) error
	// Building reports whether anyone is building an index of a table. A live target may be unable to change that table meanwhile.
	Building(ctx context.Context, t *record.Table) (bool, error)
	// RestoreRules builds again the unique indexes of copied tables that someone has dropped.
	RestoreRules(ctx context.Context) error
	// UndoLateWork puts right what a deposed leader has done to the indexes and validators, where the target could not refuse it.
	UndoLateWork(ctx context.Context) error
	// Enforce has a live target keep the named checks of a table's family from now on, and then looks whether all its rows do.
	Enforce(ctx context.Context, t *record.Table, checks []string) (Verdict, error)
	// Validated lists the collections whose checks or unique indexes need a validator, which outlasts the migration.
	Validated() []string
	// Fits reports whether a table's documents can stay where they are, and be held to its new unique indexes.
	Fits(was, now *record.Table) bool
	// DropIndexes drops those that a table had and has no more. It comes before the revision is decided,
	// so a live target drops only those of dropped columns, and leaves the others to RelaxRules.
	DropIndexes(ctx context.Context, was, now *record.Table) error
	// RelaxRules drops a table's indexes of earlier plans, and builds nothing. It reports whether a live
	// target still has a stricter rule, because BuildIndexes has yet to build the one that takes its place.
	RelaxRules(ctx context.Context, t *record.Table) (stricter bool, err error)
}
