package side

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// LooksUp reports whether the transaction gets a row by a rule. It then does not write.
func (t Txn) LooksUp() bool {
	return slices.ContainsFunc(t, func(op record.Op) bool { return op.By != nil })
}
