package mongo

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// The cases take turns, since they count the cluster's transactions and move its data.
func TestPlacement(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Shards: 4, FailPoints: true})
	for _, p := range c.Processes() {
		if _, err := p.Run(t.Context(), store.Doc("setParameter", 1, "reshardingMinimumOperationDurationMillis", 0, "reshardingDelayBeforeRemainingOperationTimeQueryMillis", 0)); err != nil && !slices.Contains(c.Routers, p) {
			t.Fatal(err)
		}
	}
	for name, test := range map[string]func(*testing.T, *mongotest.Cluster){
		"HashesAreMongoDBs":                   hashesAreMongoDBs,
		"LoadsAndBatchesStayOnOneShard":       loadsAndBatchesStayOnOneShard,
		"ALoadNeedsNoOtherShard":              loadNeedsNoOtherShard,
		"ALargeTableGetsItsShardIndexLast":    largeTableGetsItsShardIndexLast,
		"MarkersLastTwoRounds":                markersLastTwoRounds,
		"MarkersOfAnEarlierReleaseGo":         markersOfAnEarlierReleaseGo,
		"ReplayPassesOverATableBeforeItsTurn": replayPassesOverATableBeforeItsTurn,
		"AStagedTableLands":                   stagedTableLands,
		"AMisdealtStagingIsMadeAgain":         misdealtStagingIsMadeAgain,
		"TooManyNotesLandATableEarly":         tooManyNotesLandATableEarly,
		"ARereadKeepsWhatTheSourceHasLost":    rereadKeepsWhatTheSourceHasLost,
		"NotesOfAnEarlierReleaseStillDelete":  notesOfAnEarlierReleaseStillDelete,
		"ALandedTableShowsOnlyTrueRows":       landedTableShowsOnlyTrueRows,
		"ALandingTakesNoRowAway":              landingTakesNoRowAway,
		"ACopyThatARestoreCutOffEnds":         copyThatARestoreCutOffEnds,
		"StagingIsGivenUp":                    stagingIsGivenUp,
		"StagingThatCannotLandIsKept":         stagingThatCannotLandIsKept,
		"StagingReplacesNoLiveCollection":     stagingReplacesNoLiveCollection,
		"ManyRowsAreIndexedBySeveralBuilds":   manyRowsAreIndexedBySeveralBuilds,
		"ALateLaneFailsNoOtherOfItsGroup":     lateLaneFailsNoOther,
		"AnUpdateOfAMissingDocumentMakesIt":   updateMakesMissingDocument,
		"MovedChunksCostNoAnswer":             movedChunksCostNoAnswer,
		"AKnownViewDoesNotOutliveABarrier":    knownViewEndsAtABarrier,
		"ADocumentFollowsItsShardKey":         documentFollowsItsShardKey,
		"ALoadAndReplayMakeNoTwins":           loadAndReplayMakeNoTwins,
		"TheDefaultShardKeyKeepsUniqueRules":  defaultShardKeyKeepsRules,
		"AWipeRefitsACollection":              wipeRefitsACollection,
		"LargeWholeTablesAreSpreadOrRefused":  largeWholeTablesAreSpread,
		"SmallTablesLieOnOneShardEach":        smallTablesLieOnOneShardEach,
		"AnAbortClosesTablesNeverMade":        abortClosesSmallTablesThatWereNeverMade,
		"ABuildThatMeetsADuplicateLocksStep":  buildLocksStep,
		"ABuildNamesATrueDuplicate":           buildNamesADuplicate,
	} {
		t.Run(name, func(t *testing.T) { test(t, c) })
	}
}

// remap opens the fixture's side again with its first table under a rule.
func (f *fixture) remap(t *record.Table, rule mapping.TableRule) *fixture {
	f.Helper()
	mapped, problems := mapping.Apply([]*record.Table{t}, mapping.Rules{t.Name: rule})
	f.ok(store.Refusal(problems))
	f.table, f.config.Tables = mapped[0], mapped
	f.side = f.open()
	return f
}

// replay applies each change in its own lane.
func (f *fixture) replay(changes ...side.Change) {
	f.Helper()
	byLane := map[int][]side.Change{}
	for _, change := range changes {
		lane := f.side.LaneOf(change.Table, change.Key)
		byLane[lane] = append(byLane[lane], change)
	}
	for lane, changes := range byLane {
		f.ok(f.side.Apply(f.ctx, f.batch(lane, changes...)))
	}
}

func (f *fixture) twoPhaseCommits() (count int64) {
	f.Helper()
	for _, router := range f.cluster.Routers {
		status, err := router.Run(f.ctx, store.Doc("serverStatus", 1))
		f.ok(err)
		count += status.Lookup("transactions", "commitTypes", "twoPhaseCommit", "initiated").AsInt64()
	}
	return count
}

func (f *fixture) shardKey() string {
	collection := f.table.Collection
	f.Helper()
	reports, err := f.side.ShardingReports(f.ctx, collection)
	f.ok(err)
	key, err := shape.ShardKeyIn(reports[collection])
	f.ok(err)
	var fields []string
	for _, field := range key {
		fields = append(fields, field.Key)
	}
	return fmt.Sprint(fields)
}

func manyAccounts(n, balance int64) (rows []record.Row) {
	for id := range n {
		rows = append(rows, account(id, balance, fmt.Sprint("note", id)))
	}
	return rows
}

func (f *fixture) puts(rows []record.Row) (changes []side.Change) {
	for _, row := range rows {
		changes = append(changes, f.put(row))
	}
	return changes
}

func updateMakesMissingDocument(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying().copied()
	before, after := manyAccounts(600, 1), manyAccounts(600, 2)
	f.replay(f.puts(before[3:])...)
	updates := f.puts(after)
	for i := range updates {
		updates[i].Existed = true
	}
	f.replay(updates...)
	f.wantRows(after...)
}

func hashesAreMongoDBs(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	decimal := func(text string) bson.Decimal128 { d, _ := bson.ParseDecimal128(text); return d }
	for _, value := range []any{
		int32(-7), int64(math.MaxInt64), 2.9, -1e300, math.NaN(), decimal("12.50"), decimal("-13.5"), "", "né", true, bson.DateTime(5),
		bson.Binary{Subtype: 4, Data: make([]byte, 16)}, store.Doc("a", int64(1), "b", "x", "c", store.Doc("d", nil)),
	} {
		found, err := f.admin.Aggregate(f.ctx, bson.A{store.Doc("$documents", bson.A{store.Doc("hash", store.Doc("$toHashedIndexKey", store.Doc("$literal", value)))})})
		want, err := store.All[struct{ Hash placement.Hash }](f.ctx, found, err)
		f.ok(err)
		typ, data, _ := bson.MarshalValue(value)
		f.require(placement.HashOf(bson.RawValue{Type: typ, Value: data}) == want[0].Hash, "%v has another hash in MongoDB", value)
	}
}

func loadsAndBatchesStayOnOneShard(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	before := f.twoPhaseCommits()
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(500, 0)...)))
	f.replay(f.puts(manyAccounts(600, 1))...)
	f.require(f.twoPhaseCommits() == before, "%d transactions spanned shards", f.twoPhaseCommits()-before)
	f.ok(f.apply(f.puts(manyAccounts(600, 2))...))
	f.require(f.twoPhaseCommits() > before, "the count misses a batch of all keys in one lane")
	f.wantRows(manyAccounts(600, 2)...)
}

func loadNeedsNoOtherShard(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	load := f.loadOf(manyAccounts(500, 0)...)
	load.Entries = slices.DeleteFunc(load.Entries, func(e side.Entry) bool { return f.side.CollectionOf(f.table).Place.Shard(e.Key) != 0 })
	f.okay(f.side.Load(f.ctx, f.loadOf(load.Entries[0].Row)))
	guards, filter := f.side.Guards.On(1)
	name, err := shape.ShardOf(f.ctx, guards, filter)
	f.ok(err)
	frozen := c.Sets[slices.IndexFunc(c.Sets, func(s *mongotest.ReplicaSet) bool { return s.Name == name })].Members[0]
	f.ok(frozen.Pause())
	defer func() { f.ok(frozen.Resume()) }()
	ctx, cancel := context.WithTimeout(f.ctx, store.RetryLimit)
	defer cancel()
	discarded, err := f.side.Load(ctx, load)
	f.require(err == nil && discarded == 1, "beside a frozen shard, a load discarded %d rows: %v", discarded, err)
}

func lateLaneFailsNoOther(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	batches, errs := make([]side.Batch, f.side.Layout().Lanes), make([]error, f.side.Layout().Lanes)
	for lane := range batches {
		batches[lane] = f.batch(lane)
	}
	batches[1].From.Batches += 5
	// The group of the first shard is held open, so that all its lanes are in it however slow the machine.
	group, _ := f.side.Hollows.Join(0, batches[0].Moves()[0])
	var applying sync.WaitGroup
	for lane := 1; lane < len(batches); lane++ {
		applying.Go(func() { errs[lane] = f.side.Apply(f.ctx, batches[lane]) })
	}
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		f.side.Hollows.Mu.Lock()
		defer f.side.Hollows.Mu.Unlock()
		return len(group.Moves) == f.config.Placement.ShardLanes, nil
	}))
	f.side.Hollows.Close(0)
	group.Err = f.side.ApplyUnder(f.ctx, side.Batch{Lane: batches[0].Lane, From: batches[0].From, To: batches[0].To, With: group.Moves[1:]}, nil)
	close(group.Done)
	applying.Wait()
	cursors, err := f.side.Cursors(f.ctx, 0)
	f.ok(err)
	f.require(errors.Is(errs[1], side.ErrCursorMoved) && cursors[batches[1].Lane].Batches == 0, "the late lane got %v", errs[1])
	for lane := 2; lane < len(batches); lane++ {
		f.require(errs[lane] == nil && cursors[batches[lane].Lane] == batches[lane].To, "lane %d got %v", lane, errs[lane])
	}
}

func movedChunksCostNoAnswer(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	f.replay(f.puts(manyAccounts(100, 1))...)
	for i, place := range placement.Samples(len(c.Sets)) {
		for collection, find := range map[string]bson.D{"accounts": store.Doc("_id", place), "_tidemark." + f.config.Migration: store.Doc("place", place)} {
			to := c.Sets[(i+len(collection))%2].Name
			f.ok(c.Admin.Database("admin").RunCommand(f.ctx, store.Doc("moveChunk", f.side.Namespace(collection), "find", find, "to", to)).Err())
		}
	}
	discarded, err := f.side.Load(f.ctx, f.loadOf(manyAccounts(200, 0)...))
	f.require(err == nil && discarded == 100, "%d rows were discarded (%v)", discarded, err)
	f.wantRows(slices.Concat(manyAccounts(100, 1), manyAccounts(200, 0)[100:])...)
	late := f.batch(f.side.LaneOf(f.table, f.key(1)), f.delete(f.key(1)))
	f.copied().moveFence(side.Sealed)
	_, fenced := errors.AsType[*side.FencedError](f.side.Apply(f.ctx, late))
	f.require(fenced, "a moved guard let a batch past the seal")
}

// Another process moves the gate and the fence, so nothing but the guards can tell this one.
func knownViewEndsAtABarrier(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	worker := f.open()
	f.okay(worker.Load(f.ctx, f.loadOf(manyAccounts(50, 0)...)))
	f.copied()
	_, err := worker.Load(f.ctx, f.loadOf(manyAccounts(100, 0)...))
	f.require(errors.Is(err, side.ErrGateClosed), "a load after the close gave %v", err)
	late := f.batch(worker.LaneOf(f.table, f.key(1)), f.delete(f.key(1)))
	f.moveFence(side.Sealed)
	_, fenced := errors.AsType[*side.FencedError](worker.Apply(f.ctx, late))
	f.require(fenced, "a batch passed the seal")
	f.wantRows(manyAccounts(50, 0)...)
}

func shardedOnBalance(t *testing.T, c *mongotest.Cluster) *fixture {
	table := accounts()
	table.Columns[1].NotNull = true
	return newFixture(t, c).remap(table, mapping.TableRule{ShardKey: []string{"balance"}}).copying()
}

func documentFollowsItsShardKey(t *testing.T, c *mongotest.Cluster) {
	f, unchanged := shardedOnBalance(t, c), record.Value{State: record.Unchanged}
	f.require(f.shardKey() == "[balance]", "the shard key is %s", f.shardKey())
	partial := func(id, balance int64) side.Change {
		return f.put(record.NewRow(record.IntValue(id), record.IntValue(balance), unchanged))
	}
	f.replay(f.put(account(0, 50, "new")), f.delete(f.key(1)), partial(2, 52))
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(5, 0)...)))
	f.copied().wantRows(account(0, 50, "new"), account(2, 52, "note2"), account(3, 0, "note3"), account(4, 0, "note4"))
	for balance := range int64(12) {
		f.replay(f.put(account(0, balance, "new")), partial(2, -balance))
	}
	f.replay(f.delete(f.key(3)))
	f.wantRows(account(0, 11, "new"), account(2, -11, "note2"), account(4, 0, "note4"))

	for balance := range int64(12) { // one of these is on another shard
		_, _ = f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", int64(4), "balance", balance, "note", "twin"))
	}
	entries, _, err := f.side.Lookup(f.ctx, side.LookupRequest{Table: f.table, Keys: []record.Key{f.key(4)}})
	f.require(err == nil && entries[0].Problem == documents.TwinProblem, "twins read as %+v (%v)", entries, err)
	f.replay(f.put(account(4, 7, "one")))
	f.wantRows(account(0, 11, "new"), account(2, -11, "note2"), account(4, 7, "one"))
}

func loadAndReplayMakeNoTwins(t *testing.T, c *mongotest.Cluster) {
	f := shardedOnBalance(t, c)
	var want []record.Row
	for id := range int64(60) {
		want = append(want, account(id, 100+id, "replayed"))
		batch := f.batch(f.side.LaneOf(f.table, f.key(id)), f.put(want[id]))
		var both sync.WaitGroup
		var loadErr, applyErr error
		both.Go(func() { _, loadErr = f.side.Load(f.ctx, f.loadOf(account(id, 0, "loaded"))) })
		both.Go(func() { applyErr = f.side.Apply(f.ctx, batch) })
		both.Wait()
		f.ok(errors.Join(loadErr, applyErr))
	}
	f.wantRows(want...)
}

func defaultShardKeyKeepsRules(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Key, table.Indexes = []int{0, 1}, []record.Index{{Name: "note", Columns: []int{2, 1}, Unique: true}}
	f := newFixture(t, c, table).copying().copied()
	f.require(f.shardKey() == "[_id.balance]", "the shard key is %s", f.shardKey())
	f.replay(f.put(account(1, 1, "a")), f.put(account(1, 2, "a")))
	duplicate := f.put(account(2, 1, "a"))
	f.wantRejected(f.apply(duplicate), duplicate.Key)
	for _, field := range []string{"_id.id", "note"} {
		reply, err := f.admin.RunCommand(f.ctx, store.Doc("explain", store.Doc("find", "accounts", "filter", store.Doc(field, 1)))).Raw()
		f.ok(err)
		f.wantText(errors.New(reply.Lookup("queryPlanner", "winningPlan").String()), "IXSCAN")
	}
}

func wipeRefitsACollection(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(20, 0)...)))
	start, table := f.copied().head(), accounts()
	table.Indexes = []record.Index{{Name: "note", Columns: []int{2}, Unique: true}}
	f.remap(table, mapping.TableRule{})
	for step := side.GateWiped; step <= side.GateClean; step++ {
		f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: step}))
	}
	f.require(f.shardKey() == "[]", "the shard key is %s", f.shardKey())
	f.replay(f.put(account(1, 0, "a")))
	f.wantRejected(f.apply(f.put(account(2, 0, "a"))), f.key(2))
	f.require(len(f.changesSince(start)) == 0, "the log took the new collection for someone else's doing")
}

func largeWholeTablesAreSpread(t *testing.T, c *mongotest.Cluster) {
	var tables []*record.Table
	for _, name := range []string{"a", "b"} {
		table := accounts()
		table.Name, table.Indexes = name, []record.Index{{Name: "note", Columns: []int{2}, Unique: true}}
		tables = append(tables, table)
	}
	f := newFixture(t, c, tables...)
	large := []side.Size{{Bytes: placement.MovedBytes}, {Bytes: placement.MovedBytes}}
	_, problems, err := f.side.Arrange(f.ctx, []side.Size{{Bytes: 1}, {Bytes: 4 << 40}})
	f.wantText(errors.Join(err, store.Refusal(problems)), "mapping.b.shard_key")
	_, problems, err = f.side.Arrange(f.ctx, large)
	f.wantText(errors.Join(err, store.Refusal(problems)), "moveCollection")

	withAudit(f).config.URL = f.database.AdminURL // Alone on the cluster, an administrator would leave the write block to the next test.
	f.config.Placement, _, err = f.open().Arrange(f.ctx, large)
	f.ok(err)
	f.side = f.open()
	f.copying()
	var shards []string
	for _, table := range f.config.Tables {
		shard, err := shape.ShardOf(f.ctx, f.admin.Collection(table.Collection), store.Doc())
		f.ok(err)
		shards = append(shards, shard)
	}
	f.require(shards[0] != shards[1], "both tables are on %s", shards[0])
	before := f.twoPhaseCommits()
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(50, 0)...)))
	f.replay(f.puts(manyAccounts(50, 1))...)
	f.require(f.twoPhaseCommits() == before, "a moved table's transactions spanned shards")
}

// One lane has stored a value that another, which lags, has yet to free.
func buildLocksStep(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Indexes = []record.Index{{Name: "note", Columns: []int{2}, Unique: true}}
	f := newFixture(t, c, table).copying()
	f.replay(f.put(account(1, 0, "a")))
	f.moveGates(side.GateClosed)
	clean := func() error {
		return f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 1, Step: side.GateClean})
	}
	to := func(commit uint64, lane int, changes ...side.Change) side.Batch {
		batch := f.batch(lane, changes...)
		batch.To.Position = side.EndOf(commit)
		return batch
	}
	f.ok(f.side.Apply(f.ctx, to(2, 1, f.put(account(2, 0, "a")))))
	for lane := 2; lane < f.side.Layout().Lanes; lane++ {
		f.ok(f.side.Apply(f.ctx, to(2, lane)))
	}
	built := make(chan error, 1)
	go func() { built <- clean() }()
	f.ok(retry.Until(f.ctx, func() (bool, error) {
		v, err := f.side.View(f.ctx)
		return err != nil || len(v.Lockstep) > 0, err
	}))
	select {
	case err := <-built:
		t.Fatalf("the build did not wait for the lane that lags: %v", err)
	case <-time.After(3 * time.Second):
	}
	freeing := to(2, 0, f.put(account(1, 0, "b")))
	f.wantRejected(f.side.Apply(f.ctx, freeing), f.key(1))
	freeing.Together = true
	f.ok(f.side.Apply(f.ctx, freeing))
	f.ok(<-built)
	f.replay(f.put(account(3, 0, "c")))
}

// A true duplicate is named once the lanes are level, and at once on a live side, where they stand still.
func buildNamesADuplicate(t *testing.T, c *mongotest.Cluster) {
	table := accounts()
	table.Indexes = []record.Index{{Name: "note", Columns: []int{2}, Unique: true}}
	f := newFixture(t, c, table).copying().copied()
	f.ok(f.admin.Collection(f.table.Collection).Indexes().DropAll(f.ctx))
	f.replay(f.put(account(1, 0, "a")), f.put(account(2, 0, "a")))
	f.wantText(f.side.BuildIndexes(f.ctx, f.table), "some rows break it")
	ahead := f.batch(1)
	ahead.To.Position = side.EndOf(2)
	f.ok(f.side.Apply(f.ctx, ahead))
	f.moveFence(side.Sealed, side.Live)
	f.wantText(f.side.BuildIndexes(f.ctx, f.table), "some rows break it")
}
