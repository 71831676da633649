// Package read reads MongoDB: its documents, by scans and lookups, and its log, over package changelog.
// It also gathers the evidence that each shard still holds what was read from it.
package read

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Reader reads one database. It may be used from many goroutines.
type Reader struct {
	*store.Store
	shaper *shape.Shaper
	keeper *fence.Keeper

	// lastReading is the clock's, for reads that need not be at the present.
	lastReading atomic.Pointer[store.TimedReading]
	Secondaries secondaries
	rolls       rollCalls
	// skippedFor is the latest commit for which a scout has left an update out.
	skippedFor atomic.Uint64
}

// New returns the Reader of a database.
func New(db *store.Store, shaper *shape.Shaper, keeper *fence.Keeper) *Reader {
	return &Reader{Store: db, shaper: shaper, keeper: keeper, rolls: rollCalls{marking: chansync.NewLock()}}
}
