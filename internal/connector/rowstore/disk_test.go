package rowstore

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/rowstore/primary"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowpb"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowstoretest"
	"github.com/tidemark/tidemark/internal/engine/rowstore/wire"
)

func TestEverythingSurvivesARestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLog(rowstoretest.Options{Groups: 2}), accounts(5000))
	start := f.head()
	f.putRows(5000, 9000)
	f.awaitTrimPast(start)
	f.ok(f.store.Prepare(f.ctx))
	lane, cursor, fence := side.Lane{Stream: 7}, side.Cursor{Generation: 2, Batches: 3}, side.Fence{Attempt: 4, Step: side.Frozen}
	f.ok(f.store.SetCursors(f.ctx, 0, side.Cursors{lane: cursor}))
	_, err := f.store.MoveFence(f.ctx, 0, fence)
	f.ok(err)
	for _, node := range append(f.cluster.Primaries, f.cluster.Storage...) {
		node.Stop()
		node.Start()
	}
	f.wantGenerated(f.scan(side.Range{}), 9000)
	cursors, err := f.store.Cursors(f.ctx, 0)
	f.ok(err)
	if fenced, ok := errors.AsType[*side.FencedError](f.try(f.put(1)).Err); !ok || fenced.Fence != fence || cursors[lane] != cursor {
		t.Errorf("after a restart: refusal %v, cursors %v", fenced, cursors)
	}
}

func TestEmptyDiskCatchesUpFromTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{Groups: 2}, accounts(5000))
	f.putRows(5000, 6000)
	for _, node := range f.cluster.Storage {
		node.Erase()
		node.Start()
	}
	f.wantGenerated(f.scan(side.Range{}), 6000)
}

func TestEmptyAndOldDisksCopyFromAPeer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLog(rowstoretest.Options{Copies: 3}), accounts(5000))
	good, emptied, old := f.cluster.Storage[0], f.cluster.Storage[1], f.cluster.Storage[2]
	f.ok(f.try(f.put(20_000)).Err)
	revert := old.Backup()
	f.ok(f.store.Overwrite(f.ctx, f.table, f.key(20_000), nil))
	start := f.head()
	f.putRows(5000, 9000)
	f.awaitTrimPast(start)
	emptied.Erase()
	emptied.Start()
	revert()
	for node := 1; node <= 2; node++ {
		f.eventually(func() error {
			_, err := f.store.Scrub(f.ctx, node, nil, 1)
			return err
		})
		if damaged := f.scrub(node); len(damaged) > 0 {
			t.Fatalf("node %d copied damage: %v", node, damaged)
		}
	}
	good.Stop()
	old.Stop()
	f.wantGenerated(f.scan(side.Range{}), 9000)
	emptied.Stop()
	old.Start()
	f.wantGenerated(f.scan(side.Range{}), 9000)
}

func TestOnlyCopyBehindTheLogRefusesToAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLog(rowstoretest.Options{}), accounts(100))
	revert, start := f.cluster.Storage[0].Backup(), f.head()
	f.putRows(100, 4000)
	f.awaitTrimPast(start)
	revert()
	f.eventuallyFails(side.ErrLostData, func() error {
		_, err := f.store.Scan(f.ctx, side.ScanRequest{Table: f.table})
		if err == nil {
			t.Fatal("a node with an old disk answered")
		}
		return err
	})
}

func TestOnlyCopyWithAnEmptyDiskGoesOnOnceAStandbysLogIsRenewed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLog(rowstoretest.Options{}), accounts(100))
	start := f.head()
	f.putRows(100, 4000)
	f.awaitTrimPast(start)
	f.ok(f.store.Prepare(f.ctx))
	scan := func() error {
		_, err := f.store.Scan(f.ctx, side.ScanRequest{Table: f.table})
		return err
	}
	f.cluster.Storage[0].Erase()
	f.cluster.Storage[0].Start()
	f.eventuallyFails(side.ErrLostData, scan)
	f.ok(f.store.RenewLog(f.ctx, 0))
	if err := scan(); !errors.Is(err, side.ErrLostData) {
		t.Fatalf("a live store has given up its rows: %v", err)
	}

	_, err := f.store.MoveFence(f.ctx, 0, side.Fence{Attempt: 1, Step: side.Standby})
	f.ok(err)
	f.ok(f.store.RenewLog(f.ctx, 0))
	f.eventually(scan)
	if lost, err := f.store.Lost(f.ctx, 0); err != nil || len(lost) != 1 || !lost[0].Missing {
		t.Fatalf("the node reports %v, %v", lost, err)
	}
}

func TestPrimaryWithAnOldDiskIsNoticed(t *testing.T) {
	t.Parallel()
	for name, laterWrites := range map[string]int{"LogIsShorter": 0, "LogHasGrownPastTheLoss": 20} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, rowstoretest.Options{}, accounts(100))
			revert := f.cluster.Primaries[0].Backup()
			f.putRows(100, 1000)
			f.wantGenerated(f.scan(side.Range{}), 1000)
			f.cluster.Storage[0].Stop()
			revert()
			for range laterWrites {
				f.eventually(func() error { return f.store.Overwrite(f.ctx, f.table, f.key(0), f.put(0).Row) })
			}
			if f.head(); f.try(f.put(0)).Err == nil {
				t.Fatal("the primary took a write before any storage node had reported")
			}
			f.cluster.Storage[0].Start()
			f.eventuallyFails(side.ErrLostData, func() error {
				_, err := f.store.Scan(f.ctx, side.ScanRequest{Table: f.table})
				if err == nil {
					t.Fatal("a node that is ahead of the log answered")
				}
				return err
			})
			f.eventuallyFails(side.ErrUnavailable, func() error { return f.try(f.put(0)).Err })
		})
	}
}

func TestLogIsKeptUntilReleased(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLog(rowstoretest.Options{}), accounts(0))
	before := f.head()
	f.putRows(0, 1000)
	f.ok(f.store.Prepare(f.ctx))
	start := f.head()
	f.putRows(0, 4000)
	f.awaitTrimPast(before)
	f.ok(f.readFrom(start))
	if retained, err := f.store.RetainedBytes(f.ctx); err != nil || retained < 4000*300 {
		t.Errorf("%d bytes are retained, error %v", retained, err)
	}
	log, err := f.store.OpenLog(f.ctx, side.LogRequest{After: start})
	f.ok(err)
	defer log.Close()
	log.Release(f.head())
	f.awaitTrimPast(start)
}

func TestLogCapDropsAMigrationButNeverTheOnlyCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortLog(rowstoretest.Options{Primary: primary.Config{MaxLogBytes: 1 << 20}}), accounts(0))
	f.ok(f.store.Prepare(f.ctx))
	start := f.head()
	f.putRows(0, 6000)
	f.awaitTrimPast(start)

	f.cluster.Storage[0].Stop()
	saved := int64(6000)
	f.eventuallyFails(side.ErrUnavailable, func() error {
		txn := side.Txn{}
		for i := range int64(200) {
			txn = append(txn, f.put(saved+i))
		}
		err := f.try(txn...).Err
		if err == nil {
			saved += 200
		}
		return err
	})
	f.cluster.Storage[0].Start()
	f.wantGenerated(f.scan(side.Range{}), saved)
	f.putRows(0, 1)
}

func TestMendTakesASoundCopy(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{Copies: 2}, accounts(5000))
	view, err := f.store.view(f.ctx)
	f.ok(err)
	changed, removed, added := int64(10), int64(2500), int64(5000)
	changes := wire.Changes(nil).
		Append(0, 1, f.key(changed), f.put(0).Row).Append(0, 1, f.key(removed), nil).Append(0, 1, f.key(added), f.put(added).Row)
	_, err = wire.Checked(f.store.storage[0].Nodes[1].Corrupt(f.ctx, &rowpb.CorruptRequest{View: view, Changes: changes}))
	f.ok(err)
	if sound, damaged := f.scrub(0), f.scrub(1); len(sound) != 0 || len(damaged) != 3 {
		t.Fatalf("the scrubs found %v and %v", sound, damaged)
	}

	f.putRows(changed, changed+1)
	f.cluster.Storage[1].Stop()
	f.cluster.Storage[1].Start()
	f.eventually(func() error {
		_, err := f.store.Scrub(f.ctx, 1, nil, 1)
		return err
	})
	damaged := f.scrub(1)
	if len(damaged) != 3 {
		t.Fatalf("after a write and a restart, the scrub found %v", damaged)
	}
	for _, damage := range damaged {
		f.eventually(func() error { return f.store.Mend(f.ctx, 1, damage) })
	}
	f.cluster.Storage[0].Stop()
	f.wantGenerated(f.scan(side.Range{}), 5000)
	if damaged := f.scrub(1); len(damaged) != 0 {
		t.Fatalf("after mending, the scrub found %v", damaged)
	}
}
