package mongo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// gated gives the application a gated role, which has the collection audit of its own.
func (f *fixture) gated() *fixture {
	f.ok(f.database.GateAppUser(f.ctx))
	f.run(f.admin, "grantPrivilegesToRole", mongotest.GatedRole, "privileges", bson.A{f.on("audit", "insert")})
	f.ok(f.side.Routers.Refresh(f.ctx))
	return withAudit(f)
}

// ofGatedRole wants a test's application to have kept its own role, and never to have been given a stand-in.
func ofGatedRole(test func(*fixture)) func(*testing.T, *mongotest.Cluster) {
	return func(t *testing.T, c *mongotest.Cluster) {
		f := newFixture(t, c).gated()
		test(f)
		f.wantRoles(mongotest.AppUser, mongotest.GatedRole)
		f.require(!slices.Contains(f.fenceRoles(), "tidemark_fence.for."+mongotest.GatedRole), "the gated role has a stand-in")
	}
}

func TestGatedRoles(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"FollowTheFence":            ofGatedRole(gatesFollowTheFence),
		"AreRevokedOnAClosedSide":   ofGatedRole(gatedRoleIsRevoked),
		"ReachNoRecord":             ofGatedRole(gatesReachNoRecord),
		"GetNothingFromAnAbort":     ofGatedRole(gatesGoWithAnAbort),
		"FollowGrantsAndTables":     ofGatedRole(gatesFollowGrants),
		"LoseTheirOpenTransactions": ofGatedRole(gatesEndTransactions),
		"BoundTheGateway":           ofGatedRole(gatesBoundTheGateway),
		"ReplaceAStandInWhileLive":  gatedRoleReplacesAStandIn,
		"OutlastLateCallers":        ofGatedRole(gatesOutlastLateCallers),
	})
}

func gatesFollowTheFence(f *fixture) {
	f.run(f.admin, "createRole", "team", "roles", bson.A{mongotest.GatedRole}, "privileges", bson.A{})
	users := slices.Concat(f.entrances(), f.addUser(f.database.Name, "member", "team"))
	reader := f.addUser(f.database.Name, "analyst", mongotest.GatedRole)
	f.config.Readers = []string{"analyst"}
	f.side = f.open()
	f.copying().copied().keep()
	f.wantAccess("standing by", users, access.None)
	f.wantAccess("standing by, the reader", reader, access.Read)
	f.wantAccess("a new user, before any look", f.addUser(f.database.Name, "newcomer", mongotest.GatedRole), access.None)
	for range 2 {
		f.moveFence(side.Sealed, side.Live)
		f.wantAccess("live", slices.Concat(users, reader), access.Write)
		f.keep()
		f.wantRoles("member", "team")
		f.moveFence(side.Frozen)
		f.wantAccess("frozen", users, access.At(side.Frozen, f.side.Routers))
		f.moveFence(side.Closed, side.Standby)
		f.wantAccess("rolled back", users, access.None)
		f.wantAccess("rolled back, the reader", reader, access.Read)
	}
	f.moveFence(side.Sealed, side.Live)
	for range 2 {
		f.ok(f.side.Retire(f.ctx, true))
		f.wantAccess("finished", slices.Concat(users, reader), access.Write)
	}
	f.require(len(f.fenceRoles()) == 0, "roles are left: %v", f.fenceRoles())
}

func gatedRoleReplacesAStandIn(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	f.keep()
	f.gated().keep()
	f.wantRoles(mongotest.AppUser, mongotest.GatedRole)
	f.wantAccess("live", f.entrances(), access.Write)
	f.rolledBack().wantAccess("rolled back", f.entrances(), access.None)
	f.moveFence(side.Sealed, side.Live)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantRoles(mongotest.AppUser, mongotest.GatedRole)
	f.wantAccess("finished", f.entrances(), access.Write)
}

func gatedRoleIsRevoked(f *fixture) {
	f.config.Readers = []string{"analyst"}
	f.side = f.open()
	leavers := slices.Concat(f.addUser(f.database.Name, "leaver", mongotest.GatedRole), f.addUser(f.database.Name, "analyst", mongotest.GatedRole))
	f.copying().copied()
	for _, user := range []string{"leaver", "analyst"} {
		f.run(f.admin, "revokeRolesFromUser", user, "roles", bson.A{mongotest.GatedRole})
	}
	f.keep()
	f.wantReads("closed", leavers, "accounts", false)
	f.moveFence(side.Sealed, side.Live)
	f.wantReads("live", leavers, "accounts", false)
	f.ok(f.refusesWrite(leavers[0]))
	f.pay()
	f.ok(f.side.Retire(f.ctx, true))
	f.wantRoles("leaver")
	f.wantRoles("analyst")
}

func gatesReachNoRecord(f *fixture) {
	app := f.entrances()[0]
	f.live().keep()
	f.ok(f.side.Deposit(f.ctx, 1, []byte("plan")))
	spoil := func(when string) {
		for _, name := range []string{mapping.ReservedPrefix, depositsCollection} {
			_, edit := app.Collection(name).DeleteMany(f.ctx, store.Doc())
			rename := app.Client().Database("admin").RunCommand(f.ctx, store.Doc("renameCollection", app.Name()+".accounts", "to", app.Name()+"."+name, "dropTarget", true)).Err()
			for _, err := range []error{edit, rename, app.Collection(name).Drop(f.ctx), app.Drop(f.ctx)} {
				f.require(store.HasCode(err, store.CodeUnauthorized), "%s, spoiling %s gave %v", when, name, err)
			}
		}
	}
	spoil("live")
	f.okay(f.side.Fence(f.ctx, 0))
	f.pay()
	f.ok(f.side.Retire(f.ctx, true))
	spoil("finished")
	f.okay(app.ListCollectionNames(f.ctx, store.Doc()))
}

// keptCopy names the collection in which an abort has kept the accounts.
func (f *fixture) keptCopy() string {
	f.Helper()
	copies, err := f.admin.ListCollectionNames(f.ctx, store.Doc("name", store.Doc("$regex", `^_tidemark_aborted\.accounts`)))
	f.require(err == nil && len(copies) == 1, "the copies are %v (%v)", copies, err)
	return copies[0]
}

func gatesGoWithAnAbort(f *fixture) {
	f.live().pay()
	f.ok(f.rolledBack().side.Retire(f.ctx, false))
	f.wantAccess("aborted", f.entrances(), access.None)
	f.wantReads("aborted", f.entrances(), f.keptCopy(), false)
	f.require(len(f.fenceRoles()) == 0, "roles are left: %v", f.fenceRoles())

	f.config.Migration += "2"
	f.side = f.open()
	f.live().pay()
	f.wantReads("live in the next migration", f.entrances(), f.keptCopy(), false)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantReads("after its finish", f.entrances(), f.keptCopy(), false)
}

func gatesFollowGrants(f *fixture) {
	app := f.entrances()
	f.live()
	f.run(f.admin, "create", "totals", "viewOn", "accounts")
	late := accounts()
	late.Name = "fees"
	mapped, problems := mapping.Apply([]*record.Table{late}, nil)
	f.ok(store.Refusal(problems))
	stale := f.side
	f.config.Tables = slices.Concat(f.config.Tables, mapped)
	f.side = f.open()
	f.wantReads("before its table has joined", app, "fees", false)
	f.ok(f.side.Reshape(f.ctx))
	f.ok(stale.KeepFence(f.ctx))
	f.wantReads("once its table has joined", app, "fees", true)
	f.wantReads("live", app, "totals", true)

	regrant := func(role string) {
		f.run(f.admin, "updateRole", mongotest.GatedGrants, "roles", bson.A{role})
	}
	regrant("read")
	f.keep()
	f.wantAccess("with fewer grants", app, access.Read)
	f.run(f.admin, "dropRole", mongotest.GatedGrants)
	f.keep()
	f.wantAccess("with no grants", app, access.None)
	f.run(f.admin, "createRole", mongotest.GatedGrants, "roles", bson.A{"readWrite"}, "privileges", bson.A{})
	f.keep()
	f.wantAccess("with new grants", app, access.Write)
	f.rolledBack().wantReads("rolled back", app, "totals", false)

	f.moveFence(side.Sealed, side.Live)
	regrant("read")
	f.ok(f.side.Retire(f.ctx, true))
	f.wantAccess("finished before any look at fewer grants", app, access.Read)
}

func gatesEndTransactions(f *fixture) {
	app := f.entrances()[0]
	begin := func(collection string) (commit func() error) {
		session, err := app.Client().StartSession()
		f.ok(errors.Join(err, session.StartTransaction()))
		f.Cleanup(func() { session.EndSession(context.Background()) })
		f.okay(app.Collection(collection).InsertOne(mongo.NewSessionContext(f.ctx, session), accountDocument(1)))
		return func() error { return session.CommitTransaction(f.ctx) }
	}
	f.ok(f.copying().copied().side.ReadyToSeal(f.ctx))
	commit := begin("audit")
	f.moveFence(side.Sealed, side.Live)
	f.require(commit() != nil, "a transaction with a snapshot of the standby outlasted the cutover")
	commit = begin("accounts")
	f.moveFence(side.Frozen)
	f.require(commit() != nil, "a transaction committed after the freeze")
	f.wantRows()
}

func gatesBoundTheGateway(f *fixture) {
	ref := f.side.Access(&store.State{Collections: []string{"accounts"}}).(access.Fence)
	known, err := ref.HoldingsOf(f.ctx, f.config.AppUsers)
	f.ok(err)
	earlier := &record.Table{Name: "customers", Collection: "customers"}
	f.config.MovedUsers = map[string][]string{earlier.Collection: {"clerk"}}
	f.side = f.open()
	wantPermitted := func(when string, table *record.Table, want bool) {
		f.Helper()
		if known, err = known.Refresh(f.ctx); errors.Is(err, access.ErrOtherRoles) {
			known, err = ref.HoldingsOf(f.ctx, f.config.AppUsers)
		}
		f.ok(err)
		verdict := f.side.Permit(known.Rights, side.Txn{{Kind: record.Delete, Table: table}})
		f.require((verdict == nil) == want, "%s, the verdict on a delete from %s is %v", when, table.Name, verdict)
	}
	f.run(f.admin, "updateRole", mongotest.GatedRole, "privileges", bson.A{})
	wantPermitted("before the start", f.table, false)
	f.copying().copied()
	wantPermitted("ahead of the opening", f.table, true)
	f.moveFence(side.Sealed, side.Live)
	wantPermitted("live", earlier, false)
	for _, role := range []string{"read", "readWrite"} {
		f.run(f.admin, "updateRole", mongotest.GatedGrants, "roles", bson.A{role})
		wantPermitted("with the grants of "+role, f.table, role == "readWrite")
	}
	for _, command := range []string{"revokeRolesFromUser", "grantRolesToUser"} {
		f.run(f.admin, command, mongotest.AppUser, "roles", bson.A{mongotest.GatedRole})
		wantPermitted("after "+command, f.table, command == "grantRolesToUser")
	}
	f.ok(f.side.Retire(f.ctx, true))
	wantPermitted("finished", f.table, true)
	known, err = ref.HoldingsOf(f.ctx, f.config.AppUsers)
	f.ok(err)
	f.run(f.admin, "revokePrivilegesFromRole", mongotest.GatedRole, "privileges", bson.A{f.on("accounts", "remove")})
	wantPermitted("finished, and without the right", f.table, false)
}

func gatesOutlastLateCallers(f *fixture) {
	f.live().pay()
	v, err := f.side.View(f.ctx)
	f.ok(err)
	f.rolledBack()
	f.require(f.side.Access(&v.State).Open(f.ctx) != nil, "a late opening was not refused")
	f.keep()
	f.wantAccess("after a late opening", f.entrances(), access.None)

	// A look at the users that finds the migration ended drops the gates before Retire has come to them.
	f.moveFence(side.Sealed, side.Live)
	v, err = f.side.View(f.ctx)
	f.ok(err)
	f.okay(f.side.end(f.ctx, true))
	f.addUser(f.database.Name, "newcomer", mongotest.GatedRole)
	_, err = f.side.FenceUsers(f.ctx, &v.State)
	f.require(errors.Is(err, side.ErrNotPrepared) && len(f.fenceRoles()) == 0, "the late look gave %v, and left %v", err, f.fenceRoles())
	f.ok(f.side.Retire(f.ctx, true))
	f.wantAccess("finished", f.entrances(), access.Write)
}

func TestPrintedCommandsGateTheUsersRoles(t *testing.T) {
	prereq.Programs(t, "mongosh")
	t.Parallel()
	f := soleFixture(t, mongotest.Options{})
	analyst := f.addUser("admin", "analyst", bson.M{"role": "read", "db": f.database.Name})
	f.addUser(f.database.Name, "keeper", "dbAdmin")
	migration := f.config.Migration
	fix := func() string {
		risks, err := f.open().Risks(f.ctx)
		f.require(err == nil && len(risks) > 0 && risks[len(risks)-1].Lost == "ungated_roles", "the risks are %v (%v)", risks, err)
		return risks[len(risks)-1].Fix
	}
	f.wantRisks("in a migration that is under way")
	f.config.Migration = ""
	withAudit(f)
	f.require(!strings.Contains(fix(), "revokeRolesFromUser"), "the fix would take another collection away: %s", fix())
	f.ok(f.admin.Collection("audit").Drop(f.ctx))
	_, commands, _ := strings.Cut(fix(), ": ")
	f.shell(commands + "\n")
	f.wantRisks("after the printed commands")
	f.wantRoles("keeper", "dbAdmin")

	rightless := func() bool {
		problems, err := f.open().Check(f.ctx)
		f.ok(err)
		return strings.Contains(fmt.Sprint(problems), "could use no migrated collection")
	}
	f.require(!rightless(), "check warns of a user who has grants")
	f.addUser(f.database.Name, "idle")
	f.config.AppUsers = append(f.config.AppUsers, "idle")
	f.require(rightless(), "check does not warn of a user who has none")

	f.config.Migration = migration
	f.live().pay()
	f.wantReads("live", analyst, "accounts", true)
	f.ok(f.refusesWrite(analyst[0]))
}

func TestGatesThatOutgrowOneReplyOpenAndClose(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).gated().copying().copied()
	for _, name := range []string{"second", "third", "fourth"} {
		f.run(f.admin, "createRole", name, "roles", bson.A{}, "privileges", bson.A{})
		f.run(f.admin, "createRole", "tidemark_grants."+name, "roles", bson.A{"readWrite"}, "privileges", bson.A{})
	}
	var names bson.A
	for n := range 2500 {
		names = append(names, fmt.Sprintf("%0200d", n))
	}
	f.okay(f.admin.Collection(mapping.ReservedPrefix).UpdateByID(f.ctx, store.StateID, store.Doc("$push", store.Doc("collections", store.Doc("$each", names)))))
	f.keep()
	f.moveFence(side.Sealed, side.Live)
	err := f.admin.RunCommand(f.ctx, store.Doc("rolesInfo", 1, "showPrivileges", true)).Err()
	f.require(err != nil, "the roles fit one reply")
	f.keep()
	f.wantAccess("live", f.entrances(), access.Write)
	f.rolledBack().wantAccess("rolled back", f.entrances(), access.None)
}
