package replay

import (
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// coalescer folds each key's changes into one. It keeps its map between batches.
type coalescer map[side.RowID]int

// Fold is fold for one batch.
func Fold(changes []side.Change) (writes []side.Change, unfit []side.Rejection) {
	return coalescer{}.fold(changes)
}

// fold returns the writes that have the effect of changes, which it leaves as
// they are, and the keys that were given something that no row can hold.
func (seen coalescer) fold(changes []side.Change) (writes []side.Change, unfit []side.Rejection) {
	defer clear(seen)
	writes = make([]side.Change, 0, len(changes))
	for _, change := range changes {
		if change.Kind == side.Unfit {
			unfit = append(unfit, side.Rejection{Table: change.Table, Key: change.Key, Reason: change.Problem})
			continue
		}
		id := side.IDOf(change.Table, change.Key)
		if i, again := seen[id]; again {
			if change.Row = record.Merge(writes[i].Row, change.Row); change.Row == nil {
				change.Kind = side.Delete
			}
			change.Anew = change.Kind == side.Put && (writes[i].Kind == side.Delete || writes[i].Anew)
			change.Existed = writes[i].Existed
			writes[i] = change
			continue
		}
		if !change.Table.EveryVersion {
			seen[id] = len(writes)
		}
		writes = append(writes, change)
	}
	return writes, unfit
}
