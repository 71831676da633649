package rowstore

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/primary"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowstoretest"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func TestUpdateOfADamagedRowLeavesTheDamageVisible(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{Primary: primary.Config{CacheBytes: 1}}, accounts(100))
	// Nothing scrubs before the update, since a scrub's finding is kept. Row 50 is damaged and left alone.
	f.ok(f.store.Corrupt(f.ctx, f.table, f.key(10), f.put(0).Row))
	f.ok(f.store.Corrupt(f.ctx, f.table, f.key(50), f.put(0).Row))
	f.eventually(func() error { return f.try(f.add(10, 1)).Err })
	f.scan(side.Range{}) // The storage node has the update once it serves a read.
	var verdict error
	switch len(f.scrub(0)) {
	case 0:
		t.Fatal("the scrub missed the row that was left alone")
	case 1:
		verdict = errors.New("the damaged row has a good sum")
	}
	knownbug.Expect(t, "an update hides silent damage in the row store", "has a good sum", verdict)
}
