package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Elders is a target that can tell, without its log, some documents which have been there since the cutover.
type Elders interface {
	// MayBeNew returns the other keys, in their order.
	MayBeNew(ctx context.Context, t *record.Table, keys []record.Key) ([]record.Key, error)
}
