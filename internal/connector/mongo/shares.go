package mongo

import (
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
func (s *Side) divide(txns []side.Txn) (steps [2][]*share) {
	const reading, spanning = -2, -3 // beside the shards and placement.Home
	collectionOf, shares := s.collectionCache(), map[int]*share{}
	for i, txn := range txns {
		first, kind := placement.Home, placement.Home
		for n, op := range txn {
			if op.By != nil {
				continue
			}
			if shard := collectionOf(op.Table).place.Shard(op.Key); n == 0 {
				first, kind = shard, shard
			} else if shard != first {
				kind = spanning
			}
			if op.Table.Member.IsChild() && s.config.Placement.Shards > 0 { // Its document is yet to be found.
				kind = spanning
			}
			if op.Table.Claimed && s.sharded() && collectionOf(op.Table).movesClaims(op) {
				kind = spanning
			}
		}
		if !txn.Writes() && (s.config.Placement.Shards > 0 || txn.LooksUp()) {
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
func (s *Side) collectionCache() func(*record.Table) *collection {
	known := map[*record.Table]*collection{}
	return func(t *record.Table) *collection {
		if known[t] == nil {
			known[t] = s.collectionOf(t)
		}
		return known[t]
	}
}
