package docstore

import (
	"bytes"
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

// misleadFollower has a follower alone take an insert, and returns it with the position before that.
func (f *fixture) misleadFollower() (node int, before side.Position) {
	node = (f.leader() + 1) % 3
	key, _ := f.loseAccount(node)
	before = f.answerTo(record.Op{Kind: record.Get, Table: f.tables[0], Key: key}).Position
	refused := record.NewRow(record.IntValue(int64(node)), record.IntValue(0))
	f.answerTo(record.Op{Kind: record.Insert, Table: f.tables[0], Key: key, Row: refused})
	f.settled()
	return node, before
}

func (f *fixture) noChangesAfter(position side.Position) (verdict error) {
	f.eventually(func() error {
		reply, err := ask(f.ctx, f.Side, 0, pb.ShardClient.ReadChanges, &pb.ChangesRequest{Migration: f.migration, After: wire.PositionMessage(position)})
		if len(reply.GetRuns()) > 0 {
			verdict = errors.New("the change log has an insert that was refused")
		}
		return err
	})
	return verdict
}

func TestMendedLeaderGivesReplayNoInsertThatWasRefused(t *testing.T) {
	f := startWithTwoTables(t)
	node, before := f.misleadFollower()
	f.mendAll(node)
	f.elect(node, false)
	f.must(f.noChangesAfter(before))
}

func TestDamagedLeaderWithOnePeerGivesReplayNoInsertThatWasRefused(t *testing.T) {
	f := startWithTwoTables(t)
	node, before := f.misleadFollower()
	var verdict error
	for try := 0; try < 5 && verdict == nil; try++ { // The sound peer may be elected before the read.
		for replica := range 3 {
			f.cluster.Restart(0, replica)
		}
		f.elect(node, true)
		verdict = f.noChangesAfter(before)
	}
	f.must(verdict)
}

func TestDamageIsMendedWhileAReplicaIsDown(t *testing.T) {
	f := startWithTwoTables(t)
	key, row := f.damageAccount(0, oneMore())
	f.settled()
	f.corrupt(1, key, oneMore())
	damaged, _ := f.scrub(1)
	f.cluster.Stop(0, 2)
	f.must(f.Mend(f.ctx, 1, damaged[0]))
	get := record.Op{Kind: record.Get, Table: f.tables[0], Key: key}
	f.must(f.refusesAsDamaged(get))
	f.cluster.Restart(0, 2)
	f.mendAll(0)
	f.mendAll(1)
	if got := f.answerTo(get).Rows[0]; !bytes.Equal(got, row) {
		t.Fatalf("the sound copy was given up: the account reads as %x, not as %x", got, row)
	}
}
