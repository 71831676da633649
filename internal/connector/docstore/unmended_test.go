package docstore

import (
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

func TestDamageThatNoPeerContradictsIsNotServed(t *testing.T) {
	t.Parallel()
	for name, given := range map[string]struct {
		start  func(*testing.T) *fixture
		damage wire.Item
	}{
		"lost by a lone replica": {startAlone, wire.Item{Kind: wire.Delete}},
		"changed on all three":   {startWithTwoTables, oneMore()},
	} {
		t.Run(name, func(t *testing.T) {
			f := given.start(t)
			key, _ := f.damageAccount(0, wire.Item{Kind: wire.Get})
			for node := range f.ScrubNodes() {
				f.corrupt(node, key, given.damage)
			}
			var verdict error
			f.eventually(func() error {
				err := f.run(record.Op{Kind: record.Get, Table: f.tables[0], Key: key}).Err
				if err == nil {
					verdict = errors.New("the damaged key is served")
				} else if strings.Contains(err.Error(), "accept-damage") {
					return nil
				}
				return err
			})
			knownbug.Expect(t, "silent damage that no peer contradicts", "is served", verdict)
		})
	}
}

// A mend by an earlier release could leave a replica so: wrong, with sums that agree with its documents.
func TestReplicaThatDiffersUnderGoodSumsIsReported(t *testing.T) {
	f := startWithTwoTables(t)
	node := (f.leader() + 1) % 3
	f.damageAccount(node, oneMore())
	f.eventually(func() error {
		_, err := callReplica(f.ctx, f.Side, replica{0, node}, pb.ShardClient.Accept, &pb.Span{Collection: f.tables[0].Collection})
		return err
	})
	var verdict error
	if f.mendAll(node) == nil {
		verdict = errors.New("the replica passes its scrub")
	}
	knownbug.Expect(t, "a replica that an earlier release mended wrongly", "passes its scrub", verdict)
}
