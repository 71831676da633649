package side

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Bans has, for each of the application's users and by table, the ops for which that user has no right at all.
type Bans []map[string][]record.OpKind

// Forbid reports whether there are users, and none of them could run all of a transaction.
func (b Bans) Forbid(txn Txn) bool {
	for _, banned := range b {
		if !slices.ContainsFunc(txn, func(op record.Op) bool { return slices.Contains(banned[op.Table.Name], op.Kind) }) {
			return false
		}
	}
	return len(b) > 0
}
