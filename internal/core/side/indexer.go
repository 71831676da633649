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
	// RestoreRules builds again the unique indexes of copied tables that someone has dropped.
	RestoreRules(ctx context.Context) error
	// UndoLateWork puts right what a deposed leader has done to the indexes and validators, where the target could not refuse it.
	UndoLateWork(ctx context.Context) error
	// Validated lists the collections whose unique indexes need a validator, which outlasts the migration.
	Validated() []string
	// Fits reports whether a table's documents can stay where they are, and be held to its new unique indexes.
	Fits(was, now *record.Table) bool
	// DropIndexes drops those that a table had and has no more. A live target leaves that
	// to BuildIndexes, which first builds the rules that take their place.
	DropIndexes(ctx context.Context, was, now *record.Table) error
}
