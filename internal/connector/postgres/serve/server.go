// Package serve runs the gateway's transactions on PostgreSQL, with the application's rights and settings.
package serve

import (
	"github.com/tidemark/tidemark/internal/connector/postgres/replay"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
)

// Server answers the gateway from one database. It may be used from many goroutines.
type Server struct {
	*store.Store
	receiver *replay.Receiver
	stalls   *stalls
}

// New returns the Server of a database.
func New(db *store.Store, receiver *replay.Receiver) *Server {
	return &Server{Store: db, receiver: receiver, stalls: newStalls()}
}
