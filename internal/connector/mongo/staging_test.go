package mongo

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// staged returns a fixture whose table is being loaded under another name, and may have so many notes.
func staged(t *testing.T, c *mongotest.Cluster, notes int64) *fixture {
	f := newFixture(t, c)
	f.config.Placement.Staged, f.config.Placement.IndexedLate = map[string]int64{f.table.Name: notes}, []string{f.table.Name}
	f.side = f.open()
	f.copying()
	f.require(len(f.stagingNames()) == 1, "the staging collections are %q", f.stagingNames())
	return f
}

func (f *fixture) stagingNames() []string {
	names, err := f.admin.ListCollectionNames(f.ctx, store.Doc())
	f.ok(err)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, f.side.StagingPrefix()) })
}

// reread does the lanes' part once the table has landed, two keys at a time, as if read at a commit. It returns the keys that were noted.
func (f *fixture) reread(source []record.Row, seen uint64) (noted map[string]bool) {
	f.Helper()
	rows, noted := map[string]record.Row{}, map[string]bool{}
	for _, row := range source {
		rows[string(f.table.AppendKeyOf(nil, row))] = row
	}
	f.ok(retry.Until(f.ctx, func() (bool, error) { return f.apply() == nil && len(f.side.Landed()) > 0, nil }))
	for lane := 0; lane < f.side.Layout().Lanes; {
		notes, err := f.side.Notes(f.ctx, side.Lane{Index: lane}, f.table, "", 2)
		if f.ok(err); len(notes.Pages) == 0 {
			lane++
			continue
		}
		later, err := f.side.Notes(f.ctx, side.Lane{Index: lane}, f.table, slices.Max(notes.Pages), 2)
		f.require(err == nil && (len(later.Pages) == 0 || slices.Min(later.Pages) > slices.Max(notes.Pages)), "the pages %q follow %q: %v", later.Pages, notes.Pages, err)
		batch, taken := f.batch(lane), min(2, len(notes.Keys))
		for _, key := range notes.Keys[:taken] {
			f.require(f.side.LaneOf(f.table, key) == lane, "lane %d has another's note", lane)
			if noted[string(key)] = true; rows[string(key)] == nil {
				batch.Changes = append(batch.Changes, f.delete(key))
			} else {
				batch.Changes = append(batch.Changes, f.put(rows[string(key)]))
			}
		}
		notes.Keys = notes.Keys[taken:]
		batch.Notes, batch.To.Seen = []side.Notes{notes}, seen
		f.ok(f.side.Apply(f.ctx, batch))
		again := f.batch(lane, batch.Changes...)
		again.Notes = batch.Notes
		f.require(errors.Is(f.side.Apply(f.ctx, again), side.ErrCursorMoved), "rows were written for notes that had gone")
	}
	return noted
}

func balanceOnly(id, balance int64) record.Row {
	return record.NewRow(record.IntValue(id), record.IntValue(balance), record.Value{State: record.Unchanged})
}

func stagedTableLands(t *testing.T, c *mongotest.Cluster) {
	const rows, seen = 9000, 50
	f := staged(t, c, 1000)
	sleeper, source, began, commits := f.open(), manyAccounts(rows, 0), f.head(), f.twoPhaseCommits()
	f.okay(sleeper.Load(f.ctx, f.loadOf(source[:1]...)))
	f.replay(f.puts(manyAccounts(40, 1))...)
	f.replay(f.put(balanceOnly(3, 2)), f.put(balanceOnly(50, 2)), f.delete(f.key(rows-1)))
	for _, want := range []int{1, rows} {
		taken, err := f.side.Load(f.ctx, f.loadOf(source...))
		f.require(err == nil && taken == want, "a load met %d keys, and not %d: %v", taken, want, err)
	}
	f.require(f.twoPhaseCommits() == commits, "notes have left their lanes' shards")
	f.ok(f.side.BoundNotes(f.ctx, f.config.Tables))
	f.wantRows()
	staging := f.entrances()[0].Collection(f.stagingNames()[0])
	_, refusal := staging.InsertOne(f.ctx, store.Doc("_id", -1))
	f.require(store.HasCode(refusal, store.CodeUnauthorized) && store.HasCode(staging.FindOne(f.ctx, store.Doc()).Err(), store.CodeUnauthorized), "the application reaches the staging collection")
	f.okay(f.admin.RunCommand(f.ctx, store.Doc("createIndexes", f.table.Collection, "indexes", bson.A{store.Doc("name", "theirs", "key", store.Doc("note", 1))})).Raw())
	f.okay(f.admin.RunCommand(f.ctx, shape.Rules(f.table.Collection, store.Doc("unheard", store.Doc("$exists", false)))).Raw())

	closed, leader := make(chan error, 1), f.open()
	go func() {
		closed <- leader.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 1, Step: side.GateClosed})
	}()
	late := f.loadOf(source[7])
	source = slices.Concat(manyAccounts(40, 1), source[40:rows-1])
	source[3], source[50] = account(3, 2, "note3"), account(50, 2, "note50")
	noted := f.reread(source, seen)
	f.require(len(noted) == 42, "%d keys were noted", len(noted))
	f.wantRows(source...)
	f.require(len(closed) == 0, "the gate has closed while rows were ahead of their lanes")
	for lane := range f.side.Layout().Lanes {
		batch := f.batch(lane)
		batch.To.Position = side.EndOf(seen)
		f.ok(f.side.Apply(f.ctx, batch))
	}
	f.ok(<-closed)
	f.copied()
	built, err := f.side.BuiltIndexes(f.ctx, f.side.CollectionOf(f.table))
	f.require(err == nil && slices.ContainsFunc(built, func(b shape.BuiltIndex) bool { return b.Name == "theirs" }), "the operator's index is lost: %v", err)
	f.require(slices.ContainsFunc(built, func(b shape.BuiltIndex) bool { return b.Name == "_id_hashed.built" }), "the hashed index did not come last")
	catalog, err := f.side.Catalog(f.ctx)
	f.require(err == nil && catalog[f.table.Collection].Options.Validator != nil, "the operator's validator is lost: %v", err)
	f.require(len(f.changesSince(began)) == 0, "the log takes the loads or the rename for foreign writes")

	f.moveFence(side.Sealed, side.Live)
	f.okay(f.admin.Collection(f.table.Collection).DeleteOne(f.ctx, store.Doc("_id", int64(7))))
	_, err = sleeper.Load(f.ctx, late)
	f.require(err != nil && len(f.stagingNames()) == 0, "a load that woke after the cutover was taken")
	f.wantRows(slices.Delete(source, 7, 8)...)
}

// A busy MongoDB now and then deals a new collection's chunks in another order. Here two are made to trade shards.
func misdealtStagingIsMadeAgain(t *testing.T, c *mongotest.Cluster) {
	f := staged(t, c, 1000)
	name := f.side.StagingPrefix() + store.Staging{Table: f.table.Name, Generation: 2}.Label()
	run := func(command ...any) { f.ok(c.Admin.Database("admin").RunCommand(f.ctx, store.Doc(command...)).Err()) }
	run("shardCollection", f.side.Namespace(name), "key", store.Doc("_id", "hashed"))
	for from, to := range []int{1, 0} {
		guards, filter := f.side.Guards.On(to)
		shard, err := shape.ShardOf(f.ctx, guards, filter)
		f.ok(err)
		run("moveChunk", f.side.Namespace(name), "find", store.Doc("_id", placement.Samples(len(c.Sets))[from]), "to", shard)
	}
	f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: side.GateWiped}))
	f.ok(f.side.Stage(f.ctx, f.config.Tables, 2))
	f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: side.GateOpen}))
	f.require(slices.Equal(f.stagingNames(), []string{name}), "the staging collections are %q", f.stagingNames())
	f.ok(f.side.Land(f.ctx, f.config.Tables))
	for shard := range c.Sets {
		guards, filter := f.side.Guards.On(shard)
		want, err := shape.ShardOf(f.ctx, guards, filter)
		f.ok(err)
		got, err := shape.ShardOf(f.ctx, f.admin.Collection(f.table.Collection), store.Doc("_id", filter[0].Value))
		f.require(err == nil && got == want, "the rows of the lanes on %s are on %s: %v", want, got, err)
	}
}

func tooManyNotesLandATableEarly(t *testing.T, c *mongotest.Cluster) {
	f := staged(t, c, 3)
	loader, source := f.open(), manyAccounts(20, 0)
	f.okay(loader.Load(f.ctx, f.loadOf(source[:10]...)))
	f.replay(f.delete(f.key(19)))
	for range 2 { // a key that its lane has just noted counts once
		f.replay(f.put(balanceOnly(1, 1)), f.put(balanceOnly(11, 1)))
		f.ok(f.side.BoundNotes(f.ctx, f.config.Tables))
		f.wantRows()
	}
	f.replay(f.put(balanceOnly(2, 1)))
	f.ok(f.side.BoundNotes(f.ctx, f.config.Tables))
	f.wantRows(source[:10]...)

	rest := f.loadOf(source[10:]...)
	source = source[:19]
	source[1], source[2], source[11], source[12] = account(1, 1, "note1"), account(2, 1, "note2"), account(11, 1, "note11"), account(12, 1, "note12")
	f.replay(f.put(balanceOnly(12, 1)))
	f.require(len(f.reread(source, 0)) == 4, "a key was noted after the landing")
	_, err := loader.Load(f.ctx, rest)
	f.require(err != nil && side.Classify(err) == side.Passing, "a load for the staging collection ended with %v", err)
	f.okay(loader.Load(f.ctx, rest))
	f.copied().wantRows(source...)
}

func landedTableShowsOnlyTrueRows(t *testing.T, c *mongotest.Cluster) {
	f := staged(t, c, 1000)
	source := manyAccounts(400, 0)
	f.okay(f.side.Load(f.ctx, f.loadOf(source...)))
	var patches []side.Change
	for id := range int64(300) { // more pages than one look finds
		f.replay(f.put(account(id, 1, "longer")))
		patches = append(patches, f.put(balanceOnly(id, 2)))
	}
	f.ok(f.side.Land(f.ctx, f.config.Tables))
	f.replay(append(patches, f.put(balanceOnly(300, 2)))...)
	source[300] = account(300, 2, "note300")
	f.wantRows(source...)

	for id := range int64(300) {
		source[id] = account(id, 2, "longer")
	}
	f.reread(source, 0)
	f.replay(f.put(balanceOnly(7, 3)))
	source[7] = account(7, 3, "longer")
	f.wantRows(source...)
}

func landingTakesNoRowAway(t *testing.T, c *mongotest.Cluster) {
	f := staged(t, c, 1000)
	move := func(step side.GateStep) {
		f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: step}))
	}
	move(side.GateWiped)
	f.replay(f.puts(manyAccounts(20, 1))...)
	move(side.GateOpen)
	before := len(f.scan(side.Range{}, 1<<20))
	f.ok(f.side.Land(f.ctx, f.config.Tables))
	after := len(f.scan(side.Range{}, 1<<20))
	f.require(after == before && len(f.stagingNames()) == 0, "the table had %d rows, and has %d after its landing", before, after)
}

// A live target that is restored to the time of its copy, and then taken as it is, is in these states.
func copyThatARestoreCutOffEnds(t *testing.T, c *mongotest.Cluster) {
	for _, early := range []bool{false, true} {
		f := staged(t, c, 1000)
		if early {
			f.ok(f.side.Land(f.ctx, f.config.Tables))
			f.replay(f.delete(f.key(9)))
		}
		f.moveFence(side.Sealed, side.Live)
		if early {
			f.ok(f.side.BuildIndexes(f.ctx, f.table))
		}
		f.moveFence(side.Frozen, side.Closed)
		f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{}: {Generation: 2}}))
		f.moveFence(side.Standby)
		f.replay(f.puts(manyAccounts(5, 1))...)
		f.replay(f.delete(f.key(4)))
		f.wantRows(manyAccounts(4, 1)...)
		documents, err := f.admin.Collection(f.table.Collection).CountDocuments(f.ctx, store.Doc())
		f.require(err == nil && documents == 4, "4 rows lie in %d documents: %v", documents, err)
		f.ok(f.side.Retire(f.ctx, false))
	}
}

func stagingIsGivenUp(t *testing.T, c *mongotest.Cluster) {
	f := staged(t, c, 1000)
	move := func(generation uint64, steps ...side.GateStep) (err error) {
		for _, step := range steps {
			err = errors.Join(err, f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: generation, Step: step}))
		}
		return err
	}
	wantHalt := func(err error) {
		halt, ok := errors.AsType[*side.MigrationError](err)
		f.require(ok && halt.Table == f.table.Name && strings.Contains(halt.WayOn, "recopy"), "got %v, and no halt of the table", err)
	}
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(5, 0)...)))
	f.replay(f.puts(manyAccounts(5, 1))...)
	v, err := f.side.View(f.ctx)
	f.ok(err)
	resharded := v.Staged[0]
	resharded.Replaces.Data = make([]byte, len(resharded.UUID.Data))
	wantHalt(f.side.RenameStaging(f.ctx, f.side.CollectionOf(f.table), resharded))
	f.ok(move(2, side.GateWiped))
	left, err := f.admin.Collection(f.side.NotesName()).CountDocuments(f.ctx, store.Doc())
	f.require(err == nil && left == 0 && len(f.stagingNames()) == 0, "a wipe has left %d pages and %q: %v", left, f.stagingNames(), err)
	f.ok(move(2, side.GateOpen))
	f.require(errors.Is(f.side.RenameStaging(f.ctx, f.side.CollectionOf(f.table), v.Staged[0]), store.ErrGateMoved), "a late rename did not find itself late")

	f.ok(f.admin.Collection(f.stagingNames()[0]).Drop(f.ctx))
	wantHalt(f.side.BoundNotes(f.ctx, f.config.Tables))
	wantHalt(move(2, side.GateClosed))
	f.ok(f.side.Land(f.ctx, f.config.Tables)) // as the recopy does first

	f.ok(move(3, side.GateWiped, side.GateOpen))
	guards, filter := f.side.Guards.On(0)
	shard, err := shape.ShardOf(f.ctx, guards, filter)
	f.ok(err)
	run := func(command ...any) { f.ok(c.Admin.Database("admin").RunCommand(f.ctx, store.Doc(command...)).Err()) }
	zone := []any{"updateZoneKeyRange", f.side.Namespace(f.table.Collection), "min", store.Doc("_id", bson.MinKey{}), "max", store.Doc("_id", int64(-1<<62)), "zone"}
	run("addShardToZone", shard, "zone", "theirs")
	run(append(zone, "theirs")...)
	wantHalt(move(3, side.GateClosed))
	f.ok(move(4, side.GateWiped, side.GateOpen))
	load := f.loadOf(manyAccounts(5, 2)...)
	load.Generation = 4
	f.okay(f.side.Load(f.ctx, load))
	f.wantRows(manyAccounts(5, 2)...)
	run(append(zone, nil)...)
	run("removeShardFromZone", shard, "zone", "theirs")

	f.ok(move(5, side.GateWiped, side.GateOpen))
	f.require(len(f.stagingNames()) == 1, "the table is not staged again")
	load.Generation = 5
	f.okay(f.side.Load(f.ctx, load))
	f.ok(f.side.Retire(f.ctx, false))
	catalog, err := f.side.Catalog(f.ctx)
	f.require(err == nil && len(f.stagingNames()) == 0 && catalog[f.side.NotesName()].Name == "", "an abort has left %q: %v", slices.Sorted(maps.Keys(catalog)), err)
	kept, err := f.admin.Collection(shape.AbortedShelf.Holding(catalog, f.table.Collection)[0].Name).CountDocuments(f.ctx, store.Doc())
	f.require(err == nil && kept == 5, "an abort has kept %d rows of the copy: %v", kept, err)
}

func stagingThatCannotLandIsKept(t *testing.T, c *mongotest.Cluster) {
	f := staged(t, c, 1000)
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(5, 0)...)))
	// That gives it another UUID, as a resharding does.
	f.ok(f.admin.Collection(f.table.Collection).Drop(f.ctx))
	f.ok(f.admin.CreateCollection(f.ctx, f.table.Collection))
	f.ok(f.side.Retire(f.ctx, false))
	catalog, err := f.side.Catalog(f.ctx)
	f.ok(err)
	var kept int64
	for _, shelved := range shape.AbortedShelf.Holding(catalog, f.table.Collection) {
		rows, err := f.admin.Collection(shelved.Name).CountDocuments(f.ctx, store.Doc())
		f.ok(err)
		kept += rows
	}
	f.require(kept == 5 && len(f.stagingNames()) == 0, "an abort has kept %d rows, in %q", kept, slices.Sorted(maps.Keys(catalog)))
}

// A live target that is restored to the time of its copy, and then taken as it is, is in this state.
func stagingReplacesNoLiveCollection(t *testing.T, c *mongotest.Cluster) {
	f := staged(t, c, 1000)
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(5, 0)...)))
	f.moveFence(side.Sealed, side.Live)
	live := f.admin.Collection(f.table.Collection)
	f.okay(live.InsertOne(f.ctx, store.Doc("_id", int64(7), "balance", int64(7))))
	f.ok(f.side.Retire(f.ctx, true))
	err := live.FindOne(f.ctx, store.Doc("_id", int64(7))).Err()
	f.require(err == nil && len(f.stagingNames()) == 0, "the end has left %q, and a read of the live write gives %v", f.stagingNames(), err)
}

func TestRenameThatOnlyThePrimaryHasIsNotDone(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{Members: 2, CacheGiB: 0.25})
	f := staged(t, c, 1000)
	v, err := f.side.View(f.ctx)
	f.ok(err)
	primary, err := c.Sets[0].Primary(f.ctx)
	f.ok(err)
	secondary := c.Sets[0].Members[1-slices.Index(c.Sets[0].Members, primary)]
	f.okay(secondary.Run(f.ctx, store.Doc("fsync", 1, "lock", true)))
	f.okay(primary.Run(f.ctx, store.Doc("renameCollection", f.side.Namespace(f.stagingNames()[0]), "to", f.side.Namespace(f.table.Collection), "dropTarget", true, "writeConcern", store.Doc("w", 1))))
	brief, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	early, _ := f.side.HasRenamed(brief, f.side.CollectionOf(f.table), v.Staged[0])
	f.okay(secondary.Run(f.ctx, store.Doc("fsyncUnlock", 1)))
	done, err := f.side.HasRenamed(f.ctx, f.side.CollectionOf(f.table), v.Staged[0])
	f.require(!early && done, "the rename counted without a majority: %v, and with one: %v, %v", early, done, err)
}
