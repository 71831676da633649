package docstore

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

func startAlone(t *testing.T) *fixture {
	t.Parallel()
	columns := []record.Column{{Name: "id", Type: record.Int64}, {Name: "amount", Type: record.Int64}}
	f := start(t, 1, 1, &record.Table{Name: "accounts", Key: []int{0}, Columns: columns})
	f.fence(side.Fence{Attempt: 1, Step: side.Live})
	return f
}

func oneMore() wire.Item {
	return wire.Item{Kind: wire.Increment, Body: fields.AppendDelta(nil, "amount", fields.Int64, 1)}
}

func TestLoneShardRefusesADamagedDocumentUntilItIsWrittenOrAccepted(t *testing.T) {
	f := startAlone(t)
	for _, accept := range []bool{false, true} {
		key, row := f.damageAccount(0, oneMore())
		get := record.Op{Kind: record.Get, Table: f.tables[0], Key: key}
		for _, when := range []string{"before", "after"} {
			if err := f.run(get).Err; !errors.Is(err, side.ErrUnavailable) || !strings.Contains(err.Error(), "damaged") {
				t.Fatalf("%s the scrub, a read gave %v", when, err)
			}
			f.mendAll(0)
		}
		if accept {
			f.must(f.Vouch(f.ctx, 0))
		} else {
			f.answerTo(record.Op{Kind: record.Put, Table: f.tables[0], Key: key, Row: row})
		}
		if f.must(f.run(get).Err); f.mendAll(0) != nil {
			t.Fatal("the damage was reported again")
		}
	}
}

func (f *fixture) refusesAsDamaged(op record.Op) (verdict error) {
	f.eventually(func() error {
		err := f.run(op).Err
		if err == nil {
			verdict = errors.New("the damaged key is served")
		} else if strings.Contains(err.Error(), "accept-damage") {
			return nil
		}
		return err
	})
	return verdict
}

func TestDocumentThatIsDamagedOnAllThreeStaysRefusedUntilItIsAccepted(t *testing.T) {
	f := startWithTwoTables(t)
	key, _ := f.damageAccount(0, oneMore())
	f.corrupt(1, key, oneMore())
	f.corrupt(2, key, oneMore())
	add := record.Op{Kind: record.Add, Table: f.tables[0], Key: key, Row: f.partial("amount", record.IntValue(1))}
	f.must(f.refusesAsDamaged(add))
	f.mendAll(0)
	f.must(f.refusesAsDamaged(add))
	f.must(f.Vouch(f.ctx, 0))
	for node := range 3 {
		if reported := f.mendAll(node); reported != nil {
			t.Fatalf("node %d reports %v again", node, reported)
		}
	}
	f.cluster.Stop(0, 0)
	if got := columnOf(f.answerTo(record.Op{Kind: record.Get, Table: f.tables[0], Key: key}).Rows[0], 1); got != 6 {
		t.Fatalf("the account has %d, and was accepted with 6", got)
	}
}

func TestDamageThatNoPeerContradictsIsNotServed(t *testing.T) {
	t.Parallel()
	for name, given := range map[string]struct {
		start  func(*testing.T) *fixture
		damage wire.Item
	}{
		"lost by a lone replica": {startAlone, wire.Item{Kind: wire.Delete}},
		"lost by all three":      {startWithTwoTables, wire.Item{Kind: wire.Delete}},
		"changed on all three":   {startWithTwoTables, oneMore()},
	} {
		t.Run(name, func(t *testing.T) {
			f := given.start(t)
			key, row := f.damageAccount(0, wire.Item{Kind: wire.Get})
			for node := range f.ScrubNodes() {
				f.tamper(node, key, given.damage, false)
			}
			get, lost := record.Op{Kind: record.Get, Table: f.tables[0], Key: key}, given.damage.Kind == wire.Delete
			ops := []record.Op{get, {Kind: record.Insert, Table: get.Table, Key: key, Row: row}, {Kind: record.Update, Table: get.Table, Key: key, Row: row}}
			if lost {
				ops = append(ops, record.Op{Kind: record.Delete, Table: get.Table, Key: key})
			}
			for range 2 { // before the scrub, and after it
				for _, op := range ops {
					f.must(f.refusesAsDamaged(op))
				}
				if scanned, found := f.vanished(key); scanned != lost || found != lost {
					t.Fatalf("a scan tells of the loss: %t, and a lookup: %t", scanned, found)
				}
				for node := range f.ScrubNodes() {
					f.mendAll(node)
				}
			}
			f.must(f.Vouch(f.ctx, 0))
			if scanned, found := f.vanished(key); scanned || found || (f.answerTo(get).Rows[0] == nil) != lost || f.mendAll(0) != nil {
				t.Fatal("the accepted key is not as it was left")
			}
		})
	}
}

func TestDocumentThatVanishedWithItsTwinIsNotTakenForAbsent(t *testing.T) {
	f := startAlone(t)
	key, _ := f.damageAccount(0, wire.Item{Kind: wire.Delete})
	knownbug.Expect(t, "a loss that only its collection's sum shows, before the scrub", "is served", f.refusesAsDamaged(record.Op{Kind: record.Get, Table: f.tables[0], Key: key}))
}

func TestLossThatNamesNoKeyRefusesEveryAbsentOneUntilItIsAccepted(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *fixture{"alone": startAlone, "on all three": startWithTwoTables} {
		t.Run(name, func(t *testing.T) {
			f := start(t)
			op := func(kind record.OpKind, n int64) record.Op {
				id := record.IntValue(n)
				return record.Op{Kind: kind, Table: f.tables[0], Key: f.tables[0].AppendKey(nil, id), Row: record.NewRow(id, id)}
			}
			const restored, givenUp, kept, unused = 1, 2, 3, 4
			f.answerTo(op(record.Put, restored), op(record.Put, givenUp), op(record.Put, kept))
			for node := range f.ScrubNodes() {
				f.corrupt(node, op(record.Get, restored).Key, wire.Item{Kind: wire.Delete})
				f.corrupt(node, op(record.Get, givenUp).Key, wire.Item{Kind: wire.Delete})
			}
			damaged, _ := f.scrub(0)
			f.eventually(func() error { return f.Mend(f.ctx, 0, damaged[0]) })
			for node := range f.ScrubNodes() {
				if damaged, _ = f.scrub(node); len(damaged) != 1 || !damaged[0].Missing {
					t.Fatalf("node %d reports its refusal as %+v", node, damaged)
				}
				f.mendAll(node)
			}
			for node := range f.ScrubNodes() {
				f.cluster.Stop(0, node)
				f.cluster.Restart(0, node)
				for _, kind := range []record.OpKind{record.Get, record.Insert, record.Update, record.Delete} {
					f.must(f.refusesAsDamaged(op(kind, givenUp)))
				}
			}
			f.answerTo(op(record.Put, restored))
			if rows := f.answerTo(op(record.Get, restored), op(record.Get, kept)).Rows; rows[0] == nil || rows[1] == nil {
				t.Fatal("a document that is there is not served")
			}
			f.eventually(func() error { return f.Vouch(f.ctx, 0) })
			if f.answerTo(op(record.Get, givenUp), op(record.Insert, unused)).Rows[0] != nil || f.mendAll(0) != nil {
				t.Fatal("the accepted loss is not as it was left")
			}
		})
	}
}

// vanished reports whether a copy's scan and a lookup say that a key of the first table has lost its document.
func (f *fixture) vanished(key record.Key) (scanned, found bool) {
	f.eventually(func() error {
		chunk, err := f.Scan(f.ctx, side.ScanRequest{Table: f.tables[0], MaxBytes: 1 << 20, SkipDamaged: true})
		if err != nil {
			return err
		}
		entries, _, err := f.Lookup(f.ctx, side.LookupRequest{Table: f.tables[0], Keys: []record.Key{key}})
		scanned, found = len(chunk.Vanished) == 1 && bytes.Equal(chunk.Vanished[0], key), err == nil && entries[0].Vanished
		return err
	})
	return scanned, found
}

// A mend by an earlier release could leave a replica so: wrong, with sums that agree with its documents.
func TestReplicaThatDiffersUnderGoodSumsIsReported(t *testing.T) {
	f := startWithTwoTables(t)
	node := (f.leader() + 1) % 3
	key, _ := f.damageAccount(node, oneMore())
	f.eventually(func() error {
		_, err := callReplica(f.ctx, f.Side, replica{0, node}, pb.ShardClient.Accept, &pb.Span{Collection: f.tables[0].Collection})
		if err == nil {
			_, err = callReplica(f.ctx, f.Side, replica{0, node}, pb.ShardClient.Vouch, &pb.VouchRequest{Collections: f.collections})
		}
		return err
	})
	if f.mendAll(node) == nil {
		t.Fatal("the replica passes its scrub")
	}
	f.elect(node, true)
	if got := columnOf(f.answerTo(record.Op{Kind: record.Get, Table: f.tables[0], Key: key}).Rows[0], 1); got != 5 {
		t.Fatalf("the mended replica has %d, not 5", got)
	}
}
