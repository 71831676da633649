// Package shape gives MongoDB's collections the sharding, indexes and validators that the plan asks for.
package shape

import (
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// madeAtOnce keeps the primary shard busy, though beside a copy each of its steps waits longer for the journal.
const madeAtOnce = 48

// Shaper changes the collections of one database. It may be used from many goroutines.
type Shaper struct {
	*store.Store
	// barsNone says that the latest call of Bar has left none.
	barsNone atomic.Bool
	// making has a turn for each collection that is being made, and makers counts the calls that want turns. None begins while zoning is held.
	making *semaphore.Weighted
	makers atomic.Int32
	zoning chansync.Lock
}

// New returns the Shaper of a database.
func New(db *store.Store) *Shaper {
	return &Shaper{Store: db, making: semaphore.NewWeighted(madeAtOnce), zoning: chansync.NewLock()}
}
