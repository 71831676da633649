package mongo

import (
	"encoding/hex"
	"errors"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func (f *fixture) deletes(from, to int64) (changes []side.Change) {
	for id := from; id < to; id++ {
		changes = append(changes, f.delete(f.key(id)))
	}
	return changes
}

func (f *fixture) wantMarks(want int64) {
	f.Helper()
	marks, err := f.admin.Collection(f.table.Collection).CountDocuments(f.ctx, documents.AnyMark)
	f.require(err == nil && marks == want, "%d keys are marked, want %d: %v", marks, want, err)
}

func (f *fixture) wantNoLists() {
	f.Helper()
	for _, shelf := range []string{f.side.Control.Name(), f.side.NotesName()} {
		lists, err := f.admin.Collection(shelf).CountDocuments(f.ctx, store.Doc("_id", store.Under(f.side.ID("marks", ""))))
		f.require(err == nil && lists == 0, "%s has %d lists of marks: %v", shelf, lists, err)
	}
}

func (f *fixture) beginRound(round uint64) {
	f.Helper()
	f.ok(f.open().BeginRounds(f.ctx, map[*record.Table]uint64{f.table: round}, 1))
}

func (f *fixture) wantRound(want side.Round) {
	f.Helper()
	rounds, err := f.side.Rounds(f.ctx, f.config.Tables, 1)
	f.require(err == nil && rounds[f.table.Name] == want, "the rounds are %v, want %v: %v", rounds, want, err)
}

func (f *fixture) loadIn(by *Side, round uint64, rows ...record.Row) error {
	load := f.loadOf(rows...)
	load.Round = round
	_, err := by.Load(f.ctx, load)
	return err
}

func markersLastTwoRounds(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	source, sleeper, began := manyAccounts(60, 0), f.open(), f.head()
	f.ok(f.loadIn(sleeper, 0, source[:10]...))
	commits := f.twoPhaseCommits()
	f.replay(append(f.deletes(5, 40), f.put(balanceOnly(50, 1)))...)
	f.require(f.twoPhaseCommits() == commits, "a batch with a delete has left its shard")

	f.beginRound(1)
	f.ok(f.loadIn(sleeper, 0, source[:45]...))
	f.wantMarks(36)
	// One key gets a row again, and another a marker of the later round.
	f.replay(f.put(account(6, 6, "back")), f.put(account(7, 7, "back")))
	f.replay(f.delete(f.key(7)), f.put(balanceOnly(50, 2)))
	for _, round := range []uint64{2, 2, 1} {
		f.beginRound(round)
	}
	f.wantRound(side.Round{Number: 2, Marked: true})
	f.wantMarks(2)
	err := f.loadIn(sleeper, 0, source...)
	f.require(errors.Is(err, side.ErrStaleLoad), "a load that is older than the markers gave %v", err)
	f.ok(f.loadIn(sleeper, 1, account(7, 7, "back"), source[50]))
	f.beginRound(3)
	f.wantMarks(0)
	f.wantRound(side.Round{Number: 3})

	f.replay(append(f.deletes(40, 45), f.put(balanceOnly(59, 1)))...)
	f.moveGates(side.GateClosed).replay(f.deletes(1, 5)...)
	f.wantMarks(0)
	f.wantNoLists()
	f.wantRows(source[0], account(6, 6, "back"), account(50, 2, "note50"))
	f.require(len(f.changesSince(began)) == 0, "the log takes the removals for foreign writes")

	for _, step := range []side.GateStep{side.GateWiped, side.GateOpen} {
		f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: step}))
	}
	f.okay(f.side.Load(f.ctx, side.Load{Generation: 2, Table: f.table, Entries: f.loadOf(source...).Entries}))
	f.replay(f.deletes(0, 9)...)
	f.beginRound(4) // of the earlier copy
	f.wantMarks(9)
}

// v0.7.0 had no rounds, and listed all marks at home.
func markersOfAnEarlierReleaseGo(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	f.okay(f.side.Control.UpdateByID(f.ctx, f.side.ID("gate", f.table.Name), store.Doc("$unset", store.Doc(store.RoundField, 1, store.BesideField, 1))))
	f.ok(f.admin.Collection(f.side.NotesName()).Drop(f.ctx))
	var keys record.Pack
	for id := range int64(20) {
		keys = keys.Append(f.key(id))
		f.okay(f.admin.Collection(f.table.Collection).InsertOne(f.ctx, store.Doc("_id", id, documents.MarkField, true)))
	}
	list := f.side.ID("marks", hex.EncodeToString([]byte(f.table.Name))+"/2ABC")
	f.okay(f.side.Control.InsertOne(f.ctx, bson.M{"_id": list, "keys": []byte(keys)}))
	f.side = f.open()
	f.replay(f.deletes(20, 40)...)
	f.beginRound(1)
	commits := f.twoPhaseCommits()
	f.replay(f.deletes(40, 60)...)
	f.require(f.twoPhaseCommits() == commits, "a batch with a delete has left its shard")
	f.ok(f.loadIn(f.side, 0, manyAccounts(61, 0)...))
	f.copied().wantMarks(0)
	f.wantNoLists()
	f.wantRows(account(60, 0, "note60"))
}

func replayPassesOverATableBeforeItsTurn(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: side.GateWiped}))
	f.replay(append(f.deletes(0, 9), f.put(account(10, 1, "early")))...)
	f.wantMarks(0)
	f.wantRows()
	f.ok(f.open().MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: side.GateOpen}))
	f.replay(f.put(account(11, 1, "in turn")))
	f.wantRows(account(11, 1, "in turn"))
}
