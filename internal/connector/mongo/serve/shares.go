package serve

import (
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// share is some of a call's transactions, which may be one MongoDB transaction.
type share struct {
	// shard is where its tickets are: that of its first key.
	shard int
	txns  []side.Txn
	// at has the place of each in the call.
	at []int
}

// divide keeps the transactions that write on one shard apart from all others. MongoDB commits those with no
// coordinator, and one that has prepared keeps its documents locked while a primary that it needs is frozen.
// The shares of the first step write no key in common. The second step has those that span shards, if there are any.
func (s *Server) divide(txns []side.Txn) (steps [2][]*share) {
	const reading, spanning = -2, -3 // beside the shards and placement.Home
	collectionOf, shares := s.collectionCache(), map[int]*share{}
	for i, txn := range txns {
		first, kind := placement.Home, placement.Home
		for n, op := range txn {
			if op.By != nil {
				continue
			}
			if shard := collectionOf(op.Table).Place.Shard(op.Key); n == 0 {
				first, kind = shard, shard
			} else if shard != first {
				kind = spanning
			}
			if op.Table.Member.IsChild() && s.Config.Placement.Shards > 0 { // Its document is yet to be found.
				kind = spanning
			}
			if op.Table.Claimed && s.Sharded() && movesClaims(collectionOf(op.Table), op) {
				kind = spanning
			}
		}
		if !txn.Writes() && (s.Config.Placement.Shards > 0 || txn.LooksUp()) {
			kind = reading // Only its ticket is written.
		}
		if shares[kind] == nil {
			step := 0
			if kind == spanning {
				step = 1
			}
			shares[kind] = &share{shard: first}
			steps[step] = append(steps[step], shares[kind])
		}
		shares[kind].txns, shares[kind].at = append(shares[kind].txns, txn), append(shares[kind].at, i)
	}
	return steps
}

// collectionCache returns collectionOf for one goroutine, which describes a table outside the plan only once.
func (s *Server) collectionCache() func(*record.Table) *store.Collection {
	known := map[*record.Table]*store.Collection{}
	return func(t *record.Table) *store.Collection {
		if known[t] == nil {
			known[t] = s.CollectionOf(t)
		}
		return known[t]
	}
}
