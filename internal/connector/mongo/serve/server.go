// Package serve runs the gateway's transactions on MongoDB, in groups, over package keylock.
package serve

import (
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/keylock"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
)

// Server answers the gateway from one database. It may be used from many goroutines.
type Server struct {
	*store.Store
	shaper *shape.Shaper
	keeper *fence.Keeper

	Locks    *keylock.Locks
	rights   knownRights
	realKeys realKeys
	// refusing says that the fence refused the whole of the gateway's latest group.
	refusing atomic.Bool
	// hushed says that a group has found the write block being set.
	hushed atomic.Bool
	// waitForTurn is what WaitForTurn will return.
	waitForTurn atomic.Int64
}

// New returns the Server of a database.
func New(db *store.Store, shaper *shape.Shaper, keeper *fence.Keeper) *Server {
	return &Server{Store: db, shaper: shaper, keeper: keeper, Locks: keylock.New(db.DB, db.Sharded(), db.Config.Placement.Shards), realKeys: realKeys{looks: map[string]*keyLook{}}}
}
