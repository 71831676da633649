package mongo

import (
	"context"
	"reflect"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// mover has one card, sharded on its balance, which goes from the first shard to the second.
// Each write raises its extra.n or lengthens its note, so the order of its versions shows.
type mover struct {
	*fixture
	cards    *mongo.Collection
	from, to int64
	first    record.Row
	start    side.Position
}

func newMover(t *testing.T, c *mongotest.Cluster, everyVersion bool) *mover {
	return newMoverOf(t, c, cards("accounts"), mapping.TableRule{EveryVersion: everyVersion})
}

func newMoverOf(t *testing.T, c *mongotest.Cluster, table *record.Table, rule mapping.TableRule) *mover {
	rule.ShardKey = []string{"balance"}
	table.Columns[1].NotNull = true
	m := &mover{fixture: newFixture(t, c).remap(table, rule).live()}
	m.cards = m.admin.Collection("accounts")
	balanceOn := func(set int) int64 {
		for balance := int64(0); ; balance++ {
			shard, err := shape.ShardOf(m.ctx, m.cards, store.Doc("balance", balance))
			if m.ok(err); shard == c.Sets[set].Name {
				return balance
			}
		}
	}
	m.from, m.to = balanceOn(0), balanceOn(1)
	m.okay(m.cards.InsertOne(m.ctx, store.Doc("_id", int64(1), "balance", m.from, "note", "x", "extra", store.Doc("n", 0))))
	m.first, m.start = card(1, m.from, "x", 0), m.head()
	return m
}

// update changes the card that has a balance.
func (m *mover) update(ctx context.Context, balance int64, operator, field string, value any) error {
	_, err := m.cards.UpdateOne(ctx, store.Doc("_id", int64(1), "balance", balance), store.Doc(operator, store.Doc(field, value)))
	return err
}

func (m *mover) move(ctx context.Context) error {
	return m.update(ctx, m.from, "$set", "balance", m.to)
}

// on returns a step that sends a write to the cards.
func (m *mover) on(write mongo.WriteModel) func(context.Context) error {
	return func(ctx context.Context) error {
		_, err := m.cards.BulkWrite(ctx, []mongo.WriteModel{write})
		return err
	}
}

// commitLate runs a transaction, and holds back its commit on one shard until the other has committed and meanwhile has run.
func (m *mover) commitLate(late int, meanwhile func(), steps ...func(context.Context) error) {
	m.Helper()
	slow, quick := m.cluster.Sets[late].Members[0], m.cluster.Sets[1-late].Members[0]
	transactions := func(p *mongotest.Process, count string) int64 {
		status, err := p.Run(m.ctx, store.Doc("serverStatus", 1))
		m.ok(err)
		return status.Lookup("transactions", count).AsInt64()
	}
	before := transactions(quick, "totalPreparedThenCommitted")
	m.okay(slow.Run(m.ctx, store.Doc("configureFailPoint", "hangBeforeCommitingTxn", "mode", "alwaysOn")))
	committed := make(chan error, 1)
	go func() {
		committed <- m.cards.Database().Client().UseSession(m.ctx, func(ctx context.Context) error {
			_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, func(ctx context.Context) (any, error) {
				for _, step := range steps {
					if err := step(ctx); err != nil {
						return nil, err
					}
				}
				return nil, nil
			})
			return err
		})
	}()
	m.ok(retry.Until(m.ctx, func() (bool, error) { return transactions(quick, "totalPreparedThenCommitted") > before, nil }))
	meanwhile()
	m.head()
	m.require(transactions(slow, "currentPrepared") == 1, "the commit was not held back")
	m.okay(slow.Run(m.ctx, store.Doc("configureFailPoint", "hangBeforeCommitingTxn", "mode", "off")))
	m.ok(<-committed)
	m.ok(retry.Until(m.ctx, func() (bool, error) { return transactions(slow, "currentPrepared") == 0, nil }))
}

// wantVersions reads the log in runs of several lengths. The card must take these versions, in order.
func (m *mover) wantVersions(want ...record.Row) {
	m.Helper()
	for _, runEvents := range []int{0, 1} {
		got := m.versions(runEvents)
		m.require(slices.EqualFunc(got, want, record.Matches), "in runs of %d the card is\n%q, want\n%q", runEvents, got, want)
	}
}

func (m *mover) wantLast(want record.Row) {
	m.Helper()
	for _, runEvents := range []int{0, 1} {
		got := m.versions(runEvents)
		m.require(len(got) > 0 && record.Matches(want, got[len(got)-1]), "in runs of %d the card is\n%q, want it to end as\n%q", runEvents, got, want)
	}
}

// versions lists the rows that the log's changes make of the card, without repeats.
func (m *mover) versions(runEvents int) []record.Row {
	rows := []record.Row{m.first}
	for _, change := range m.readInRuns(m.start, runEvents, 0) {
		rows = append(rows, record.Merge(rows[len(rows)-1], change.Row))
	}
	return slices.CompactFunc(rows, record.Matches)[1:]
}

// wantNoMiss reads the log in runs of several lengths. No change may expect a card that the log has not given,
// or PostgreSQL would doubt its index. The last must expect one.
func (m *mover) wantNoMiss() {
	m.Helper()
	for _, runEvents := range []int{0, 1, 2, 3} {
		held, told := map[string]bool{string(m.key(1)): true}, false
		for i, change := range m.readInRuns(m.start, runEvents, 0) {
			key := string(change.Key)
			m.require(held[key] || !change.Existed, "in runs of %d, change %d expects a row that the log has not given", runEvents, i)
			held[key], told = change.Kind == side.Put && (held[key] || !change.Row.Partial()), change.Existed
		}
		m.require(told, "in runs of %d, the last change expects no row", runEvents)
	}
}

// The cases take turns, since they hold back the cluster's commits.
func TestDocumentThatMovesWhileAShardCommitsLate(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	note := func(m *mover, balance int64, text string) func(context.Context) error {
		return func(ctx context.Context) error { return m.update(ctx, balance, "$set", "note", text) }
	}
	t.Run("KeepsItsNextUpdate", func(t *testing.T) {
		m := newMover(t, c, false)
		m.commitLate(0, func() { m.ok(m.update(m.ctx, m.to, "$inc", "extra.n", 1)) }, m.move)
		m.ok(note(m, m.to, "xx")(m.ctx))
		m.wantLast(card(1, m.to, "xx", 1))
		m.loseSnapshots()
		m.wantLast(card(1, m.to, "xx", 1))
	})
	t.Run("IsNotOverwrittenByAStepOnItsOldShard", func(t *testing.T) {
		m := newMover(t, c, false)
		m.commitLate(0, func() { m.ok(note(m, m.to, "xxx")(m.ctx)) }, note(m, m.from, "xx"), m.move)
		m.wantLast(card(1, m.to, "xxx", 0))
		m.loseSnapshots()
		m.wantLast(card(1, m.to, "xxx", 0))
	})
	t.Run("KeepsItsVersionsInOrderIfTheOldShardIsLate", func(t *testing.T) {
		m := newMover(t, c, true)
		m.commitLate(0, func() { m.ok(note(m, m.to, "xxx")(m.ctx)) }, note(m, m.from, "xx"), m.move)
		m.ok(note(m, m.to, "xxxx")(m.ctx))
		want := []record.Row{card(1, m.to, "xx", 0), card(1, m.to, "xxx", 0), card(1, m.to, "xxxx", 0)}
		m.wantVersions(want...)
		m.loseSnapshots()
		got := m.versions(0)
		m.require(slices.EqualFunc(got, want, record.Matches), "past the snapshots the card is\n%q, want\n%q", got, want)
	})
	t.Run("KeepsItsVersionsInOrderIfTheNewShardIsLate", func(t *testing.T) {
		m := newMover(t, c, true)
		m.commitLate(1, func() {}, m.move, note(m, m.to, "xx"), note(m, m.to, "xxx"))
		m.wantVersions(card(1, m.to, "xxx", 0))
	})
	t.Run("IsDeletedOnlyInItsTurn", func(t *testing.T) {
		m := newMover(t, c, true)
		m.commitLate(0, func() {}, m.move)
		m.ok(note(m, m.to, "xx")(m.ctx))
		m.okay(m.cards.DeleteOne(m.ctx, store.Doc("_id", int64(1), "balance", m.to)))
		m.wantVersions(card(1, m.to, "x", 0), card(1, m.to, "xx", 0), nil)
	})
	t.Run("IsToldFromANewOnePastTheSnapshots", func(t *testing.T) {
		table := cards("accounts")
		table.Columns = append(table.Columns, record.Column{Name: "secret", Type: record.Text, Native: "text"})
		m := newMoverOf(t, c, table, mapping.TableRule{Columns: map[string]mapping.ColumnRule{"secret": {Exclude: true}}})
		insert := func(id, balance int64) func(context.Context) error {
			return m.on(mongo.NewInsertOneModel().SetDocument(store.Doc("_id", id, "balance", balance)))
		}
		remove := func(id, balance int64) func(context.Context) error {
			return m.on(mongo.NewDeleteOneModel().SetFilter(store.Doc("_id", id, "balance", balance)))
		}
		move := func(id, from, to int64) func(context.Context) error {
			return m.on(mongo.NewUpdateOneModel().SetFilter(store.Doc("_id", id, "balance", from)).SetUpdate(store.Doc("$set", store.Doc("balance", to))))
		}
		for id := range int64(6) {
			m.ok(insert(id+2, m.from)(m.ctx))
		}
		start := m.head()
		// 1 and 2 move there and back, with either half logged first. 3 moves and gets a twin, and 4 loses one twin and gets another.
		m.commitLate(0, func() {}, move(1, m.from, m.to), move(3, m.from, m.to))
		m.commitLate(1, func() {}, move(1, m.to, m.from), move(2, m.from, m.to), remove(6, m.from), insert(8, m.to))
		m.commitLate(0, func() {}, move(2, m.to, m.from), insert(6, m.to))
		// 5 is made anew outside any transaction, as 6 was by two, and then moves. 7 moves by a lone write.
		for _, write := range []func(context.Context) error{
			insert(3, m.from), insert(4, m.to), remove(4, m.to), insert(4, m.to), remove(4, m.to), remove(5, m.from), insert(5, m.from),
		} {
			m.ok(write(m.ctx))
		}
		for _, id := range []int64{5, 7} {
			m.okay(m.cards.UpdateOne(m.ctx, store.Doc("_id", id, "balance", m.from), store.Doc("$set", store.Doc("balance", m.to))))
		}
		m.loseSnapshots()
		for _, runEvents := range []int{0, 1} {
			var deleted []record.Key
			for _, change := range m.readInRuns(start, runEvents, 0) {
				if change.Kind == side.Delete {
					deleted = append(deleted, change.Key)
				}
			}
			m.require(reflect.DeepEqual(deleted, []record.Key{m.key(6), m.key(5)}), "in runs of %d the log deletes the keys %x", runEvents, deleted)
		}
	})
	t.Run("ExpectsOnlyRowsThatTheLogHasGiven", func(t *testing.T) {
		m := newMover(t, c, true)
		insert := func(id int64) func(context.Context) error {
			return m.on(mongo.NewInsertOneModel().SetDocument(store.Doc("_id", id, "balance", m.from, "note", "x", "extra", store.Doc("n", 0))))
		}
		set := func(id int64, field string, value any) func(context.Context) error {
			return func(ctx context.Context) error {
				_, err := m.cards.UpdateOne(ctx, store.Doc("_id", id, "balance", m.from), store.Doc("$set", store.Doc(field, value)))
				return err
			}
		}
		remove := func(id, balance int64) func(context.Context) error {
			return m.on(mongo.NewDeleteOneModel().SetFilter(store.Doc("_id", id, "balance", balance)))
		}
		// The log leaves out the inserts of these cards, or gives a delete before the last.
		m.commitLate(1, func() {}, insert(2), set(2, "balance", m.to))
		m.commitLate(0, func() {}, set(1, "extra.n", 1), insert(3), set(3, "note", "xx"), set(3, "extra.n", 1), insert(4), set(4, "extra.n", 1), remove(4, m.from), m.move)
		m.commitLate(0, func() { m.ok(remove(3, m.to)(m.ctx)) }, set(3, "balance", m.to))
		m.ok(remove(2, m.to)(m.ctx))
		m.wantNoMiss()
	})
	t.Run("GivesEachStepOfATransactionThatDoesNotMoveIt", func(t *testing.T) {
		m := newMover(t, c, true)
		other := func(ctx context.Context) error {
			_, err := m.cards.DeleteOne(ctx, store.Doc("_id", int64(2), "balance", m.to))
			return err
		}
		m.okay(m.cards.InsertOne(m.ctx, store.Doc("_id", int64(2), "balance", m.to, "note", "x", "extra", store.Doc("n", 0))))
		m.start = m.head()
		m.commitLate(1, func() {}, note(m, m.from, "xx"), note(m, m.from, "xxx"), other)
		// The last is the other card's delete.
		m.wantVersions(card(1, m.from, "xx", 0), card(1, m.from, "xxx", 0), nil)
	})
}
