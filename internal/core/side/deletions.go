package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// DeletionNoter is a source that has columns which the target lacks. A comparison cannot tell a
// document that was deleted and made again from one that was updated, and only the first loses their values.
type DeletionNoter interface {
	// NoteDeletions makes durable the keys of deletions that replay passes over in an epoch.
	NoteDeletions(ctx context.Context, epoch uint64, deletions []Change) error
	// NotDeleted returns, in their order, those of some keys whose deletion is not noted.
	NotDeleted(ctx context.Context, epoch uint64, t *record.Table, keys []record.Key) ([]record.Key, error)
	// TakeDeletions calls handle with some of a table's keys at a time, and forgets each that it has handled.
	TakeDeletions(ctx context.Context, epoch uint64, t *record.Table, handle func([]record.Key) error) error
}

// Elders is a target that can tell, without its log, some documents which have been there since the cutover.
type Elders interface {
	// MayBeNew returns the other keys, in their order.
	MayBeNew(ctx context.Context, t *record.Table, keys []record.Key) ([]record.Key, error)
}
