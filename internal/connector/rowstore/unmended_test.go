package rowstore

import (
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowstoretest"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

func (f *fixture) mendAll(node int) {
	f.Helper()
	for _, damage := range f.scrub(node) {
		f.ok(f.store.Mend(f.ctx, node, damage))
	}
}

func TestDamagedRowStaysRefusedUntilItIsWrittenOrAccepted(t *testing.T) {
	t.Parallel()
	for _, copies := range []int{1, 2} {
		f := newFixture(t, rowstoretest.Options{Copies: copies}, accounts(100))
		const changed, rewritten, removed, added = 10, 12, 20, 100
		for key, row := range map[int64]record.Row{changed: f.put(0).Row, rewritten: f.put(0).Row, removed: nil, added: f.put(added).Row} {
			f.eventually(func() error { return f.store.Corrupt(f.ctx, f.table, f.key(key), row) })
		}
		for node := range copies {
			f.mendAll(node)
		}
		f.eventually(func() error { return f.try(f.get(11), f.put(rewritten)).Err })
		f.ok(f.try(f.get(rewritten)).Err)
		insert := f.put(removed)
		insert.Kind = record.Insert
		for _, op := range []record.Op{f.get(changed), f.add(changed, 1), f.get(removed), insert, f.add(removed, 1), f.get(added)} {
			if err := f.try(op).Err; !errors.Is(err, side.ErrUnavailable) || !strings.Contains(err.Error(), "damaged") {
				t.Fatalf("with %d copies, op %v on reported damage gave %v", copies, op.Kind, err)
			}
		}
		later := *f
		later.store = open(t, f.cluster, side.Config{Migration: "m2", Tables: []*record.Table{f.table}})
		for node := range copies {
			if again, anew := f.scrub(node), later.scrub(node); len(again) > 0 || len(anew) == 0 {
				t.Fatalf("the migration is told of %v again, and a later one of %v", again, anew)
			}
		}
		for node := range copies {
			f.ok(f.store.Vouch(f.ctx, node))
		}
		f.ok(f.try(f.get(changed), f.get(removed), f.get(added)).Err)
	}
}

func TestDamageIsSettledWhileACopyIsDownAndMendedOnceItIsBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{Copies: 2}, accounts(100))
	view, err := f.store.view(f.ctx)
	f.ok(err)
	f.eventually(func() error {
		request := &rowpb.CorruptRequest{View: view, Changes: wire.Changes(nil).Append(0, 1, f.key(10), f.put(0).Row)}
		_, err := wire.Checked(f.store.storage[0].Nodes[1].Corrupt(f.ctx, request))
		return err
	})
	f.cluster.Storage[0].Stop()
	f.mendAll(1)
	if again := f.scrub(1); len(again) > 0 {
		t.Fatalf("%v is reported again, though nothing can mend it", again)
	}
	f.cluster.Storage[0].Start()
	f.eventually(func() error {
		f.mendAll(1)
		_, err := wire.Checked(f.store.storage[0].Nodes[1].Scan(f.ctx, &rowpb.ScanRequest{View: view, Span: &rowpb.Span{Table: 1}, Sound: true}))
		return err
	})
	f.cluster.Storage[0].Stop()
	f.wantGenerated(f.scan(side.Range{}), 100)
}
