package fence

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Keeper moves and keeps the fence of one database. It may be used from many goroutines.
type Keeper struct {
	*store.Store
	shaper *shape.Shaper

	Ready atomic.Pointer[readiness]
	// relifted is when this process last lifted the write block of a live side, in seconds.
	relifted atomic.Int64
	// toldAdded is the latest attempt of whose opening this process has told the added routers.
	toldAdded atomic.Int64
}

// New returns the Keeper of a database.
func New(db *store.Store, shaper *shape.Shaper) *Keeper {
	return &Keeper{Store: db, shaper: shaper}
}
