package docstore

import (
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

func TestMendedLeaderGivesReplayNoInsertThatWasRefused(t *testing.T) {
	f := startWithTwoTables(t)
	node := (f.leader() + 1) % 3
	key, _ := f.loseAccount(node)
	before := f.answerTo(record.Op{Kind: record.Get, Table: f.tables[0], Key: key}).Position
	refused := record.NewRow(record.IntValue(int64(node)), record.IntValue(0))
	f.answerTo(record.Op{Kind: record.Insert, Table: f.tables[0], Key: key, Row: refused})
	f.settled()
	f.eventually(func() error {
		return f.copySpan(f.ctx, &pb.Span{Collection: f.tables[0].Collection}, replica{0, (node + 1) % 3}, replica{0, node})
	})
	f.mendAll(node)
	f.elect(node, false)
	f.eventually(func() error {
		reply, err := ask(f.ctx, f.Side, 0, pb.ShardClient.ReadChanges, &pb.ChangesRequest{Migration: f.migration, After: wire.PositionMessage(before)})
		if len(reply.GetRuns()) > 0 {
			t.Fatal("the change log has an insert that was refused")
		}
		return err
	})
}
