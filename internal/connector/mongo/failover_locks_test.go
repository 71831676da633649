package mongo

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/keylock"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// In these tests the later transaction has yet to reach the shard whose primary changes, so it survives that.

// awayFromHome returns a live side, the number of a shard that is not the database's primary one, and that shard's failover.
func awayFromHome(t *testing.T, table *record.Table) (f *fixture, place int, failOver func()) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, Members: 2, CacheGiB: 0.25})
	f = newFixture(t, c, table).live()
	var database struct{ Primary string }
	f.ok(f.admin.Client().Database("config").Collection("databases").FindOne(f.ctx, store.Doc("_id", f.admin.Name())).Decode(&database))
	f.ok(f.side.Locks.Create(f.ctx))
	away := c.Sets[slices.IndexFunc(c.Sets, func(s *mongotest.ReplicaSet) bool { return s.Name != database.Primary })]
	place = slices.IndexFunc(placement.Samples(2), func(place int64) bool {
		plan, err := f.admin.RunCommand(f.ctx, store.Doc("explain", store.Doc("find", keylock.Spread, "filter", store.Doc("place", place)))).Raw()
		f.ok(err)
		return plan.Lookup("queryPlanner", "winningPlan", "shards", "0", "shardName").StringValue() == away.Name
	})
	return f, place, func() {
		f.ok(away.StepDown(f.ctx))
		f.okay(f.side.Note(f.ctx))
		// Other traffic has the new primary load its chunks, without which it would abort the transaction.
		for _, name := range []string{"accounts", keylock.Spread} {
			f.okay(f.side.DB.Collection(name).CountDocuments(f.ctx, store.Doc()))
		}
	}
}

func TestGatewaysLockOutlastsAFailover(t *testing.T) {
	f, place, failOver := awayFromHome(t, accounts())
	id := f.onShard(place)
	f.runLate(side.Txn{f.op(record.Delete, id, nil)}, func() {
		f.ok(f.execute(f.op(record.Get, id, nil), f.op(record.Put, -1, account(-1, 0, ""))).Err)
		failOver()
	})
}

// payments are keyed by an account and a number, and each of an account's has its own note.
func payments() *record.Table {
	t := accountsWithUniqueNotes(true)
	t.Key, t.Indexes[0].Columns = []int{0, 1}, []int{0, 2}
	return t
}

func TestGatewayTakesNoUniqueValueTwiceAcrossAFailover(t *testing.T) {
	f, place, failOver := awayFromHome(t, payments())
	pay := func(number int64) record.Op {
		row := account(placement.Samples(2)[place], number, "once")
		return record.Op{Kind: record.Insert, Table: f.table, Key: f.table.AppendKeyOf(nil, row), Row: row}
	}
	f.runLate(side.Txn{pay(2)}, func() {
		f.ok(f.execute(pay(1)).Err)
		failOver()
	})
	f.require(errors.Is(f.execute(pay(2)).Err, side.ErrInvalid), "the next try was not refused")
}

// No command of this transaction or its rival is Tidemark's.
func TestPlainDriverTakesNoUniqueValueTwiceAcrossAFailover(t *testing.T) {
	f, place, failOver := awayFromHome(t, payments())
	pay := func(ctx context.Context, number int64) error {
		_, err := f.side.DB.Collection("accounts").InsertOne(ctx, store.Doc("_id", store.Doc("id", placement.Samples(2)[place], "balance", number), "note", "once"))
		return err
	}
	_, err := f.side.Sessions.Transact(f.ctx, store.ForApplication, func(ctx context.Context) error {
		f.okay(f.side.DB.Collection("other").CountDocuments(ctx, store.Doc()))
		f.ok(pay(f.ctx, 1))
		failOver()
		return pay(ctx, 2)
	})
	var verdict error
	if err == nil {
		verdict = errors.New("both payments were taken")
	}
	knownbug.Expect(t, "MongoDB's unique index takes a value twice across a shard's failover", "both payments", verdict)
}
