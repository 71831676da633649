package mongo

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestClosedSideRefusesEveryUser(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"NamedOrNot":                  fenceStopsUnnamedUsers,
		"MadeOrGrantedLater":          fenceStopsLaterUsers,
		"ButReaders":                  readersRead,
		"OrBlocksTheSwitch":           writerBeyondReachBlocks,
		"AndKeepsLoginRestrictions":   fenceKeepsRestrictions,
		"AndFollowsRolesThatChange":   fenceFollowsRoles,
		"AndLeavesOtherCollections":   fenceLeavesOtherCollections,
		"AlsoThoseOfAnEarlierRelease": fenceAdoptsRecordedUsers,
		"AlsoOnACursorThatIsOpen":     fenceStopsOpenCursors,
		"ThatAnOlderLoginCanBeToldOf": fenceWorksWithoutListingEveryUser,
	})
}

func (f *fixture) run(db *mongo.Database, command ...any) {
	f.Helper()
	f.okay(store.Durably(f.ctx, db, store.Doc(command...)))
}

func (f *fixture) readWrite() bson.D { return store.Doc("role", "readWrite", "db", f.database.Name) }

func (f *fixture) on(collection string, actions ...string) bson.D {
	return store.Doc("resource", store.Doc("db", f.database.Name, "collection", collection), "actions", actions)
}

// login returns the database as a user who is defined in home sees it, through every entrance.
func (f *fixture) login(home, user string) (all []*mongo.Database) {
	hosts := f.cluster.Routers
	if hosts == nil {
		hosts = f.cluster.Sets[0].Members
	}
	for _, host := range hosts {
		all = append(all, f.connect(strings.Replace(f.database.URLThrough(user, host), "/"+f.database.Name, "/"+home, 1)))
	}
	return all
}

// addUser makes a user in home, and logs it in.
func (f *fixture) addUser(home, user string, roles ...any) []*mongo.Database {
	f.Helper()
	f.ok(f.database.AddUserIn(f.ctx, home, user, roles...))
	f.Cleanup(func() { _, _ = store.Durably(f.ctx, f.cluster.Admin.Database(home), store.Doc("dropUser", user)) })
	return f.login(home, user)
}

func (f *fixture) wantRoles(user string, want ...string) {
	f.Helper()
	var reply struct{ Users []access.User }
	f.ok(f.admin.RunCommand(f.ctx, store.Doc("usersInfo", user)).Decode(&reply))
	var held []string
	for _, role := range reply.Users[0].Roles {
		held = append(held, role.Role)
	}
	slices.Sort(held)
	f.require(slices.Equal(held, want), "%s has the roles %v, want %v", user, held, want)
}

func (f *fixture) fenceRoles() (names []string) {
	f.Helper()
	var reply struct{ Roles []access.RoleName }
	f.ok(f.admin.RunCommand(f.ctx, store.Doc("rolesInfo", 1)).Decode(&reply))
	for _, role := range reply.Roles {
		if strings.HasPrefix(role.Role, "tidemark_fence.") {
			names = append(names, role.Role)
		}
	}
	return names
}

// keep does what the leader does twice a second.
func (f *fixture) keep() {
	f.Helper()
	f.ok(f.side.KeepFence(f.ctx))
	f.ok(f.side.Routers.Refresh(f.ctx))
}

func (f *fixture) wantReads(when string, entrances []*mongo.Database, collection string, allowed bool) {
	f.Helper()
	for _, db := range entrances {
		_, err := db.Collection(collection).CountDocuments(f.ctx, store.Doc())
		f.require(allowed && err == nil || !allowed && store.HasCode(err, store.CodeUnauthorized), "%s, a read of %s gave %v", when, collection, err)
	}
}

func fenceStopsUnnamedUsers(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	f.run(f.admin, "createRole", "posting", "roles", bson.A{}, "privileges", bson.A{f.on("accounts", "find", "remove"), f.on("audit", "insert")})
	users := slices.Concat(
		f.addUser(f.database.Name, "batch", "posting"), f.addUser(f.database.Name, "owner", "dbOwner"),
		f.addUser("admin", "ops_"+f.database.Name, f.readWrite()), f.addUser("staff", "clerk_"+f.database.Name, f.readWrite()))
	reports := f.addUser(f.database.Name, "reports", "read")
	f.addUser(f.database.Name, "keeper", "userAdmin", "dbAdmin")
	problems, err := f.side.Check(f.ctx)
	f.require(err == nil && len(problems) == 1 && problems[0].Warning && strings.Contains(problems[0].Text, "batch@"), "check gave %v, %v", problems, err)

	f.copying().copied()
	for _, step := range []side.FenceStep{side.Sealed, side.Live, side.Frozen, side.Closed, side.Standby, side.Sealed, side.Live} {
		f.moveFence(step)
		f.wantAccess(step.String(), users, access.At(step, f.side.Routers))
		f.wantReads(step.String(), reports, "accounts", access.At(step, f.side.Routers) >= access.Read)
		f.wantRoles("keeper", "dbAdmin", "userAdmin")
	}
	f.ok(f.side.Retire(f.ctx, true))
	f.wantAccess("finished", users, access.Write)
	f.wantRoles("batch", "posting")
	f.wantRoles("owner", "dbOwner")
	f.wantOwnRolesOnly()
}

func fenceStopsLaterUsers(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).copying().copied()
	users := append(f.addUser(f.database.Name, "while_closed", "readWrite"), f.entrances()...)
	f.run(f.admin, "grantRolesToUser", mongotest.AppUser, "roles", bson.A{"dbOwner"})
	f.keep()
	f.wantAccess("closed", users, access.None)

	f.moveFence(side.Sealed, side.Live)
	f.run(f.admin, "createRole", "later", "roles", bson.A{"readWrite"}, "privileges", bson.A{})
	users = append(users, f.addUser(f.database.Name, "while_live", "later")...)
	f.keep()
	f.wantAccess("live", users, access.Write)

	// Nobody has looked since this one was made, and it is in mid-transaction.
	last := f.addUser(f.database.Name, "just_now", "readWrite")
	open, err := last[0].Client().StartSession()
	f.ok(err)
	defer open.EndSession(f.ctx)
	f.ok(open.StartTransaction())
	f.okay(last[0].Collection("accounts").InsertOne(mongo.NewSessionContext(f.ctx, open), accountDocument(1)))
	f.moveFence(side.Frozen)
	f.require(open.CommitTransaction(f.ctx) != nil, "a transaction committed after the freeze")
	f.moveFence(side.Closed, side.Standby)
	f.wantAccess("closed again", append(users, last...), access.None)

	f.moveFence(side.Sealed, side.Live)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantRoles(mongotest.AppUser, "dbOwner", "readWrite")
	f.wantRoles("while_live", "later")
}

func readersRead(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	f.config.Readers = []string{"analyst"}
	f.wantRefused(func(*side.Config) {}, `reader "analyst" is no user`)
	analyst := f.addUser(f.database.Name, "analyst", "readWrite")
	f.side = f.open()
	f.copying().copied()
	for _, step := range []side.FenceStep{side.Sealed, side.Live, side.Frozen, side.Closed, side.Standby} {
		f.moveFence(step)
		f.wantAccess(step.String(), analyst, max(access.At(step, f.side.Routers), access.Read))
	}
	v, err := f.side.View(f.ctx)
	want := fmt.Sprintf("[{analyst@%s [{readWrite %[1]s}]} {payments@%[1]s [{readWrite %[1]s}]}]", f.database.Name)
	f.require(err == nil && fmt.Sprint(v.Users) == want, "the record for lifting the fence by hand is %v (%v)", v.Users, err)
	f.ok(f.side.Retire(f.ctx, false))
	f.wantRoles("analyst", "readWrite")

	f.config.Migration, f.config.Readers = "second", nil
	f.side = f.open()
	f.copying().wantAccess("no longer a reader", analyst, access.None)
}

func writerBeyondReachBlocks(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	name := "etl_" + f.database.Name
	f.run(c.Admin.Database("admin"), "createRole", name, "roles", bson.A{f.readWrite()}, "privileges", bson.A{})
	f.addUser("admin", name, name)
	f.wantText(f.side.Rehearse(f.ctx), name+"@admin can write", "revokeRolesFromUser")
	f.attempt++
	_, err := f.side.MoveFence(f.ctx, 0, side.Fence{Attempt: f.attempt, Step: side.Frozen})
	f.wantText(err, name+"@admin can write")
	f.moveFence(side.Live)

	f.config.Readers = []string{name}
	f.side = f.open()
	f.ok(f.side.Rehearse(f.ctx))
	f.moveFence(side.Frozen)
}

func fenceKeepsRestrictions(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	from := func(network string) bson.A { return bson.A{store.Doc("clientSource", bson.A{network})} }
	const here, elsewhere = "127.0.0.0/8", "192.0.2.0/24"
	f.run(f.admin, "createRole", "office", "roles", bson.A{}, "privileges", bson.A{}, "authenticationRestrictions", from(elsewhere))
	f.run(f.admin, "createRole", "local", "roles", bson.A{"readWrite"}, "privileges", bson.A{}, "authenticationRestrictions", from(here))
	f.run(f.admin, "createRole", "both", "roles", bson.A{"readWrite", "office"}, "privileges", bson.A{}, "authenticationRestrictions", from(here))
	f.addUser(f.database.Name, "admitted", "local")
	f.addUser(f.database.Name, "refused", "both")
	f.addUser(f.database.Name, "refused_too", "readWrite", "office")
	f.config.AppUsers = append(slices.Clone(f.config.AppUsers), "admitted", "refused") // one is left unnamed
	f.side = f.open()
	wantLogins := func(when string, admitted ...string) {
		f.Helper()
		for _, user := range []string{"admitted", "refused", "refused_too"} {
			err := f.login(f.database.Name, user)[0].Client().Ping(f.ctx, nil)
			f.require(slices.Contains(admitted, user) == (err == nil), "%s, the login of %s gave %v", when, user, err)
		}
	}
	wantLogins("at first", "admitted")
	f.copying().copied()
	wantLogins("closed", "admitted")
	f.moveFence(side.Sealed, side.Live)
	wantLogins("live", "admitted")
	f.moveFence(side.Frozen, side.Closed, side.Standby)
	f.run(f.admin, "updateRole", "local", "authenticationRestrictions", from(elsewhere))
	f.run(f.admin, "revokeRolesFromRole", "both", "roles", bson.A{"office"})
	f.keep()
	wantLogins("after the roles changed", "refused")
	f.ok(f.side.Retire(f.ctx, false))
	wantLogins("aborted", "refused")
}

func fenceFollowsRoles(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	f.run(f.admin, "createRole", "reporting", "roles", bson.A{}, "privileges", bson.A{f.on("accounts", "find"), f.on("audit", "find")})
	reports := f.addUser(f.database.Name, "reports", "reporting")
	f.addUser(f.database.Name, "demoted", "readWrite")
	f.addUser(f.database.Name, "replaced", "readWrite")
	f.live().wantReads("live", reports, "accounts", true)

	f.run(f.admin, "updateRole", "reporting", "privileges", bson.A{f.on("rates", "find")})
	f.keep()
	for collection, allowed := range map[string]bool{"accounts": false, "audit": false, "rates": true} {
		f.wantReads("after the role changed", reports, collection, allowed)
	}
	f.run(f.admin, "dropRole", "reporting")
	f.keep()
	f.wantReads("after the role was dropped", reports, "rates", false)

	f.run(f.admin, "updateUser", "demoted", "roles", bson.A{"read"})
	f.run(f.admin, "dropUser", "replaced")
	f.addUser(f.database.Name, "replaced")
	f.ok(f.side.Retire(f.ctx, true))
	f.wantRoles("demoted", "read")
	f.wantRoles("replaced")
	f.wantOwnRolesOnly()
}

func fenceLeavesOtherCollections(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	lookup := bson.A{store.Doc("$lookup", store.Doc("from", "accounts", "pipeline", bson.A{}, "as", "all"))}
	f.run(f.admin, "create", "recent", "viewOn", "audit")
	f.run(f.admin, "create", "joined", "viewOn", "audit", "pipeline", lookup)
	f.run(f.admin, "create", "indirect", "viewOn", "joined")
	app := f.entrances()
	open, err := app[0].Client().StartSession()
	f.ok(err)
	defer open.EndSession(f.ctx)
	f.ok(open.StartTransaction())
	f.okay(app[0].Collection("audit").InsertOne(mongo.NewSessionContext(f.ctx, open), store.Doc()))
	f.ok(f.side.Prepare(f.ctx))
	f.ok(open.CommitTransaction(f.ctx))

	f.ok(app[0].CreateCollection(f.ctx, "fresh"))
	f.keep()
	for collection, allowed := range map[string]bool{"recent": true, "fresh": true, "joined": false, "indirect": false, "_tidemark": false} {
		f.wantReads("closed", app, collection, allowed)
	}
}

// fenceAsReleased leaves the application as the release before this one did on a live side.
func (f *fixture) fenceAsReleased() {
	other := "tidemark_fence.other." + mongotest.AppUser + "@" + f.database.Name
	reading, opening := "tidemark_fence."+f.config.Migration+".1.1.A", "tidemark_fence."+f.config.Migration+".1.2.B"
	for _, name := range f.fenceRoles() {
		f.run(f.admin, "dropRole", name)
	}
	f.run(f.admin, "createRole", other, "roles", bson.A{}, "privileges", bson.A{f.on("audit", "insert")})
	f.run(f.admin, "createRole", reading, "roles", bson.A{}, "privileges", bson.A{f.on("", "find")})
	f.run(f.admin, "createRole", opening, "roles", bson.A{"readWrite"}, "privileges", bson.A{})
	f.run(f.admin, "grantRolesToUser", mongotest.AppUser, "roles", bson.A{other, reading, opening})
	f.okay(f.admin.Collection("_tidemark").UpdateByID(f.ctx, store.StateID,
		store.Doc("$set", store.Doc("users", bson.A{store.Doc("user", mongotest.AppUser, "db", f.database.Name, "roles", bson.A{f.readWrite()})}))))
}

func fenceAdoptsRecordedUsers(t *testing.T, c *mongotest.Cluster) {
	for _, steps := range [][]side.FenceStep{nil, {side.Frozen, side.Closed, side.Standby, side.Sealed, side.Live}} {
		f := withAudit(newFixture(t, c)).live()
		f.fenceAsReleased()
		for _, step := range steps {
			f.moveFence(step)
			f.wantAccess(step.String(), f.entrances(), access.At(step, f.side.Routers))
		}
		f.ok(f.side.Retire(f.ctx, true))
		f.wantOwnRolesOnly()
	}
}

func fenceStopsOpenCursors(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	reports := f.addUser(f.database.Name, "reports", "read")[0]
	f.live()
	for id := range int64(3) {
		f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(id)))
	}
	cursor, err := reports.RunCommandCursor(f.ctx, store.Doc("find", "accounts", "batchSize", 0))
	f.ok(err)
	stream, err := reports.Collection("accounts").Watch(f.ctx, bson.A{})
	f.ok(err)
	f.moveFence(side.Frozen, side.Closed)
	f.require(!cursor.Next(f.ctx) && store.HasCode(cursor.Err(), store.CodeUnauthorized), "a cursor went on past the close (%v)", cursor.Err())
	f.require(!stream.Next(f.ctx) && store.HasCode(stream.Err(), store.CodeUnauthorized), "a change stream went on past the close (%v)", stream.Err())
}

func fenceWorksWithoutListingEveryUser(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	change := func(command string) {
		f.run(c.Admin.Database("admin"), command, "tidemark_"+f.database.Name,
			"privileges", bson.A{store.Doc("resource", store.Doc("cluster", true), "actions", bson.A{"viewUser"})})
		f.ok(f.side.Routers.Refresh(f.ctx))
	}
	wantProblem := func() {
		problems, err := f.side.Check(f.ctx)
		asks := func(p side.Problem) bool { return strings.Contains(p.Fix, "viewUser") && !p.Warning }
		f.require(err == nil && slices.ContainsFunc(problems, asks), "check gave %v, %v", problems, err)
	}
	change("revokePrivilegesFromRole")
	wantProblem()
	// An earlier release began migrations without the right.
	change("grantPrivilegesToRole")
	f.copying()
	change("revokePrivilegesFromRole")
	wantProblem()
	f.wantText(f.side.Rehearse(f.ctx), "viewUser")
	users := append(f.addUser("admin", "ops_"+f.database.Name, f.readWrite()), f.addUser(f.database.Name, "batch", "readWrite")...)
	f.keep()
	f.wantAccess("closed", users, access.None)
	change("grantPrivilegesToRole")
	f.ok(f.side.Rehearse(f.ctx))
}
