package mongo

import (
	"slices"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestTarget(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"IsRefusedWithAForeignShardKey":    foreignShardKeyIsRefused,
		"IsRefusedWithAValidator":          validatorIsRefused,
		"IsRefusedOnceRemadeWithCollation": remadeCollectionIsRefused,
		"IgnoresConcernsInTheURL":          urlConcernsAreIgnored,
		"KeepsNothingAfterAFinish":         finishLeavesNothing,
		"RefusesALatePrepareWhileEmpty":    emptyTargetRefusesLatePrepare,
		"RefusesUsersOfOtherDatabases":     sharedUsersAreRefused,
	})
}

// Under such a key an _id is unique only within a shard.
func foreignShardKeyIsRefused(t *testing.T, c *mongotest.Cluster) {
	if len(c.Routers) == 0 {
		t.Skip("a replica set has no shard keys")
	}
	shardedOn := func(field string) *fixture {
		f := newFixture(t, c)
		f.okay(store.Durably(f.ctx, c.Admin.Database("admin"), store.Doc("shardCollection", f.database.Name+".accounts", "key", store.Doc(field, "hashed"))))
		return f
	}
	shardedOn("_id").copying()
	shardedOn("balance").wantRefused(func(*side.Config) {}, "is sharded on")
}

func validatorIsRefused(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("create", "accounts", "validator", store.Doc("balance", store.Doc("$exists", true)))))
	f.wantRefused(func(*side.Config) {}, "has a validator")
}

func remadeCollectionIsRefused(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	f.ok(f.side.Retire(f.ctx, false))
	f.ok(f.admin.Collection("accounts").Drop(f.ctx))
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("create", "accounts", "collation", store.Doc("locale", "en", "strength", 1))))
	f.wantRefused(func(c *side.Config) { c.Migration = "second" }, "has a collation")
}

func urlConcernsAreIgnored(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	f.config.URL += "?w=0&readPreference=secondary&readConcernLevel=available&retryWrites=false&timeoutMS=500"
	f.side = f.open()
	f.copying().ok(f.apply(f.put(account(1, 1, "x"))))
	f.wantRows(account(1, 1, "x"))
	// An open transaction makes the seal's collMod outlast the URL's timeout, as an index build would.
	wake := f.copied().abandonAs(c, "accounts")
	time.AfterFunc(time.Second, wake)
	f.moveFence(side.Sealed)
}

// abandonAs leaves an administrator's write to a collection uncommitted, and returns its abort.
func (f *fixture) abandonAs(c *mongotest.Cluster, collection string) func() {
	session, err := c.Admin.StartSession()
	f.ok(err)
	f.ok(session.StartTransaction())
	f.okay(f.admin.Collection(collection).InsertOne(mongo.NewSessionContext(f.ctx, session), accountDocument(-1)))
	return func() { session.EndSession(f.ctx) }
}

func finishLeavesNothing(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	entrances := f.entrances()
	f.live().okay(entrances[0].Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	live, err := f.side.View(f.ctx)
	f.ok(err)
	control, err := call.UUID(f.ctx, f.side.Control)
	f.ok(err)
	f.ok(f.side.Retire(f.ctx, true))
	f.require(f.side.Prepare(f.ctx) != nil, "a late Prepare was not refused")
	names, err := f.admin.ListCollectionNames(f.ctx, store.Doc())
	slices.Sort(names)
	f.require(err == nil && slices.Equal(names, []string{"accounts", "audit"}), "the collections are %v (%v)", names, err)

	// These callers passed Check and then paused, each a step later.
	f.require(f.side.createState(f.ctx) != nil, "a late Prepare made a state")
	f.require(f.side.insertState(f.ctx, control, store.State{Migration: f.side.Config.Migration, Users: live.Users}) != nil, "a late Prepare stored its state")
	f.require(f.side.enrol(f.ctx, &live.State, nil) != nil, "a late Prepare took the roles")
	now, err := f.side.View(f.ctx)
	f.require(err == nil && now.Revision == 0, "a state is stored (%v)", err)
	f.wantOwnRolesOnly()
	f.wantAccess("after late calls", entrances, access.Write)
}

func emptyTargetRefusesLatePrepare(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	f.ok(f.side.Retire(f.ctx, true))
	f.require(f.side.Prepare(f.ctx) != nil, "a late Prepare was not refused")
	f.wantOwnRolesOnly()
}

func TestCheckRefusesAStandaloneServer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{Standalone: true, NoAuth: true}))
	f.wantRefused(func(*side.Config) {}, "runs standalone")
}

// The fence ends a user's sessions, and MongoDB cannot do that in one database alone.
func sharedUsersAreRefused(t *testing.T, c *mongotest.Cluster) {
	grant := func(f *fixture, role, db string) {
		f.okay(store.Durably(f.ctx, f.admin, store.Doc("grantRolesToUser", mongotest.AppUser, "roles", bson.A{store.Doc("role", role, "db", db)})))
	}
	direct := newFixture(t, c)
	grant(direct, "read", "reports")
	direct.wantRefused(func(*side.Config) {}, `also works in the database "reports"`, "createUser")

	indirect := newFixture(t, c)
	role := "reports_" + indirect.database.Name
	indirect.okay(store.Durably(indirect.ctx, c.Admin.Database("admin"),
		store.Doc("createRole", role, "privileges", bson.A{}, "roles", bson.A{store.Doc("role", "readWrite", "db", "reports")})))
	grant(indirect, role, "admin")
	indirect.wantRefused(func(*side.Config) {}, `also works in the database "reports"`)

	started := newFixture(t, c).copying()
	grant(started, "clusterMonitor", "admin")
	problems, err := started.side.Check(started.ctx)
	started.require(err == nil && len(problems) == 0, "a monitor has the problems %+v (%v)", problems, err)
	grant(started, "read", "reports")
	problems, err = started.side.Check(started.ctx)
	started.require(err == nil && len(problems) == 1 && problems[0].Warning, "got %+v (%v), want one warning once under way", problems, err)
}

func TestUnknownShardingReportIsRefused(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t}
	for _, reports := range [][]shape.ShardingReport{nil, {{}}, {{Sharded: new(true)}}} {
		_, err := shape.ShardKeyIn(reports)
		f.wantText(err, "$listClusterCatalog")
	}
}
