package rowstore

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/primary"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowstoretest"
)

func TestUpdateOfADamagedRowLeavesTheDamageVisible(t *testing.T) {
	t.Parallel()
	// A scrub's finding is kept, so each case has a store of its own and scrubs only after the update.
	foundAfterUpdating := func(row int64) bool {
		f := newFixture(t, rowstoretest.Options{Primary: primary.Config{CacheBytes: 1}}, accounts(100))
		f.ok(f.store.Corrupt(f.ctx, f.table, f.key(10), f.put(0).Row))
		f.eventually(func() error { return f.try(f.add(row, 1)).Err })
		f.scan(side.Range{}) // The storage node has the update once it serves a read.
		return len(f.scrub(0)) > 0
	}
	if !foundAfterUpdating(80) {
		t.Fatal("the scrub missed damage that was left alone")
	}
	if !foundAfterUpdating(10) {
		t.Fatal("the damaged row has a good sum")
	}
}
