package fence

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/connector/postgres/store"
)

// Keeper keeps the fence of one database. It may be used from many goroutines.
type Keeper struct {
	*store.Store

	closing  standbyClosing
	Reclosed *store.Memo[bool]
	ready    atomic.Pointer[readiness]
}

// New returns the Keeper of a database.
func New(db *store.Store) *Keeper {
	return &Keeper{Store: db, Reclosed: store.NewMemo[bool]()}
}
