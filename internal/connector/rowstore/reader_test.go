package rowstore

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	"github.com/tidemark/tidemark/internal/engine/rowstore/rowstoretest"
)

// scanAside returns what the first row has gained, in a scan that gives way, and the scan's high watermark.
func (f *fixture) scanAside(asOf side.Position) (gained int64, high side.Position) {
	f.Helper()
	chunk, err := f.store.Scan(yield.Ask(f.ctx), side.ScanRequest{Table: f.table, MaxBytes: 1, AsOf: side.Positions{0: asOf}})
	f.ok(err)
	return f.balanceOf(chunk.Entries[0].Row) - f.spec.Balance(0), chunk.High[0]
}

func (f *fixture) headAfterAdding(amount int64) side.Position {
	f.Helper()
	f.ok(f.try(f.add(0, amount)).Err)
	head, err := f.store.Head(f.ctx, 0)
	f.ok(err)
	return head
}

func TestAChunkFromACheckpointLiesBetweenItsWatermarks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{}, accounts(4000))
	f.ok(f.store.Prepare(f.ctx))
	first := f.headAfterAdding(1)
	if gained, high := f.scanAside(first); gained != 1 || high.Before(first) {
		t.Fatalf("as of %v the row has gained %d, under the watermark %v", first, gained, high)
	}
	second := f.headAfterAdding(10)
	if gained, high := f.scanAside(first); gained != 1 || !high.Before(second) {
		t.Fatalf("after a write at %v, the checkpoint's row has gained %d, under the watermark %v", second, gained, high)
	}
	if gained, high := f.scanAside(second); gained != 11 || high.Before(second) {
		t.Errorf("as of %v the row has gained %d, under the watermark %v", second, gained, high)
	}
}

func TestNoCheckpointHidesAChangeOutsideTheLog(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rowstoretest.Options{}, accounts(4000))
	f.ok(f.store.Prepare(f.ctx))
	head := f.headAfterAdding(1)
	damage := func() []side.Damage {
		step, err := f.store.Scrub(yield.Ask(f.ctx), 0, nil, 16<<20)
		f.ok(err)
		return step.Damaged
	}
	if gained, _ := f.scanAside(head); gained != 1 || damage() != nil {
		t.Fatalf("the row has gained %d, and the damage is %v", gained, damage())
	}
	f.ok(f.store.Corrupt(f.ctx, f.table, f.key(0), f.spec.AppendRow(nil, 0)))
	if gained, _ := f.scanAside(head); gained != 0 || len(damage()) != 1 {
		t.Fatalf("once it is put back in silence, the row has gained %d, and the damage is %v", gained, damage())
	}
	// The next write makes the row sound, and the damage stays on record.
	if f.scanAside(f.headAfterAdding(1)); len(damage()) != 1 {
		t.Errorf("the damage is %v", damage())
	}
}

func TestAScanOfSumsHasOneForEachRowAsItWasWritten(t *testing.T) {
	t.Parallel()
	const rows = 4000
	f := newFixture(t, rowstoretest.Options{Groups: 2}, accounts(rows))
	f.ok(f.store.Prepare(f.ctx))
	request := side.ScanRequest{Table: f.table, MaxBytes: 64 << 10, Sums: true, AsOf: side.Positions{0: f.headAfterAdding(1)}}
	var i, bytes int64
	for chunk := (side.Chunk{}); !chunk.Last; request.Range = chunk.Rest {
		var err error
		chunk, err = f.store.Scan(yield.Ask(f.ctx), request)
		f.ok(err)
		for _, entry := range chunk.Entries {
			seeded := f.spec.AppendRow(nil, i).Sum()
			if !chunk.Sums || string(entry.Key) != string(f.key(i)) || (string(entry.Row) == string(seeded[:])) != (i > 0) {
				t.Fatalf("row %d has the entry %v", i, entry)
			}
			i++
		}
		bytes += int64(chunk.Omitted)
	}
	if i != rows || bytes < rows*250 || bytes > rows*350 {
		t.Errorf("%d sums stood for %d bytes", i, bytes)
	}
}

func TestAScanOfTheFilesHasRowsFromDiskAndFromMemory(t *testing.T) {
	t.Parallel()
	const rows, changedEvery = 20000, 500
	f := newFixture(t, rowstoretest.Options{Groups: 2}, accounts(rows))
	f.ok(f.store.Prepare(f.ctx))
	for i := int64(changedEvery); i < rows; i += changedEvery {
		f.ok(f.try(f.add(i, 1)).Err)
	}
	request := side.ScanRequest{Table: f.table, MaxBytes: 700 << 10, AsOf: side.Positions{0: f.headAfterAdding(1)}}
	// Once each node has its checkpoint, a further write shows only to a scan that has fallen back on the node.
	for pass := range 2 {
		var i int64
		request.Range = side.Range{}
		for chunk := (side.Chunk{}); !chunk.Last; request.Range = chunk.Rest {
			var err error
			chunk, err = f.store.Scan(yield.Ask(f.ctx), request)
			f.ok(err)
			for _, entry := range chunk.Entries {
				want := f.spec.Balance(i)
				if i%changedEvery == 0 {
					want++
				}
				if string(entry.Key) != string(f.key(i)) || f.balanceOf(entry.Row) != want {
					t.Fatalf("in pass %d, row %d has the entry %v", pass, i, entry)
				}
				i++
			}
		}
		if i != rows {
			t.Fatalf("pass %d had %d rows", pass, i)
		}
		f.ok(f.try(f.add(1, 1), f.add(rows/2+1, 1), f.add(rows-1, 1)).Err)
	}
}
