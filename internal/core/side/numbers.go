package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Recounter is a source with sequences, which it moves past the numbers that the target has given out. It learns
// them from the target's log: Apply has those of a Batch, and Count those that replay passes over.
type Recounter interface {
	// Count takes changes that replay will never bring, in the order of the log. Their tables may be locked, of any shape, or gone.
	Count(ctx context.Context, changes []Change) error
	// Uncounted reports whether a table was made while the side stood by, and has a numbered column that no earlier table of its name had.
	// It may have come with rows whose numbers its sequences have yet to give.
	Uncounted(ctx context.Context, t *record.Table) (bool, error)
	// Recount takes each chunk of a scan of such a table, as if the target had inserted those rows.
	Recount(ctx context.Context, t *record.Table, chunk Chunk) error
	// Advance comes before the side is sealed. It moves the sequences that could take too long then, and reports whether there were any.
	Advance(ctx context.Context) (bool, error)
}
