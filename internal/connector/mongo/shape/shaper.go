// Package shape gives MongoDB's collections the sharding, indexes and validators that the plan asks for.
package shape

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Shaper changes the collections of one database. It may be used from many goroutines.
type Shaper struct {
	*store.Store
	// barsNone says that the latest call of Bar has left none.
	barsNone atomic.Bool
}

// New returns the Shaper of a database.
func New(db *store.Store) *Shaper {
	return &Shaper{Store: db}
}
