package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Noter is a source that holds more than a comparison of rows could bring back, so it must hear of the changes that replay passes over.
//
// It has sequences, which it moves past the numbers that the target has given out. It learns them from the target's log:
// Apply has those of a Batch, and Count the others. It may also have columns that the target lacks. A comparison cannot
// tell a document that was deleted and made again from one that was updated, and only the first loses their values.
type Noter interface {
	Drawer

	// Count takes changes that replay will never bring, in the order of the log. Their tables may be locked, of any shape, or gone.
	Count(ctx context.Context, changes []Change) error
	// Uncounted reports whether a table was made while the side stood by, and has a numbered column that no earlier table of its name had.
	// It may have come with rows whose numbers its sequences have yet to give.
	Uncounted(ctx context.Context, t *record.Table) (bool, error)
	// Recount takes each chunk of a scan of such a table, as if the target had inserted those rows.
	Recount(ctx context.Context, t *record.Table, chunk Chunk) error
	// Fillings says how it fills in the columns of some tables, by their names.
	Fillings(ctx context.Context, tables []string) (map[string]Filling, error)
	// Sequences lists those that it moves.
	Sequences(ctx context.Context) ([]Sequence, error)
	// CountThrough takes, by their names, how far the target has come in some of them, where its log no longer tells.
	CountThrough(ctx context.Context, highest map[string]int64) error
	// Advance comes before the side is sealed. It moves the sequences that could take too long then, and reports whether there were any.
	Advance(ctx context.Context) (bool, error)
	// Skip comes after the seal, if the target may have given out numbers of which nothing is known. It
	// moves each sequence on by so many, or by a tenth of those that it has left if that is fewer.
	Skip(ctx context.Context, numbers int64) error

	// NoteDeletions makes durable the keys of deletions that replay passes over in an epoch.
	NoteDeletions(ctx context.Context, epoch uint64, deletions []Change) error
	// NotDeleted returns, in their order, those of some keys whose deletion is not noted.
	NotDeleted(ctx context.Context, epoch uint64, t *record.Table, keys []record.Key) ([]record.Key, error)
	// TakeDeletions calls handle with some of a table's keys at a time, and forgets each that it has handled.
	TakeDeletions(ctx context.Context, epoch uint64, t *record.Table, handle func([]record.Key) error) error
}

// Sequence gives numbers up to End, or down to it.
type Sequence struct {
	Name     string
	Descends bool
	End      int64
}
