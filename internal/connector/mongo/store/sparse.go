package store

import (
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A worker bounds its memory by the size of its rows, in which a null takes a byte. A document names every
// column. So the documents of sparse rows are made only as they are sent.

const (
	// mostGrowth is how many times the size of its row a document may be without counting as excess.
	mostGrowth = 5
	// RunExcessBytes bounds the excess of the documents that are sent together.
	RunExcessBytes = 1 << 20
)

// Excess is what a row's document takes beyond mostGrowth. It is negative for an ordinary row.
func (c *Collection) Excess(key record.Key, row record.Row) int {
	return c.EstimateBytes(row) - mostGrowth*(len(key)+len(row))
}

// Sparse reports whether the entries' documents weigh more than their rows suggest.
func (c *Collection) Sparse(entries []side.Entry) bool {
	excess := 0
	for _, entry := range entries {
		excess += c.Excess(entry.Key, entry.Row)
	}
	return excess > 0
}

// NextRun returns how many changes to encode at once, which is all unless they are sparse, and about their size.
func NextRun(collections map[*record.Table]*Collection, changes []side.Change) (count, bytes int) {
	const writeBytes = 64
	for excess := 0; count < len(changes) && excess < RunExcessBytes; count++ {
		change := &changes[count]
		if bytes += 2*len(change.Key) + writeBytes; change.Row != nil {
			c := collections[change.Table]
			bytes, excess = bytes+c.EstimateBytes(change.Row), excess+c.Excess(change.Key, change.Row)
		}
	}
	return count, bytes
}
