// Package shape gives MongoDB's collections the sharding, indexes and validators that the plan asks for.
package shape

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Shaper changes the collections of one database. It may be used from many goroutines.
type Shaper struct {
	*store.Store
	// barsNone says that the latest call of Bar has left none.
	barsNone atomic.Bool
	// making is held while collections are made, and makers counts the calls that wait for it.
	making chansync.Lock
	makers atomic.Int32
}

// New returns the Shaper of a database.
func New(db *store.Store) *Shaper {
	return &Shaper{Store: db, making: chansync.NewLock()}
}
