package mongo

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestDocuments(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"SpansHideNoDocument":          spansHideNoDocument,
		"OversizedRowsAreNamed":        oversizedRowsAreNamed,
		"IDsOfEveryTypeAreFound":       foreignIDsAreFound,
		"UniqueIndexesAreSQLs":         uniqueIndexesAreSQLs,
		"IndexErrorsQuoteNoValues":     indexErrorsQuoteNoValues,
		"ShardKeyIsPartOfTheID":        shardKeyWithinID,
		"LoadFindsScatteredCollisions": loadFindsScatteredCollisions,
	})
}

func oversizedRowsAreNamed(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	huge, large := account(1, 0, strings.Repeat("w", 20_000_000)), account(3, 0, strings.Repeat("w", 16<<20-100))
	_, err := f.side.Load(f.ctx, f.loadOf(account(2, 0, "x"), huge))
	f.wantRejected(err, f.key(1))
	f.wantRejected(f.apply(f.put(account(2, 0, "x")), f.put(huge)), f.key(1))
	f.wantRows()
	f.okay(f.side.Load(f.ctx, f.loadOf(account(2, 0, "x"), large)))
	f.ok(f.apply(f.put(account(4, 0, "x")), f.put(account(3, 1, strings.Repeat("v", 16<<20-100)))))
	f.ok(f.apply(f.put(large)))
	f.wantRows(account(2, 0, "x"), large, account(4, 0, "x"))
}

func foreignIDsAreFound(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying().copied()
	ids := bson.A{
		bson.MinKey{}, nil, 1.5, "text", store.Doc("b", 1, "a", 2), store.Doc("a", 2, "b", 1), bson.Binary{Data: []byte{1}},
		bson.NewObjectID(), true, bson.DateTime(5), bson.Timestamp{T: 1, I: 1}, bson.MaxKey{},
	}
	start := f.head()
	for _, id := range ids {
		f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", id)))
	}
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", int64(7), documents.MarkField, true)))
	f.ok(f.apply(f.put(account(1, 1, "x"))))
	ranges, err := f.side.Split(f.ctx, f.table, side.Range{}, 5)
	f.require(err == nil && len(ranges) == 5, "Split gave %d ranges and error %v", len(ranges), err)
	var keys []record.Key
	var deletes []side.Change
	for _, r := range ranges {
		for _, entry := range f.scan(r, 1) {
			if entry.Problem != "" {
				keys, deletes = append(keys, entry.Key), append(deletes, f.delete(entry.Key))
			}
		}
	}
	f.require(len(keys) == len(ids)+1, "the scan found %d unfit documents, want %d", len(keys), len(ids)+1)
	entries, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table, Keys: keys})
	f.ok(err)
	changes := f.changesSince(start)
	for _, entry := range entries {
		f.require(entry.Problem != "", "Lookup misses key %q", entry.Key)
		logged := slices.ContainsFunc(changes, func(c side.Change) bool { return c.Kind == side.Unfit && slices.Equal(c.Key, entry.Key) })
		f.require(logged, "the log has no unfit change of key %q", entry.Key)
	}
	f.ok(f.apply(deletes...))
	f.wantRows(account(1, 1, "x"))
}

func uniqueIndexesAreSQLs(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Columns[1].Type, table.EveryVersion = record.Timestamp, true
	table.Indexes = []record.Index{{Name: "at", Columns: []int{1}, Unique: true}, {Name: "note", Columns: []int{2}}, {Name: "again", Columns: []int{2}}}
	f := newFixture(t, c, table).copying()
	null := func(id int64) record.Row { return record.NewRow(record.IntValue(id), record.Value{}, record.Value{}) }
	// Two nulls, and two times within one millisecond.
	f.okay(f.side.Load(f.ctx, f.loadOf(account(1, 1001, "a"), account(2, 1002, "b"), null(3), null(4))))
	f.copied()
	indexes, err := f.admin.Collection("accounts").Indexes().ListSpecifications(f.ctx)
	f.require(err == nil && len(indexes) == 4, "got %d indexes and error %v, want _id, at, its twin and note", len(indexes), err)
	at := func(id, micros int64) side.Change {
		return f.put(record.NewRow(record.IntValue(id), record.IntValue(micros), record.Value{State: record.Unchanged}))
	}
	f.ok(f.apply(at(1, 1002), at(2, 7), at(2, 1001), at(9, 1001)))
	f.wantRejected(f.apply(at(3, 1001)), f.key(3))
	f.wantRows(account(1, 1002, "a"), account(2, 1001, "b"), null(3), null(4))

	f.moveFence(side.Sealed, side.Live)
	put := func(row record.Row) side.Txn {
		return side.Txn{{Kind: record.Put, Table: f.table, Key: f.table.AppendKeyOf(nil, row), Row: row}}
	}
	outcomes := f.side.Execute(f.ctx, f.attempt, []side.Txn{put(null(5)), put(account(6, 1001, "c")), put(null(7))})
	f.ok(errors.Join(outcomes[0].Err, outcomes[2].Err))
	f.require(errors.Is(outcomes[1].Err, side.ErrInvalid), "a duplicate value gave %v", outcomes[1].Err)
}

func indexErrorsQuoteNoValues(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Indexes = []record.Index{{Name: "note", Columns: []int{2}, Unique: true}}
	f := newFixture(t, c, table).copying()
	f.okay(f.side.Load(f.ctx, f.loadOf(account(1, 0, "secret"), account(2, 0, "secret"))))
	err := f.moveGates(side.GateClosed).side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 1, Step: side.GateClean})
	f.wantText(err, "accounts", `the index "note" cannot be built`)
	f.require(!strings.Contains(err.Error(), "secret"), "the error quotes a value: %v", err)
}

func shardKeyWithinID(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Key = []int{0, 1}
	f := newFixture(t, c)
	var problems []side.Problem
	f.config.Tables, problems = mapping.Apply([]*record.Table{table}, mapping.Rules{"accounts": {ShardKey: []string{"id"}}})
	f.ok(store.Refusal(problems))
	f.table, f.side = f.config.Tables[0], f.open()
	var rows []record.Row
	for n := range int64(40) {
		rows = append(rows, account(n/2, n, "x"))
	}
	f.copying().ok(f.apply(f.put(rows[0]), f.delete(f.put(rows[39]).Key)))
	discarded, err := f.side.Load(f.ctx, f.loadOf(rows...))
	f.require(err == nil && discarded == 2, "Load discarded %d rows, with error %v", discarded, err)
	f.copied().wantRows(rows[:39]...)
	found, err := f.admin.Collection("accounts").Aggregate(f.ctx, bson.A{store.Doc("$collStats", store.Doc("count", store.Doc())), store.Doc("$match", store.Doc("count", store.Doc("$gt", 0)))})
	shards, err := store.All[bson.Raw](f.ctx, found, err)
	f.require(err == nil && len(shards) == len(c.Sets), "the rows are on %d of %d shards (%v)", len(shards), len(c.Sets), err)
}

func loadFindsScatteredCollisions(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	var even, thirds []record.Row
	for id := range int64(12_000) {
		if id%2 == 0 {
			even = append(even, account(id, 0, "x"))
		}
		if id%3 == 0 {
			thirds = append(thirds, account(id, 0, "x"))
		}
	}
	f.okay(f.side.Load(f.ctx, f.loadOf(even...)))
	discarded, err := f.side.Load(f.ctx, f.loadOf(thirds...))
	f.require(err == nil && discarded == 2000, "Load discarded %d rows, with error %v", discarded, err)
	f.require(len(f.scan(side.Range{}, 1<<20)) == 8000, "rows are missing")
}

func TestLog(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"GivesEachUpdatesOwnImage":   logGivesOwnImages,
		"JoinsAnOversizedEvent":      logJoinsOversizedEvent,
		"ShowsTheMigratorTampering":  logShowsTampering,
		"ReportsARenameEitherWay":    logReportsRename,
		"ReadsABacklogInOrderAndAll": logReadsBacklog,
	})
}

func (f *fixture) wantLogged(changes []side.Change, rows ...record.Row) {
	f.Helper()
	f.wantLoggedOver(nil, changes, rows...)
}

// wantLoggedOver is wantLogged for a key whose first change may be partial, and which held first until then.
func (f *fixture) wantLoggedOver(first record.Row, changes []side.Change, rows ...record.Row) {
	f.Helper()
	f.require(len(changes) == len(rows), "got %d changes, want %d", len(changes), len(rows))
	before := map[string]record.Row{}
	for i, change := range changes {
		base, seen := before[string(change.Key)]
		if before[string(change.Key)] = rows[i]; !seen {
			base = first
		}
		f.require(record.Matches(rows[i], record.Merge(base, change.Row)), "change %d is %.80q (%s), want %.80q", i, change.Row, change.Problem, rows[i])
	}
}

func logGivesOwnImages(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	accounts, start := f.entrances()[0].Collection("accounts"), f.head()
	add := func() { f.okay(accounts.UpdateByID(f.ctx, 1, store.Doc("$inc", store.Doc("balance", 1)))) }
	f.okay(accounts.InsertOne(f.ctx, accountDocument(1)))
	add()
	add()
	f.okay(accounts.DeleteOne(f.ctx, store.Doc("_id", 1)))
	f.wantLogged(f.changesSince(start), account(1, 0, "x"), account(1, 1, "x"), account(1, 2, "x"), nil)

	f.ok(f.side.SetImages(f.ctx, false))
	again := f.head()
	f.okay(accounts.InsertOne(f.ctx, accountDocument(1)))
	add()
	f.wantLogged(f.changesSince(again), account(1, 0, "x"), account(1, 1, "x"))
	f.okay(accounts.UpdateByID(f.ctx, 1, store.Doc("$set", store.Doc("other", 1))))
	f.okay(accounts.UpdateByID(f.ctx, 1, store.Doc("$unset", store.Doc("other", 1))))
	if f.side.Sharded() { // where Tidemark does without the server's images
		f.wantLogged(f.changesSince(again), account(1, 0, "x"), account(1, 1, "x"), nil, account(1, 1, "x"))
	} else {
		_, err := f.readLog(start, f.head())
		f.require(errors.Is(err, side.ErrHistoryLost), "an update with no image gave %v", err)
	}
	f.ok(f.side.RenewLog(f.ctx, 0))
	start = f.head()
	add()
	f.wantLoggedOver(account(1, 1, "x"), f.changesSince(start), account(1, 2, "x"))
}

func logJoinsOversizedEvent(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	accounts := f.entrances()[0].Collection("accounts")
	f.okay(accounts.InsertOne(f.ctx, accountDocument(1)))
	start := f.head()
	var rows []record.Row
	for _, note := range []string{strings.Repeat("a", 9<<20), strings.Repeat("b", 9<<20), strings.Repeat("c", 16<<20-100), "small"} {
		f.okay(accounts.UpdateByID(f.ctx, 1, store.Doc("$set", store.Doc("note", note))))
		rows = append(rows, account(1, 0, note))
	}
	f.wantLoggedOver(account(1, 0, "x"), f.changesSince(start), rows...)
}

func logShowsTampering(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	start := f.head()
	f.ok(f.apply(f.put(account(1, 0, "x"))))
	f.okay(f.admin.Collection("other").InsertOne(f.ctx, accountDocument(2)))
	f.okay(f.side.DB.Collection("accounts").UpdateByID(f.ctx, 1, store.Doc("$inc", store.Doc("balance", 5))))
	f.wantLoggedOver(account(1, 0, "x"), f.changesSince(start), account(1, 5, "x"))
}

func logReportsRename(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	start := f.head()
	for _, names := range [][2]string{{".accounts", ".aside"}, {".aside", ".further"}, {".further", ".accounts"}} {
		f.okay(store.Durably(f.ctx, c.Admin.Database("admin"), store.Doc("renameCollection", f.database.Name+names[0], "to", f.database.Name+names[1])))
	}
	changes := f.changesSince(start)
	f.require(len(changes) == 2 && changes[0].Kind == side.Truncate && changes[1].Kind == side.Truncate, "got changes %v, want two truncates", changes)
}

// logReadsBacklog has enough events, alone and sharing cluster times, for several windows.
func logReadsBacklog(t *testing.T, c *mongotest.Cluster) {
	const rows, rounds = 5000, 5
	f := newFixture(t, c).live()
	accounts, start := f.entrances()[0].Collection("accounts"), f.head()
	var inserts []mongo.WriteModel
	for id := range int64(rows) {
		inserts = append(inserts, mongo.NewInsertOneModel().SetDocument(accountDocument(id)))
	}
	f.okay(accounts.BulkWrite(f.ctx, inserts, options.BulkWrite().SetOrdered(false)))
	for range rounds {
		f.okay(accounts.UpdateMany(f.ctx, store.Doc(), store.Doc("$inc", store.Doc("balance", 1))))
	}
	changes, versions := f.changesSince(start), map[string]int64{}
	f.require(len(changes) == rows*(rounds+1), "got %d changes, want %d", len(changes), rows*(rounds+1))
	for i, change := range changes {
		f.require(i == 0 || changes[i-1].Position.Before(change.Position), "change %d is out of order", i)
		f.require(change.Row.Values(nil, 2)[1].Int() == versions[string(change.Key)], "change %d skips or repeats a version", i)
		versions[string(change.Key)]++
	}
	rest := f.changesSince(changes[777].Position)
	same := slices.EqualFunc(rest, changes[778:], func(a, b side.Change) bool { return a.Position == b.Position && slices.Equal(a.Row, b.Row) })
	f.require(same, "the log differs when it is opened again")
}
