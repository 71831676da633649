package replay

import (
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark/tidemark/internal/connector/mongo/read"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Receiver takes a migration's writes for one database. It may be used from many goroutines.
type Receiver struct {
	*store.Store
	shaper *shape.Shaper
	reader *read.Reader

	Hollows  Hollows
	notebook notebook
	// turns has the *turns of each shard.
	turns sync.Map
	// Loads admits the transactions of loads and wipes on each shard, by their rows.
	Loads map[int]*semaphore.Weighted
}

// New returns the Receiver of a database.
func New(db *store.Store, shaper *shape.Shaper, reader *read.Reader) *Receiver {
	return &Receiver{Store: db, shaper: shaper, reader: reader, Loads: newLoadLimits(db.Config.Placement)}
}
