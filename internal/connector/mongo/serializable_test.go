package mongo

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/keylock"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestGatewayTransactions(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"AreSerializable":              transactionsAreSerializable,
		"ConflictWithWhatTheyMissed":   lockOutlastsItsCommit,
		"KeepTheFieldOfADroppedColumn": writesKeepRetiredFields,
		"FailAtTheirFirstFailingOp":    firstFailingOpNamesTheError,
	})
}

func firstFailingOpNamesTheError(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, accountsWithUniqueNotes(true)).live()
	put := func(id int64, note string) record.Op { return f.op(record.Put, id, account(id, 0, note)) }
	f.ok(f.execute(put(1, "taken")).Err)
	missing, again := f.op(record.Update, 9, account(9, 0, "z")), f.op(record.Insert, 1, account(1, 0, "y"))
	txns := []side.Txn{{put(2, "taken"), missing}, {put(2, "taken"), again}, {put(3, "free"), missing}, {missing, put(2, "taken")}, {put(4, "kept")}}
	wants := []error{side.ErrInvalid, side.ErrInvalid, record.ErrNotFound, record.ErrNotFound, nil}
	for i, outcome := range f.side.Execute(f.ctx, f.attempt, txns) {
		f.require(errors.Is(outcome.Err, wants[i]), "transaction %d gave %v, want %v", i, outcome.Err, wants[i])
	}
	f.wantRows(account(1, 0, "taken"), account(4, 0, "kept"))
}

func (f *fixture) op(kind record.OpKind, id int64, row record.Row) record.Op {
	return record.Op{Kind: kind, Table: f.table, Key: f.key(id), Row: row}
}

// race runs two transactions at once, on two gateways, and returns their rows.
func race(gateways [2]*fixture, txn func(me int64) side.Txn) (rows [2][]record.Row) {
	var outcomes [2]side.Outcome
	var running sync.WaitGroup
	for me, f := range gateways {
		running.Go(func() { outcomes[me] = f.execute(txn(int64(me))...) })
	}
	running.Wait()
	for me, outcome := range outcomes {
		gateways[0].ok(outcome.Err)
		rows[me] = outcome.Rows
	}
	return rows
}

func transactionsAreSerializable(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	other := *f
	other.side = f.open()
	gateways := [2]*fixture{f, &other}
	rounds := func(from int64) {
		for a := from; a < from+20; a += 2 {
			// Each reads the key that the other writes, which holds first nothing and then a row.
			for balance := range int64(2) {
				rows := race(gateways, func(me int64) side.Txn {
					return side.Txn{f.op(record.Get, a+1-me, nil), f.op(record.Put, a+me, account(a+me, balance-1, ""))}
				})
				saw := func(me int64) bool { return bytes.Equal(rows[me][0], account(a+1-me, balance-1, "")) }
				f.require(saw(0) != saw(1), "in no serial order do the transactions read %q", rows)
			}
			// Each changes one row, and writes the other as it is.
			race(gateways, func(me int64) side.Txn {
				return side.Txn{f.op(record.Put, a, account(a, me, "")), f.op(record.Put, a+1, account(a+1, 1-me, ""))}
			})
			count, err := f.admin.Collection("accounts").CountDocuments(f.ctx, store.Doc("_id", store.Doc("$in", []int64{a, a + 1}), "balance", 1))
			f.require(err == nil && count == 1, "%d rows have the balance that each transaction gave to one (%v)", count, err)
		}
	}
	rounds(0)
	f.ok(f.admin.Collection(keylock.Collection).Drop(f.ctx))
	rounds(50)
	f.ok(f.admin.Collection(keylock.Spread).Drop(f.ctx))
	rounds(100)
	f.ok(f.side.Retire(f.ctx, true))
	f.config.Migration, f.attempt, other.attempt = "", 0, 0
	f.side, other.side = f.open(), f.open()
	rounds(200)
	// One gateway has heard of a later wave, which has found more shards.
	f.config.Placement.Shards += 3
	other.side = f.open()
	rounds(300)
	for _, name := range []string{keylock.Collection, keylock.Spread} {
		left, err := f.admin.Collection(name).CountDocuments(f.ctx, store.Doc("_id", store.Doc("$type", "long")))
		f.require(err == nil && left == 0, "%d locks are left in %s (%v)", left, name, err)
	}
}

// runLate runs a gateway's transaction on a snapshot from before meanwhile, and wants it to meet a lock.
func (f *fixture) runLate(late side.Txn, meanwhile func()) {
	f.Helper()
	_, err := f.side.Sessions.Transact(f.ctx, store.ForApplication, func(ctx context.Context) error {
		v, err := f.side.ReadView(ctx)
		f.ok(err)
		meanwhile()
		return f.side.NewGroup(&v.State, 1<<20).Execute(ctx, []side.Txn{late}, make([]side.Outcome, 1), false)
	})
	const writeConflict = 112
	f.require(session.Aborted(err) && store.HasCode(err, writeConflict), "got error %v, want a write conflict", err)
}

// A lock's holder has committed and left nothing, after the other transaction took its snapshot.
func lockOutlastsItsCommit(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	f.ok(f.execute(f.op(record.Put, 1, account(1, 0, ""))).Err)
	f.runLate(side.Txn{f.op(record.Delete, 2, nil)}, func() {
		f.ok(f.execute(f.op(record.Get, 2, nil), f.op(record.Put, 1, account(1, 0, ""))).Err)
	})
}

func writesKeepRetiredFields(t *testing.T, c *mongotest.Cluster) {
	old := newFixture(t, c).live()
	for id := range int64(4) {
		old.ok(old.execute(old.op(record.Put, id, account(id, 0, "kept"))).Err)
	}
	dropped := accountsWithoutNotes()
	dropped.Retired = []string{"note"}
	f := old.revised(dropped)
	row := func(id int64) record.Row { return record.NewRow(record.IntValue(id), record.IntValue(5)) }
	change := record.NewRow(record.Value{State: record.Unchanged}, record.IntValue(5))
	f.ok(f.execute(f.op(record.Add, 0, change), f.op(record.Update, 1, change), f.op(record.Put, 2, row(2)), f.op(record.Delete, 3, nil), f.op(record.Insert, 3, row(3))).Err)
	old.wantRows(account(0, 5, "kept"), account(1, 5, "kept"), account(2, 5, "kept"), record.NewRow(record.IntValue(3), record.IntValue(5), record.Value{}))
}
