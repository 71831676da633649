package mongo

import (
	"fmt"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func smallTablesLieOnOneShardEach(t *testing.T, c *mongotest.Cluster) {
	tables := []*record.Table{accounts()}
	for n := range placement.ManyTables {
		table := accounts()
		table.Name = fmt.Sprint("t", n)
		tables = append(tables, table)
	}
	f, sizes := newFixture(t, c, tables...), make([]side.Size, len(tables))
	p, problems, err := f.side.Arrange(f.ctx, sizes)
	f.require(err == nil && p.Small == nil, "a login that may not use zones has placed %d tables: %v", len(p.Small), err)
	f.require(len(problems) == 1 && problems[0].Warning && strings.Contains(problems[0].Fix, `"tags"`), "that login is told %+v", problems)

	f.ok(withAudit(f).database.GrantZones(f.ctx))
	for _, router := range c.Routers {
		f.okay(router.Run(f.ctx, store.Doc("invalidateUserCache", 1)))
	}
	f.ok(f.admin.CreateCollection(f.ctx, "t50"))
	f.ok(f.side.CreatePlaceholder(f.ctx, "t51", shape.PlaceholderText)) // An abort leaves this, and the next start drops it.
	f.config.Placement, problems, err = f.open().Arrange(f.ctx, sizes)
	f.require(err == nil && len(problems) == 0 && len(f.config.Placement.Small) == len(tables)-1, "%d tables are placed: %v, %+v", len(f.config.Placement.Small), err, problems)
	f.config.Tables = f.config.Tables[:5]
	f.side = f.open()
	f.ok(f.side.Prepare(f.ctx))
	f.ok(f.side.SetCursors(f.ctx, 0, side.Cursors{{Index: f.side.LaneOf(tables[0], f.put(account(1, 0, "")).Key)}: {Generation: 1}}))
	f.replay(f.put(account(1, 0, "")))
	catalog, err := f.side.Catalog(f.ctx)
	f.require(err == nil && catalog["accounts"].Name == "", "the start or replay has made a small table's collection: %v", err)
	// A leader that dies between a collection's two commands leaves this, and its shardCollection may still be running.
	halfMade := f.admin.Collection("t3")
	f.ok(f.admin.CreateCollection(f.ctx, halfMade.Name()))
	born, err := call.UUID(f.ctx, halfMade)
	f.ok(err)
	f.copying()
	now, err := call.UUID(f.ctx, halfMade)
	f.require(err == nil && now.Equal(*born), "a half-made collection was replaced, by a rename that could as well come after the copy: %v", err)
	reports, err := f.side.ShardingReports(f.ctx, halfMade.Name())
	f.require(err == nil && reports[halfMade.Name()][0].Key != nil, "it was left unsharded: %v", err)
	_, err = f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", int64(-1), "balance", "none"))
	f.require(err != nil, "a cutover would have to give the collection its validator")
	config := c.Admin.Database("config")
	count := func(collection string, filter bson.D) int64 {
		n, err := config.Collection(collection).CountDocuments(f.ctx, filter)
		f.ok(err)
		return n
	}
	for shard, table := range f.config.Tables[:4] {
		guards, filter := f.side.Guards.On(shard)
		name, err := shape.ShardOf(f.ctx, guards, filter)
		f.ok(err)
		entry, err := config.Collection("collections").FindOne(f.ctx, store.Doc("_id", f.side.Namespace(table.Collection))).Raw()
		f.ok(err)
		uuid := entry.Lookup("uuid")
		f.require(count("chunks", store.Doc("uuid", uuid)) == 1 && count("chunks", store.Doc("uuid", uuid, "shard", name)) == 1, "%s is not one chunk on %s", table.Name, name)
	}
	zones := func() int64 {
		return count("tags", store.Doc()) + count("shards", store.Doc("tags.0", store.Doc("$exists", true)))
	}
	f.require(zones() == 0, "a zone is left")
	f.wantZoneCodes(c)
	before := f.twoPhaseCommits()
	f.okay(f.side.Load(f.ctx, f.loadOf(manyAccounts(500, 0)...)))
	f.replay(f.puts(manyAccounts(600, 1))...)
	f.require(f.twoPhaseCommits() == before, "a small table's transactions spanned shards")

	// The balancer does this to a table that has grown.
	f.ok(c.Admin.Database("admin").RunCommand(f.ctx, store.Doc("split", f.side.Namespace("accounts"), "middle", store.Doc("_id", int64(0)))).Err())
	f.moveChunk(1)
	f.replay(f.puts(manyAccounts(700, 2))...)
	f.wantRows(manyAccounts(700, 2)...)

	f.ok(f.side.Retire(f.ctx, false))
	catalog, err = f.side.Catalog(f.ctx)
	f.ok(err)
	shelved := shape.AbortedShelf.Holding(catalog, "accounts")
	f.require(len(shelved) == 1, "the shelf has %v", shelved)
	title, _ := shelved[0].OwnValidator()
	f.require(title != "", "the abort has sent each small table a command for its validator")

	// A process that dies as it makes a collection leaves this.
	admin, zone := c.Admin.Database("admin"), "tidemark/"+f.database.Name+"/"+c.Sets[1].Name
	f.ok(admin.RunCommand(f.ctx, store.Doc("addShardToZone", c.Sets[1].Name, "zone", zone)).Err())
	f.ok(admin.RunCommand(f.ctx, store.Doc("updateZoneKeyRange", f.side.Namespace("t9"), "min", store.Doc("_id", bson.MinKey{}), "max", store.Doc("_id", bson.MaxKey{}), "zone", zone)).Err())
	f.ok(f.side.Retire(f.ctx, false))
	f.require(zones() == 0, "the abort has left a zone")
}

func abortClosesSmallTablesThatWereNeverMade(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c, accounts())
	p, _, err := f.side.Arrange(f.ctx, make([]side.Size, 1))
	f.ok(err)
	p.Quiet, p.Small = map[string]int{"accounts": 0}, map[string]int{"accounts": 0}
	f.config.Placement = p
	for _, migration := range []string{"first", "second"} {
		f.config.Migration = migration
		f.side = f.open()
		f.ok(f.side.Prepare(f.ctx))
		f.ok(f.side.Retire(f.ctx, false))
		f.wantPlaceholder("after the " + migration + " abort")
	}
}

// wantZoneCodes checks the errors that two processes give each other when both make collections.
func (f *fixture) wantZoneCodes(c *mongotest.Cluster) {
	f.Helper()
	run := func(pairs ...any) error {
		return c.Admin.Database("admin").RunCommand(f.ctx, store.Doc(pairs...)).Err()
	}
	place := func(zone any) error {
		return run("updateZoneKeyRange", f.side.Namespace("zoned"), "min", store.Doc("_id", 0), "max", store.Doc("_id", 1), "zone", zone)
	}
	err := place("z")
	f.require(store.HasCode(err, store.CodeNoZone), "a zone that is gone gives %#v", err)
	f.ok(run("addShardToZone", c.Sets[0].Name, "zone", "z"))
	f.ok(place("z"))
	err = run("removeShardFromZone", c.Sets[0].Name, "zone", "z")
	f.require(store.HasCode(err, store.CodeZoneInUse), "a zone that is in use gives %#v", err)
	f.ok(place(nil))
	f.ok(run("removeShardFromZone", c.Sets[0].Name, "zone", "z"))
}
