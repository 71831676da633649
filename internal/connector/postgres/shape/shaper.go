// Package shape tries rows against PostgreSQL's definition of their table, without keeping them.
package shape

import (
	"sync"

	"github.com/tidemark/tidemark/internal/connector/postgres/read"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
)

// Shaper tries rows in one database. It may be used from many goroutines.
type Shaper struct {
	*store.Store
	reader *read.Reader

	// generations has the []generation of each *record.Table that has been tried.
	generations sync.Map
}

// New returns the Shaper of a database.
func New(db *store.Store, reader *read.Reader) *Shaper {
	return &Shaper{Store: db, reader: reader}
}
