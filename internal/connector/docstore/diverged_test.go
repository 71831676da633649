package docstore

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
)

// startWithTwoTables returns one live shard of three replicas.
func startWithTwoTables(t *testing.T) *fixture {
	t.Parallel()
	columns := []record.Column{{Name: "id", Type: record.Int64}, {Name: "amount", Type: record.Int64}}
	f := start(t, 1, 3, &record.Table{Name: "accounts", Key: []int{0}, Columns: columns}, &record.Table{Name: "payments", Key: []int{0}, Columns: columns})
	f.fence(side.Fence{Attempt: 1, Step: side.Live})
	f.settled()
	return f
}

// payFromALostAccount has a node silently lose an account, and then makes a payment that needs it.
func (f *fixture) payFromALostAccount(node int) error {
	accounts, payments, id := f.tables[0], f.tables[1], record.IntValue(int64(node))
	key, row := accounts.AppendKey(nil, id), record.NewRow(id, record.IntValue(5))
	f.eventually(func() error {
		return f.Execute(f.ctx, 1, []side.Txn{{{Kind: record.Put, Table: accounts, Key: key, Row: row}}})[0].Err
	})
	lose := &pb.Tamper{Items: wire.Items{}.Append(wire.Item{Kind: wire.Delete, Collection: f.table(accounts).nameBytes, Key: key})}
	f.eventually(func() error {
		_, err := callReplica(f.ctx, f.Side, replica{0, node}, pb.ShardClient.Corrupt, lose)
		return err
	})
	var answer error
	f.eventually(func() error {
		answer = f.Execute(f.ctx, 1, []side.Txn{{
			{Kind: record.Update, Table: accounts, Key: key, Row: f.partial("amount", record.IntValue(0))},
			{Kind: record.Put, Table: payments, Key: key, Row: row},
		}})[0].Err
		if errors.Is(answer, record.ErrNotFound) {
			return nil
		}
		return answer
	})
	return answer
}

// mendAll scrubs and mends a node until it is sound, and returns the tables that were reported.
func (f *fixture) mendAll(node int) (reported []string) {
	for range 5 {
		f.settled()
		damaged, _ := f.scrub(node)
		if damaged == nil {
			return reported
		}
		for _, damage := range damaged {
			reported = append(reported, damage.Table)
			f.eventually(func() error { return f.Mend(f.ctx, node, damage) })
		}
	}
	f.t.Fatalf("node %d is still damaged, after %v were mended", node, reported)
	return nil
}

func TestWhatFollowedFromALostDocumentIsReportedAndMended(t *testing.T) {
	f := startWithTwoTables(t)
	for node := range 3 {
		_ = f.payFromALostAccount(node) // The answer depends on who leads.
		if reported := f.mendAll(node); !slices.Equal(reported, []string{"accounts", "payments"}) {
			t.Errorf("node %d reported %v", node, reported)
		}
		_, own := f.scrub(node)
		if damaged, others := f.scrub((node + 1) % 3); damaged != nil || own != others {
			t.Fatalf("node %d holds %d bytes, and the next %d, with damage %v", node, own, others, damaged)
		}
	}
}

func TestLeaderThatHasLostADocumentRefusesNothingThatItsPeersApply(t *testing.T) {
	f := startWithTwoTables(t)
	var verdict error
	// Each replica takes turns, so that one of them is the leader.
	for turn := 0; turn < 30 && verdict == nil; turn++ {
		node, payment := turn%3, side.Txn{{Kind: record.Get, Table: f.tables[1], Key: f.tables[1].AppendKey(nil, record.IntValue(int64(turn%3)))}}
		refusal := f.payFromALostAccount(node)
		f.mendAll(node)
		var found side.Outcome
		f.eventually(func() error { found = f.Execute(f.ctx, 1, []side.Txn{payment})[0]; return found.Err })
		if refusal != nil && found.Rows[0] != nil {
			verdict = fmt.Errorf("a payment was applied after the answer: %w", refusal)
		}
		payment[0].Kind = record.Delete
		f.eventually(func() error { return f.Execute(f.ctx, 1, []side.Txn{payment})[0].Err })
	}
	knownbug.Expect(t, "a leader answers from a document that it has silently lost", "was applied after", verdict)
}
