package replay

import (
	"sync"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/connector/postgres/read"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
)

// Receiver takes a migration's writes for one database. It may be used from many goroutines.
type Receiver struct {
	*store.Store
	reader *read.Reader

	readingRules chansync.Lock
	replayed     sync.Map // of *record.Table to *replayed
	imports      importSearch
}

// New returns the Receiver of a database.
func New(db *store.Store, reader *read.Reader) *Receiver {
	return &Receiver{Store: db, reader: reader, readingRules: chansync.NewLock()}
}
