package store

import (
	"context"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/base/fanout"
)

// A shard's new primary learns how a collection is sharded only when it is first asked for it, and aborts the transaction
// that asked. One over hundreds of collections would be run again for each. See journal/replay-over-many-tables.md.
const (
	// staleBeforeAcquainting is how many such aborts of one transaction are more than a chunk's move explains.
	staleBeforeAcquainting = 2
	acquaintingReads       = 32
	// acquaintingTime bounds each read, which also goes to shards that may be down, and is the rest after all of them.
	acquaintingTime = 2 * time.Second
)

// acquaint has every shard learn of every collection, by reads outside any transaction. It returns at once.
func (s *Store) acquaint() {
	if !s.acquainting.CompareAndSwap(false, true) {
		return
	}
	go func() {
		_ = fanout.All(len(s.Config.Tables), acquaintingReads, func(i int) error { // Transactions get through without it, only later.
			ctx, cancel := context.WithTimeout(context.Background(), acquaintingTime)
			defer cancel()
			return s.CollectionOf(s.Config.Tables[i]).FindOne(ctx, Doc(), options.FindOne().SetProjection(IDOnly)).Err()
		})
		time.AfterFunc(acquaintingTime, func() { s.acquainting.Store(false) })
	}()
}
