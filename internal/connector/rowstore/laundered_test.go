package rowstore

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/primary"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowstoretest"
)

func TestUpdateOfADamagedRowIsRefusedAndLeavesTheDamageVisible(t *testing.T) {
	t.Parallel()
	// A scrub's finding is kept, so each case has a store of its own and scrubs only after the update.
	damaged := func() *fixture {
		f := newFixture(t, rowstoretest.Options{Primary: primary.Config{CacheBytes: 1}}, accounts(100))
		f.ok(f.store.Corrupt(f.ctx, f.table, f.key(10), f.put(0).Row))
		f.eventually(func() error { return f.try(f.add(80, 1)).Err })
		return f
	}
	found := func(f *fixture) bool {
		f.scan(side.Range{}) // The storage node has the updates once it serves a read.
		return len(f.scrub(0)) > 0
	}
	if !found(damaged()) {
		t.Fatal("the scrub missed damage that was left alone")
	}
	f := damaged()
	outcomes := f.store.Execute(f.ctx, 0, []side.Txn{{f.add(10, 1)}, {f.add(11, 1)}})
	if err := outcomes[0].Err; !errors.Is(err, side.ErrUnavailable) || !strings.Contains(err.Error(), "damaged") {
		t.Fatalf("an update of the damaged row gave %v", err)
	}
	f.ok(outcomes[1].Err)
	f.ok(f.try(f.put(10)).Err)
	f.ok(f.try(f.add(10, 1)).Err)
	if !found(f) {
		t.Fatal("the damage that the update met is on no record")
	}
}

func TestReadOfADamagedRowIsRefusedAndLeavesTheDamageVisible(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{}, accounts(100))
	f.ok(f.store.Corrupt(f.ctx, f.table, f.key(10), f.put(0).Row))
	f.ok(f.store.Corrupt(f.ctx, f.table, f.key(20), nil))
	f.eventually(func() error { return f.try(f.get(80)).Err })
	outcomes := f.store.Execute(f.ctx, 0, []side.Txn{{f.get(11)}, {f.get(10)}, {f.get(20)}, {f.get(11), f.get(10)}})
	f.ok(outcomes[0].Err)
	for i, outcome := range outcomes[1:] {
		if err := outcome.Err; !errors.Is(err, side.ErrUnavailable) || !strings.Contains(err.Error(), "damaged") {
			t.Errorf("read %d of a damaged row gave %v", i, err)
		}
	}
	f.ok(f.try(f.put(10), f.put(20)).Err)
	f.ok(f.try(f.get(10), f.get(20)).Err)
	if len(f.scrub(0)) == 0 {
		t.Error("the damage that the reads met is on no record")
	}
}
