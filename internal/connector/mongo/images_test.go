package mongo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/changelog"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// Each of the tellers has accounts of its own in every table, enough to lie on both shards.
const (
	tellers        = 4
	tellerAccounts = 16
)

// cards is accounts with a column that can be changed in part, which no partial row can say.
func cards(name string) *record.Table {
	t := accounts()
	t.Name, t.Columns = name, append(t.Columns, record.Column{Name: "extra", Type: record.JSONB})
	return t
}

func card(id, balance int64, note string, n int64) record.Row {
	return account(id, balance, note).Append(record.TextValue(fmt.Sprintf(`{"n": %d}`, n)))
}

func cardDocument(id int64) bson.D {
	return append(accountDocument(id), store.Doc("extra", store.Doc("n", 0))...)
}

func twoTables() []*record.Table {
	return []*record.Table{accounts(), cards("cards")}
}

// tell runs transactions across the shards until the function that it returns is
// called. Each adds 1 to some balances, and within the cards' extras, and then sets their notes to match.
func (f *fixture) tell() (commits *atomic.Int64, stop func()) {
	db := f.connect(f.database.AppURL)
	for _, t := range f.config.Tables {
		var documents []bson.D
		for id := range int64(tellers * tellerAccounts) {
			documents = append(documents, store.Doc("_id", id, "balance", int64(0), "note", "0", "extra", store.Doc("n", 0))[:len(t.Columns)])
		}
		f.okay(db.Collection(t.Collection).InsertMany(f.ctx, documents))
	}
	commits = new(atomic.Int64)
	var stopped atomic.Bool
	var group errgroup.Group
	for teller := range tellers {
		own := store.Doc("_id", store.Doc("$gte", teller*tellerAccounts, "$lt", (teller+1)*tellerAccounts))
		work := func(ctx context.Context) (result any, err error) {
			for step := range 2 {
				for _, t := range f.config.Tables {
					update := []any{store.Doc("$inc", store.Doc("balance", 1, "extra.n", 1)[:len(t.Columns)-2]), bson.A{store.Doc("$set", store.Doc("note", store.Doc("$toString", "$balance")))}}[step]
					if result, err = db.Collection(t.Collection).UpdateMany(ctx, own, update); err != nil {
						return nil, err
					}
				}
			}
			return result, nil
		}
		group.Go(func() error {
			return db.Client().UseSession(f.ctx, func(ctx context.Context) error {
				for ; !stopped.Load(); commits.Add(1) {
					if err := persist(ctx, func() error { _, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, work); return err }); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
	return commits, func() {
		stopped.Store(true)
		f.ok(group.Wait())
	}
}

func (f *fixture) awaitCommits(commits *atomic.Int64, more int64) {
	f.Helper()
	goal := commits.Load() + more
	f.ok(retry.Until(f.ctx, func() (bool, error) { return commits.Load() >= goal, nil }))
}

// wantEveryCommit checks that the changes give each version that the tellers
// committed, in order, and nothing else, and end with what is stored.
func (f *fixture) wantEveryCommit(changes []side.Change) {
	f.Helper()
	for _, t := range f.config.Tables {
		version := func(id, n int64) record.Row {
			return record.NewRow(card(id, n, fmt.Sprint(n), n).Values(nil, len(t.Columns))...)
		}
		stored, err := f.side.Scan(f.ctx, side.ScanRequest{Table: t, MaxBytes: 1 << 20})
		f.require(err == nil && len(stored.Entries) == tellers*tellerAccounts, "%d rows (%v)", len(stored.Entries), err)
		for id, entry := range stored.Entries {
			own := slices.DeleteFunc(slices.Clone(changes), func(c side.Change) bool { return c.Table != t || !slices.Equal(c.Key, entry.Key) })
			n, row := int64(0), version(int64(id), 0)
			for i, change := range own {
				// The steps within a transaction are no versions.
				if row = record.Merge(row, change.Row); i+1 < len(own) && own[i+1].Position.Commit == change.Position.Commit {
					continue
				}
				if i > 0 || !record.Matches(version(int64(id), 0), row) {
					n++
				}
				f.require(record.Matches(version(int64(id), n), row), "%s %d is %q at %v, want version %d", t.Name, id, row, change.Position, n)
			}
			f.require(n > 0 && record.Matches(version(int64(id), n), entry.Row), "%s %d ends at version %d, and holds %q", t.Name, id, n, entry.Row)
		}
	}
}

// With post-images on, such a shard never gets through its recovery.
func TestShardStartsAfterACrashAmidTransactions(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	f := newFixture(t, c, twoTables()...).copying().copied()
	f.ok(f.side.Rehearse(f.ctx))
	start := f.moveFence(side.Sealed)
	f.moveFence(side.Live)
	commits, stop := f.tell()
	f.awaitCommits(commits, 20)

	victim, survivor := c.Sets[0].Members[0], c.Sets[1].Members[0]
	holdDecisions := func(p *mongotest.Process, mode string) {
		f.okay(p.Run(f.ctx, store.Doc("configureFailPoint", "hangBeforeWritingDecision", "mode", mode)))
	}
	holdDecisions(victim, "alwaysOn")
	holdDecisions(survivor, "alwaysOn")
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		status, err := victim.Run(f.ctx, store.Doc("serverStatus", 1))
		return err == nil && status.Lookup("transactions", "currentPrepared").AsInt64() >= tellers, err
	}))
	f.okay(victim.Run(f.ctx, store.Doc("appendOplogNote", 1, "data", store.Doc("flush", 1), "writeConcern", store.Doc("w", "majority"))))
	victim.Kill()
	holdDecisions(survivor, "off")
	err := victim.Start(f.ctx)
	f.require(err == nil, "the shard did not start again: %v", err)

	f.awaitCommits(commits, 20)
	stop()
	f.wantEveryCommit(f.changesSince(start))
}

func TestShardedUpdates(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, Args: []string{"--setParameter", "orphanCleanupDelaySecs=0"}})
	for name, test := range map[string]func(*testing.T, *mongotest.Cluster){
		"GiveEveryCommitInRunsOfAnyLength": updatesGiveEveryCommit,
		"GiveWhatTheServerStored":          updatesGiveWhatWasStored,
		"OfLargeDocumentsComeInShortRuns":  largeUpdatesComeInShortRuns,
		"LoseImagesThatWereLeftOn":         rehearseTurnsImagesOff,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

// readInRuns reads the log up to the present, under lower limits.
func (f *fixture) readInRuns(after side.Position, runEvents, scoutKeys int) []side.Change {
	f.Helper()
	db := f.side.LogDatabase()
	db.RunEvents, db.ScoutKeys = runEvents, scoutKeys
	return f.readFrom(db, after)
}

func (f *fixture) readFrom(db *changelog.Database, after side.Position) (changes []side.Change) {
	f.Helper()
	head := f.head()
	log, err := db.Open(f.ctx, side.LogRequest{After: after})
	f.ok(err)
	defer log.Close()
	for after.Before(head) {
		batch, err := log.Next(f.ctx)
		f.ok(err)
		changes, after = append(changes, batch.Changes...), batch.Through
	}
	return changes
}

func updatesGiveEveryCommit(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, twoTables()...).live()
	start := f.head()
	commits, stop := f.tell()
	f.awaitCommits(commits, 100)
	f.moveChunk(1)
	f.awaitCommits(commits, 50)
	stop()
	byShard := f.changesSince(start)
	f.wantEveryCommit(byShard)
	f.wantEveryCommit(f.readInRuns(start, 61, 0))

	// A user who may not list the shards gets the router's own stream, whose positions are the same.
	f.require(f.readsByShard(), "the log reads one stream")
	f.require(!f.risksUnlistedShards(), "a user who may list the shards is a risk")
	f.okay(store.Durably(f.ctx, c.Admin.Database("admin"), store.Doc("revokePrivilegesFromRole", "tidemark_"+f.database.Name,
		"privileges", bson.A{store.Doc("resource", store.Doc("db", "config", "collection", "shards"), "actions", bson.A{"find"})})))
	f.ok(f.side.Routers.Refresh(f.ctx))
	f.require(!f.readsByShard(), "the log reads the shards apart")
	f.require(f.risksUnlistedShards(), "a user who may not list the shards is no risk")
	merged := f.changesSince(start)
	f.wantEveryCommit(merged)
	f.require(slices.EqualFunc(byShard, merged, func(a, b side.Change) bool {
		return a.Position == b.Position && a.Table == b.Table && slices.Equal(a.Key, b.Key)
	}), "the two ways of reading give other positions")
}

func (f *fixture) readsByShard() bool {
	f.Helper()
	log, err := f.side.OpenLog(f.ctx, side.LogRequest{After: f.head()})
	f.ok(err)
	defer log.Close()
	return log.(*changelog.Log).ByShard()
}

func randomUpdate(r *rand.Rand, n int32) any {
	path := "extra." + []string{"a", "a.b", "a.0", "list", "list.0", "list.4", "list.1.x", "list.2.0", "7", "7.1"}[r.IntN(10)]
	filler := strings.Repeat("f", 100) // keeps a pipeline's change smaller than a replacement
	value := []any{n, "text", nil, store.Doc("b", n, "f", filler), bson.A{filler, store.Doc("x", n), bson.A{n}, filler}}[r.IntN(5)]
	dotted := store.Doc("$setField", store.Doc("field", "a.b", "input", "$extra", "value", []any{n, "$$REMOVE"}[r.IntN(2)]))
	return []any{
		store.Doc("$set", store.Doc(path, value)),
		store.Doc("$set", store.Doc(path, value, "balance", int64(n))),
		store.Doc("$unset", store.Doc(path, 1)),
		store.Doc("$push", store.Doc(path, value)),
		store.Doc("$pop", store.Doc(path, 1)),
		store.Doc("$rename", store.Doc(path, "extra.moved")),
		bson.A{store.Doc("$set", store.Doc("extra.list", store.Doc("$slice", bson.A{"$extra.list", 2})))},
		bson.A{store.Doc("$set", store.Doc("extra", dotted))},
		bson.A{store.Doc("$set", store.Doc("extra", dotted)), store.Doc("$set", store.Doc("extra.a.b", -n))},
	}[r.IntN(9)]
}

func updatesGiveWhatWasStored(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, cards("accounts")).live()
	accounts, codec := f.entrances()[0].Collection("accounts"), f.side.CollectionOf(f.table).Codec
	start, r := f.head(), rand.New(rand.NewPCG(1, 2))
	var rows []record.Row
	for id := range int64(4) {
		document, err := bson.Marshal(append(accountDocument(id), store.Doc("extra", store.Doc("pad", noise[:2000]))...))
		f.ok(err)
		f.okay(accounts.InsertOne(f.ctx, document))
		row, err := codec.AppendRow(nil, document)
		f.ok(err)
		rows = append(rows, row)
	}
	for n := range int32(1000) {
		id := r.IntN(4)
		before, err := accounts.FindOne(f.ctx, store.Doc("_id", id)).Raw()
		f.ok(err)
		update := randomUpdate(r, n)
		if n%10 == 9 {
			update = store.Doc("$set", store.Doc("balance", int64(n)))
		}
		after, err := accounts.FindOneAndUpdate(f.ctx, store.Doc("_id", id), update, options.FindOneAndUpdate().SetReturnDocument(options.After)).Raw()
		if _, refused := errors.AsType[mongo.ServerError](err); refused || slices.Equal(before, after) {
			continue
		}
		f.ok(err)
		row, err := codec.AppendRow(nil, after)
		f.ok(err)
		rows = append(rows, row)
	}
	f.require(len(rows) > 300, "only %d updates changed anything", len(rows))
	f.wantLogged(f.changesSince(start), rows...)
}

func largeUpdatesComeInShortRuns(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, cards("accounts")).live()
	accounts, note := f.entrances()[0].Collection("accounts"), noise[:3<<20]
	f.okay(accounts.InsertOne(f.ctx, store.Doc("_id", int64(1), "balance", int64(0), "note", note, "extra", store.Doc("n", 0))))
	start := f.head()
	var rows []record.Row
	for n := range int64(64<<20/len(note) + 4) {
		f.okay(accounts.UpdateByID(f.ctx, 1, store.Doc("$inc", store.Doc("extra.n", 1))))
		rows = append(rows, card(1, 0, note, n+1))
	}
	// Each run begins with a read of one snapshot.
	db, runs := f.side.LogDatabase(), map[uint64]bool{}
	db.AtCommit = func(ctx context.Context, commit uint64, read func(context.Context) error) error {
		runs[commit] = true
		return f.side.AtCommit(ctx, commit, read)
	}
	f.wantLogged(f.readFrom(db, start), rows...)
	f.require(len(runs) > 1, "all the documents were held at once")
}

func rehearseTurnsImagesOff(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying().copied()
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("collMod", "accounts", "changeStreamPreAndPostImages", store.Doc("enabled", true))))
	f.ok(f.side.Rehearse(f.ctx))
	catalog, err := f.side.Catalog(f.ctx)
	f.require(err == nil && !catalog["accounts"].Options.Images.Enabled, "post-images are on (%v)", err)
}

// outliveSnapshots waits until the shards no longer hold the present.
func (f *fixture) outliveSnapshots() {
	f.Helper()
	const codeSnapshotTooOld = 239
	now := f.head()
	for _, set := range f.cluster.Sets {
		f.ok(retry.Until(f.ctx, func() (bool, error) {
			f.head()
			_, err := set.Members[0].Run(f.ctx, store.Doc("find", "system.version", "readConcern", store.Doc("level", "snapshot", "atClusterTime", changestream.TimestampOf(now.Commit))))
			return err != nil, store.Ignoring(err, codeSnapshotTooOld)
		}))
	}
}

// loseSnapshots lets the snapshots up to the present go, and keeps later ones.
func (f *fixture) loseSnapshots() {
	keep := func(window time.Duration) {
		for _, set := range f.cluster.Sets {
			f.okay(set.Members[0].Run(f.ctx, store.Doc("setParameter", 1, "minSnapshotHistoryWindowInSeconds", int32(window.Seconds()))))
		}
	}
	keep(0)
	f.outliveSnapshots()
	keep(time.Hour)
}

func TestUpdatesOlderThanAnySnapshot(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 2, CacheGiB: 0.25})
	// age returns the changes as they were read in time, and then lets their snapshots go.
	age := func(f *fixture, start side.Position) []side.Change {
		changes := f.changesSince(start)
		f.loseSnapshots()
		return changes
	}
	add := func(f *fixture, filter bson.D) {
		f.okay(f.admin.Collection("accounts").UpdateMany(f.ctx, filter, store.Doc("$inc", store.Doc("balance", 1, "extra.n", 1))))
	}
	twiceUpdated := func(t *testing.T, everyVersion bool) (*fixture, side.Position) {
		f := newFixture(t, c, cards("accounts"))
		f.table.EveryVersion = everyVersion
		f.live().okay(f.admin.Collection("accounts").InsertOne(f.ctx, cardDocument(1)))
		start := f.head()
		add(f, store.Doc())
		add(f, store.Doc())
		f.wantLogged(age(f, start), card(1, 1, "x", 1), card(1, 2, "x", 2))
		return f, start
	}

	t.Run("GiveEachKeysLastVersionInItsPlace", func(t *testing.T) {
		f := newFixture(t, c, cards("accounts")).live()
		accounts, start := f.admin.Collection("accounts"), f.head()
		var documents []bson.D
		for id := range int64(600) {
			documents = append(documents, cardDocument(id))
		}
		f.okay(accounts.InsertMany(f.ctx, documents))
		for every := 1; every < 6; every++ {
			add(f, store.Doc("_id", store.Doc("$mod", bson.A{every, 0})))
			f.okay(accounts.UpdateMany(f.ctx, store.Doc("_id", store.Doc("$mod", bson.A{every + 2, 1})), store.Doc("$inc", store.Doc("balance", 10))))
			f.okay(accounts.ReplaceOne(f.ctx, store.Doc("_id", every), store.Doc("balance", int64(100), "note", "replaced", "extra", store.Doc("n", 0))))
			f.okay(accounts.DeleteOne(f.ctx, store.Doc("_id", 10*every)))
		}
		exact := age(f, start)
		for _, maxKeys := range []int{0, 100} {
			late := f.readInRuns(start, 0, maxKeys)
			f.require(len(late) < len(exact), "nothing was overtaken")
			want, got := map[string]record.Row{}, map[string]record.Row{}
			for _, change := range exact {
				key := string(change.Key)
				if want[key] = record.Merge(want[key], change.Row); len(late) > 0 && late[0].Position == change.Position {
					f.require(slices.Equal(late[0].Key, change.Key) && record.Matches(late[0].Row, want[key]), "%q is not of the version at %v", late[0].Row, change.Position)
					got[key], late = record.Merge(got[key], late[0].Row), late[1:]
				}
			}
			f.require(len(late) == 0 && maps.EqualFunc(want, got, slices.Equal), "the changes do not end at the last versions")
		}
	})
	t.Run("AreAllGivenIfTheyHavePartialRows", func(t *testing.T) {
		f := newFixture(t, c)
		f.table.EveryVersion = true
		f.live().okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
		start := f.head()
		for range 2 {
			f.okay(f.admin.Collection("accounts").UpdateByID(f.ctx, 1, store.Doc("$inc", store.Doc("balance", 1))))
		}
		age(f, start)
		f.wantLoggedOver(account(1, 0, "x"), f.changesSince(start), account(1, 1, "x"), account(1, 2, "x"))
	})
	t.Run("SayWhatTheyWereLeftOutFor", func(t *testing.T) {
		f, start := twiceUpdated(t, false)
		before, _ := f.side.SkippedFor()
		late := f.changesSince(start)
		after, skips := f.side.SkippedFor()
		f.require(skips && before.Commit == 0 && len(late) == 1 && after == side.EndOf(late[0].Position.Commit), "got %+v, and skipped for %v and then %v", late, before, after)
	})
	t.Run("DoNotTurnADropIntoDeletes", func(t *testing.T) {
		f, start := twiceUpdated(t, false)
		f.ok(f.admin.Collection("accounts").Drop(f.ctx))
		changes := f.changesSince(start)
		f.require(len(changes) > 0 && changes[0].Kind == side.Truncate, "got %+v, want a truncate first", changes)
	})
	t.Run("AreLostHistoryForEveryVersionWithoutAStandby", func(t *testing.T) {
		f, start := twiceUpdated(t, true)
		_, err := f.readLog(start, f.head())
		f.require(errors.Is(err, side.ErrHistoryLost), "a version that is gone gave %v", err)
		risks, err := f.side.piecemealVersions(f.ctx)
		f.require(err == nil && len(risks) == 1, "such a table has the risks %v (%v)", risks, err)
	})
	t.Run("AreWorkedOutFromTheStandbyForEveryVersion", func(t *testing.T) { versionsAreRecalled(t, c) })
	t.Run("AreWorkedOutAcrossAMove", func(t *testing.T) { versionsOfAMovedDocumentAreRecalled(t, c) })
}
