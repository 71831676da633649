package mongo

import (
	"context"
	"slices"
	"strconv"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// stampedLog fails the test over a change that comes after a horizon which covers it.
type stampedLog struct {
	*fixture
	log side.Log
	side.LogBatch
}

func (f *fixture) openStamped(after, ended side.Position) *stampedLog {
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: after, Stamps: &side.Stamping{Ended: ended}})
	f.ok(err)
	f.Cleanup(log.Close)
	return &stampedLog{fixture: f, log: log}
}

func (l *stampedLog) readUntil(done func() bool) {
	l.Helper()
	for !done() {
		batch, err := l.log.Next(l.ctx)
		l.ok(err)
		l.require(!slices.ContainsFunc(batch.Changes, func(c side.Change) bool { return c.Order <= l.Horizon }), "a change came after its horizon")
		l.Changes, l.Through, l.Horizon = append(l.Changes, batch.Changes...), batch.Through, max(l.Horizon, batch.Horizon)
	}
}

func TestNoHorizonComesBetweenTheShardsOfATransaction(t *testing.T) {
	t.Parallel()
	const rows = 32
	c := mongotest.New(t, mongotest.Options{Shards: 2, Members: 3, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	f := newFixture(t, c).live()
	start, db := f.head(), f.entrances()[0]
	live := f.openStamped(start, start)
	ctx := f.begin(db)
	f.okay(db.Collection("other").CountDocuments(ctx, store.Doc())) // The first shard coordinates, and its own commit cannot be delayed. This is the home.
	f.ok(insertAll(ctx, db, make([]record.Row, rows)))
	late := f.delayCommit(time.Hour)
	committed := make(chan struct{})
	go func() {
		defer close(committed)
		_ = mongo.SessionFromContext(ctx).CommitTransaction(ctx) // the log shows that it has
	}()
	live.readUntil(func() bool { return len(live.Changes) > 0 })
	early, resumed := len(live.Changes), f.openStamped(live.Through, side.Position{})
	for _, l := range []*stampedLog{live, resumed} {
		l.readUntil(func() bool {
			return side.Stamp(l.Through.Commit).Time().Sub(live.Changes[0].Order.Time()) > time.Second
		})
		f.require(l.Horizon < live.Changes[0].Order, "a horizon covers a transaction that one shard has yet to log: live %t, %d changes (early %d), horizon %x order %x through %x start %x", l == live, len(l.Changes), early, l.Horizon, live.Changes[0].Order, l.Through.Commit, start.Commit)
	}

	late.Kill() // Its successor finds the transaction prepared.
	live.readUntil(func() bool { return live.Horizon >= live.Changes[0].Order })
	first, last := live.Changes[0], live.Changes[len(live.Changes)-1]
	f.require(len(live.Changes) == rows && last.Order == first.Order && last.Txn == first.Txn, "%d changes came, from %+v to %+v", len(live.Changes), first, last)
	resumed.readUntil(func() bool { return resumed.Horizon > 0 })
	f.require(len(resumed.Changes) == rows-early && resumed.Changes[0].Order <= resumed.Horizon, "a log that began between the shards gave a horizon there")
	<-committed
}

func TestABacklogHasAHorizonWhereOneWasNoted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, topologies["Sharded"])).live()
	start, db := f.head(), f.entrances()[0]
	f.ok(f.inserted(db, "accounts", -1)())
	f.ok(f.side.NoteHorizon(f.ctx))
	f.ok(f.inserted(db, "accounts", -2)())
	var rest []bson.D
	for id := range int64(10_000) {
		rest = append(rest, accountDocument(id))
	}
	f.okay(db.Collection("accounts").InsertMany(f.ctx, rest, options.InsertMany().SetOrdered(false)))
	end, l := f.head(), f.openStamped(start, start)
	l.readUntil(func() bool { return len(l.Changes) > 1 })
	f.require(l.Through.Before(end) && l.Changes[0].Order <= l.Horizon && l.Horizon < l.Changes[1].Order,
		"through %v of %v the horizon is %d, with stamps %d and %d", l.Through, end, l.Horizon, l.Changes[0].Order, l.Changes[1].Order)
}

// The cases take turns, since they hold back the cluster's commits.
func TestAMoveShowsNoLaterTransactionUnderItsStamp(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 3, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	t.Run("Update", func(t *testing.T) {
		m := newMover(t, c, false)
		m.moveUnder(func(ctx context.Context) error { return m.update(ctx, m.to, "$set", "note", "later") })
		m.wantWholeHorizons()
	})
	t.Run("Delete", func(t *testing.T) {
		m := newMover(t, c, false)
		m.moveUnder(m.on(mongo.NewDeleteOneModel().SetFilter(store.Doc("_id", int64(1), "balance", m.to))))
		m.wantWholeHorizons()
	})
}

// moveUnder moves the card. A second transaction writes it and adds another, commits before the move's delete is logged, and is logged after that.
func (m *mover) moveUnder(write func(context.Context) error) {
	sets := m.cluster.Sets
	holdCommits := func(mode string) {
		for _, set := range sets[1:] {
			m.okay(set.Members[0].Run(m.ctx, store.Doc("configureFailPoint", "hangBeforeCommitingTxn", "mode", mode)))
		}
	}
	var third int64
	for shard := ""; shard != sets[2].Name; {
		var err error
		third++
		shard, err = shape.ShardOf(m.ctx, m.cards, store.Doc("balance", third))
		m.ok(err)
	}
	committed := make(chan error, 1)
	m.commitLate(0, func() {
		ctx := m.begin(m.admin)
		m.ok(write(ctx))
		m.okay(m.cards.InsertOne(ctx, store.Doc("_id", int64(2), "balance", third, "note", "x", "extra", store.Doc("n", 0))))
		holdCommits("alwaysOn")
		go func() { committed <- mongo.SessionFromContext(ctx).CommitTransaction(ctx) }()
		for _, set := range sets[1:] {
			m.awaitOperation(append(store.Doc("shard", set.Name), call.Prepared...))
		}
	}, m.move)
	between := m.head()
	holdCommits("off")
	m.ok(<-committed)
	// This settles the move alone, so that a horizon could come between the two.
	m.okay(m.side.Control.InsertOne(m.ctx, store.Doc("_id", m.side.ID("settled", "")+strconv.FormatUint(between.Commit, 10))))
}

// wantWholeHorizons reads the log of moveUnder. Up to each horizon it must have all of the second transaction, or nothing.
func (m *mover) wantWholeHorizons() {
	end, l := m.head(), m.openStamped(m.start, m.start)
	l.readUntil(func() bool {
		rows := map[string]record.Row{string(m.key(1)): m.first}
		for _, change := range l.Changes {
			if change.Order <= l.Horizon {
				rows[string(change.Key)] = record.Merge(rows[string(change.Key)], change.Row)
			}
		}
		got := rows[string(m.key(1))]
		untouched := record.Matches(got, m.first) || record.Matches(got, card(1, m.to, "x", 0))
		m.require(untouched == (len(rows) == 1), "up to a horizon the cards are %q", rows)
		return l.Horizon >= side.Stamp(end.Commit)
	})
}
