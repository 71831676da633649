package postgres_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/side"
)

// BenchmarkFilteredSlots drains the backlog through a stream for each part of the keys.
func BenchmarkFilteredSlots(b *testing.B) {
	f := prepared(b, benchDatabase(b), entries+fill(benchRows))
	counts := []int{2, 4, 8}
	for _, parts := range counts {
		f.ok(f.side.PrepareFiltered(f.ctx, parts))
	}
	f.start = f.head()
	f.exec(backlogOfUpdates)
	head := f.head()
	for _, parts := range counts {
		perRow(b, fmt.Sprint(parts), backlogRows, func() {
			var readers sync.WaitGroup
			var changes atomic.Int64
			for part := range parts {
				log, err := f.side.OpenFiltered(f.ctx, side.LogRequest{After: f.start, Slice: side.Slice{Part: part, Of: parts}})
				f.ok(err)
				readers.Go(func() { changes.Add(int64(f.skim(log, head))) })
			}
			readers.Wait()
			f.require(changes.Load() == backlogRows, "got %d changes", changes.Load())
		})
	}
}
