package mongo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// updates are changes of rows that the source had before.
func (f *fixture) updates(rows []record.Row) []side.Change {
	changes := f.puts(rows)
	for i := range changes {
		changes[i].Existed = true
	}
	return changes
}

// inserts are changes of rows that the source did not have before.
func (f *fixture) inserts(rows []record.Row) []side.Change {
	changes := f.puts(rows)
	for i := range changes {
		changes[i].Inserted = true
	}
	return changes
}

// groupsSent counts the groups that the shards have parsed, by an operator that nothing else uses.
func (f *fixture) groupsSent() int64 {
	return f.shardsCount("metrics", "operatorCounters", "expressions", "$indexOfArray")
}

func (f *fixture) shardsCount(counter ...string) (count int64) {
	f.Helper()
	for _, set := range f.cluster.Sets {
		status, err := set.Members[0].Run(f.ctx, store.Doc("serverStatus", 1))
		f.ok(err)
		count += status.Lookup(counter...).AsInt64()
	}
	return count
}

// applyGrouped applies a batch that must be tried in groups.
func (f *fixture) applyGrouped(changes ...side.Change) error {
	f.Helper()
	f.side = f.open() // Its collections are not resting.
	before := f.groupsSent()
	err := f.apply(changes...)
	f.require(f.groupsSent() > before, "the batch had no group, and gave %v", err)
	return err
}

// wantDocuments checks that the first table holds, byte for byte, what the mapping makes of these rows.
func (f *fixture) wantDocuments(rows []record.Row) {
	f.Helper()
	found, err := f.admin.Collection(f.table.Collection).Find(f.ctx, store.Doc())
	stored, err := store.All[bson.Raw](f.ctx, found, err)
	f.ok(err)
	f.require(len(stored) == len(rows), "there are %d documents, want %d", len(stored), len(rows))
	codec := mapping.NewCodec(f.table)
	for _, row := range rows {
		want, err := codec.AppendDocument(nil, row)
		f.ok(err)
		id := bson.Raw(want).Lookup("_id")
		i := slices.IndexFunc(stored, func(d bson.Raw) bool { return d.Lookup("_id").Equal(id) })
		f.require(i >= 0, "no document has the _id %s", id)
		f.require(bytes.Equal(stored[i], want), "got %s, want %s", stored[i], bson.Raw(want))
	}
}

// Every value follows every other under some key, beside a long one that makes the server log only the difference.
func groupsKeepValues(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, &record.Table{Name: "odd", Key: []int{0}, Columns: []record.Column{
		{Name: "id", Type: record.Text}, {Name: "text", Type: record.Text}, {Name: "real", Type: record.Float64},
		{Name: "tree", Type: record.JSONB}, {Name: "long", Type: record.Text},
	}}).copying().copied()
	texts := []string{"$_id", "$$ROOT", "$$REMOVE", "$", ""}
	reals := []float64{0, math.Copysign(0, -1), math.NaN(), 1, math.Inf(-1)}
	trees := []string{
		`{"a": 1}`, `{"a": 1.0}`, `{"a": 1.00}`, `{"a": 5000000000}`, `{"a": null}`, `{}`, `[]`, `"$long"`, `["$text", {"$add": [1, 2]}]`,
		`{"$literal": 1}`, `{"$set": {"a": "$$NOW"}}`, `{"a": {"b": 1}, "a.b": 2}`, `{"": 1, "0": [1]}`, `{"$id": 1, "$ref": 2}`,
	}
	rowsAt := func(pick func(i int) int) (rows []record.Row) {
		for i := range len(trees) * len(trees) {
			n := pick(i)
			rows = append(rows, record.NewRow(record.TextValue(fmt.Sprint("$", i)), record.TextValue(texts[n%len(texts)]),
				record.FloatValue(reals[n%len(reals)]), record.TextValue(trees[n]), record.TextValue(noise[:500])))
		}
		return rows
	}
	before, after := rowsAt(func(i int) int { return i / len(trees) }), rowsAt(func(i int) int { return i % len(trees) })
	f.ok(f.apply(f.puts(before)...))
	start := f.head()
	f.ok(f.applyGrouped(f.updates(after)...))
	f.wantDocuments(after)

	// The follower sees another's write, and none of the group's.
	id := store.Doc("_id", "$1")
	f.okay(f.admin.Collection(f.table.Collection).UpdateOne(f.ctx, id, store.Doc("$set", store.Doc("text", "foreign")), options.UpdateOne().SetBypassDocumentValidation(true)))
	seen := f.changesSince(start)
	f.require(len(seen) == 1 && bytes.Equal(seen[0].Key, f.put(after[1]).Key), "the log has %d changes, want the one foreign write", len(seen))
}

// The stored documents have equal values, but in another order, of other types, and beside a field of no column.
func groupsReplaceWholeDocuments(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying().copied()
	var rows []record.Row
	var stored []bson.D
	for id := range int64(60) {
		rows = append(rows, account(id, 7, noise[:500]))
		stored = append(stored, [][]bson.E{
			store.Doc("_id", id, "note", noise[:500], "balance", int64(7)),
			store.Doc("_id", id, "balance", int32(7), "note", noise[:500]),
			store.Doc("_id", id, "balance", 7.0, "note", noise[:500]),
			store.Doc("_id", id, "balance", int64(7), "other", 1, "note", noise[:500]),
		}[id%4])
	}
	f.okay(f.admin.Collection(f.table.Collection).InsertMany(f.ctx, stored, options.InsertMany().SetBypassDocumentValidation(true)))
	f.ok(f.applyGrouped(f.updates(rows)...))
	f.wantDocuments(rows)
}

// In the copy, some keys hold a row, one a marker and some nothing. No later load may win over any of them.
func shortGroupsBecomeUpserts(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	before, after := manyAccounts(1200, 1), manyAccounts(1200, 2)
	f.okay(f.side.Load(f.ctx, f.loadOf(before[3:]...)))
	f.ok(f.apply(f.delete(f.key(1100))))
	f.ok(f.applyGrouped(f.updates(after)...))
	f.okay(f.side.Load(f.ctx, f.loadOf(before...)))
	f.copied().wantDocuments(after)
}

func refusedGroupsNameTheRow(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Indexes = []record.Index{{Name: "one_note", Columns: []int{2}, Unique: true}}
	f := newFixture(t, c, table).copying().copied()
	rows := manyAccounts(60, 1)
	f.ok(f.apply(f.puts(rows)...))
	clash := manyAccounts(59, 2)
	clash[20] = account(20, 2, "note59")
	f.wantRejected(f.applyGrouped(f.updates(clash)...), f.key(20))
	f.wantDocuments(rows)

	rows[10], rows[11] = account(10, 1, "note11"), account(11, 1, "note10")
	f.ok(f.applyGrouped(f.updates(rows)...))
	f.wantDocuments(rows)
}

// One shard refuses the second group, which spans both. The other then refuses the first.
func refusedGroupsCrashNoRouter(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, accountsAndRates()...).copying().copied()
	changes := slices.DeleteFunc(f.updates(manyAccounts(100, 1)), func(c side.Change) bool { return f.side.CollectionOf(c.Table).Place.Shard(c.Key) == 0 })
	f.table = f.config.Tables[1]
	changes = append(changes, f.updates(manyAccounts(100, 1))...)
	f.ok(f.apply(changes...))
	for i, c := range changes {
		changes[i].Row = account(c.Row.Values(nil, 3)[0].Int(), 2, "")
	}
	for _, table := range f.config.Tables {
		f.run(f.admin, "collMod", table.Collection, "validator", store.Doc("balance", 1))
	}
	for _, slow := range c.Sets {
		f.side = f.open() // Its collections are not resting.
		_, err := f.side.Sessions.Transact(f.ctx, store.ForMigration, func(ctx context.Context) error {
			f.okay(slow.Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", store.Doc("times", 1),
				"data", store.Doc("failCommands", bson.A{"bulkWrite"}, "failInternalCommands", true, "blockConnection", true, "blockTimeMS", 500))))
			writes := documents.Bulk{AnyOrder: true, Hopeful: true}
			for _, c := range changes {
				writes.PutAgain(f.side.CollectionOf(c.Table).Collection, c.Key, c.Row)
			}
			return writes.Send(ctx, true)
		})
		f.require(errors.Is(err, documents.ErrHopeFailed), "the groups gave %v", err)
	}
}

func groupsKeepToTheirShard(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying().copied()
	rows := manyAccounts(2000, 2)
	f.replay(f.puts(manyAccounts(2000, 1))...)
	spanning, groups := f.twoPhaseCommits(), f.groupsSent()
	f.replay(f.updates(rows)...)
	f.require(f.groupsSent() > groups && f.twoPhaseCommits() == spanning, "%d groups, and %d transactions that spanned shards", f.groupsSent()-groups, f.twoPhaseCommits()-spanning)
	f.wantDocuments(rows)
}

func newRowsAreInserted(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying().copied()
	rows, start := manyAccounts(500, 1), f.head()
	spanning, before := f.twoPhaseCommits(), f.shardsCount("opcounters", "insert")
	f.replay(f.inserts(rows)...)
	inserted := f.shardsCount("opcounters", "insert") - before
	f.require(inserted >= 500 && f.twoPhaseCommits() == spanning, "%d inserts, and %d transactions that spanned shards", inserted, f.twoPhaseCommits()-spanning)
	f.wantDocuments(rows)
	f.require(len(f.changesSince(start)) == 0, "replay's inserts pass for another's")
}

// In the copy one new key holds a row and one a marker. Later a new row has another's unique value.
func refusedInsertsBecomeUpserts(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Indexes = []record.Index{{Name: "one_note", Columns: []int{2}, Unique: true}}
	f := newFixture(t, c, table).copying()
	before, after := manyAccounts(10, 1), manyAccounts(10, 2)
	f.okay(f.side.Load(f.ctx, f.loadOf(before[3])))
	f.ok(f.apply(f.delete(f.key(7))))
	f.ok(f.apply(f.inserts(after)...))
	f.okay(f.side.Load(f.ctx, f.loadOf(before...)))
	f.copied().wantDocuments(after)

	f.side = f.open() // Its collection is not resting.
	f.wantRejected(f.apply(f.inserts([]record.Row{account(20, 1, "free"), account(21, 1, "note5")})...), f.key(21))
	f.wantDocuments(after)
}

// BenchmarkNewRows adds 400 rows to one shard in each batch, four to each table. Only a row that the log calls new is inserted.
func BenchmarkNewRows(b *testing.B) {
	f, next := groupsFixture(b), groupsTableRows
	for _, inserted := range []bool{false, true, false, true} {
		b.Run(fmt.Sprintf("inserted=%t", inserted), func(b *testing.B) {
			changes := make([]side.Change, b.N)
			for i := range changes {
				f.table, next = f.config.Tables[i/4%len(f.config.Tables)], next+1
				changes[i] = f.put(benchRow(next, 1, 250))
				changes[i].Inserted = inserted
			}
			f.measure(b, func() { f.benchReplay(changes, groupsBatchRows) })
		})
	}
}

const groupsBatchRows, groupsTableRows = 400, 2000

// groupsFixture has 100 copied tables on one shard.
func groupsFixture(b *testing.B) *fixture {
	var tables []*record.Table
	for i := range 100 {
		tables = append(tables, accounts())
		tables[i].Name = fmt.Sprint("accounts", i)
	}
	f := newFixture(b, mongotest.New(b, mongotest.Options{Shards: 1, CacheGiB: 2}), tables...).copying()
	for _, f.table = range f.config.Tables {
		f.benchLoad(groupsTableRows, 250)()
	}
	return f.copied()
}

// BenchmarkGroups updates 400 rows of one shard in each batch, so many of them in each table. Only a row that existed joins a group.
func BenchmarkGroups(b *testing.B) {
	f := groupsFixture(b)
	tables, version := f.config.Tables, 0
	for _, each := range []int{4, 8, 16, 50} {
		for _, grouped := range []bool{false, true, false, true} {
			b.Run(fmt.Sprintf("rows=%d/grouped=%t", each, grouped), func(b *testing.B) {
				version++
				changes := make([]side.Change, b.N)
				for i := range changes {
					f.table = f.config.Tables[i/each%len(tables)]
					changes[i] = f.put(benchRow((i/each/len(tables)*each+i%each)*7%groupsTableRows, version, 250))
					changes[i].Existed = grouped
				}
				f.measure(b, func() { f.benchReplay(changes, groupsBatchRows) })
			})
		}
	}
}
