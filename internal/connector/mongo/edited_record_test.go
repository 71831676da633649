package mongo

import (
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestUsersGetOnlyTheRolesThatTheyWereGiven(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"WhateverTheRecordSays":      editedRecordGivesNothing,
		"OrThatOfAnEarlierRelease":   editedOldRecordGivesNothing,
		"AndNotOneThatWasMadeAgain":  remadeRoleHasItsOwnHolders,
		"NorAnEarlierWavesValidator": editedRecordChangesNoCollection,
	})
}

// editState changes the fence's record as the application, whose readWrite covers it on a live side.
func (f *fixture) editState(update ...any) {
	f.Helper()
	f.okay(f.entrances()[0].Collection("_tidemark").UpdateByID(f.ctx, store.StateID, store.Doc(update...)))
}

func (f *fixture) recordRoles(user string, names ...string) {
	f.Helper()
	entry := access.User{Name: access.UserName{User: user, DB: f.database.Name}}
	for _, name := range names {
		entry.Roles = append(entry.Roles, access.RoleName{Role: name, DB: f.database.Name})
	}
	f.editState("$set", store.Doc("users", bson.A{entry}))
}

func editedRecordGivesNothing(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	f.addUser(f.database.Name, "reports", "read")
	f.live().keep()
	f.recordRoles(mongotest.AppUser, "dbOwner", "readWrite")
	f.keep()
	f.recordRoles(mongotest.AppUser, "read", "readWrite")
	f.run(f.admin, "dropRole", "tidemark_fence.for.read")
	f.keep()

	f.editState("$set", store.Doc("access", access.None))
	f.moveFence(side.Frozen, side.Closed)
	f.wantAccess("closed", f.entrances(), access.None)
	f.moveFence(side.Standby, side.Sealed, side.Live)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantOwnRolesOnly()
}

func editedOldRecordGivesNothing(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).live()
	f.fenceAsReleased()
	f.ok(f.side.Routers.Refresh(f.ctx))
	f.recordRoles(mongotest.AppUser, "dbOwner", "readWrite", "userAdmin")
	f.keep()
	f.ok(f.side.Retire(f.ctx, true))
	f.wantOwnRolesOnly()
}

func remadeRoleHasItsOwnHolders(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	create := func(role string) {
		f.run(f.admin, "createRole", role, "roles", bson.A{}, "privileges", bson.A{f.on("accounts", "find")})
	}
	remake := func(role string) {
		f.run(f.admin, "dropRole", role)
		create(role)
		f.run(f.admin, "grantRolesToUser", "staff", "roles", bson.A{role})
	}
	roles := []string{"at_end", "at_freeze", "at_opening", "while.closed"}
	for _, role := range roles {
		create(role)
	}
	staff, contractor := f.addUser(f.database.Name, "staff"), f.addUser(f.database.Name, "contractor")
	for _, user := range []string{"staff", "contractor"} {
		f.run(f.admin, "grantRolesToUser", user, "roles", roles)
	}
	f.copying().copied()
	remake("while.closed")
	f.keep()
	remake("at_opening")
	f.moveFence(side.Sealed, side.Live)
	f.run(f.admin, "revokeRolesFromUser", "contractor", "roles", bson.A{"tidemark_fence.for.at_end", "tidemark_fence.for.at_freeze"})
	f.ok(f.side.Routers.Refresh(f.ctx))
	f.wantReads("with no role", contractor, "accounts", false)
	f.run(f.admin, "grantRolesToUser", "contractor", "roles", roles[:2])
	f.keep()
	f.wantReads("with the new roles", staff, "accounts", true)

	remake("at_freeze")
	f.rolledBack().keep()
	remake("at_end")
	f.ok(f.side.Retire(f.ctx, false))
	f.wantRoles("staff", roles...)
	f.wantRoles("contractor")
	f.wantOwnRolesOnly()
}

func editedRecordChangesNoCollection(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	f.run(f.admin, "create", "moved", "validator", store.Doc("$or", bson.A{store.Doc("$jsonSchema", store.Doc("title", store.ValidatorTitle+"0"))}))
	f.config.MovedUsers = map[string][]string{"moved": {mongotest.AppUser}}
	f.side = f.open()
	f.live()
	f.editState("$set", store.Doc("departed", bson.A{"moved"}, "left", bson.A{"moved"}))
	f.keep()
	f.ok(f.side.releaseDeparted(f.ctx))
	f.editState("$set", store.Doc("departed", bson.A{"moved"}, "left", bson.A{"moved"}))
	f.ok(f.side.Retire(f.ctx, true))
	catalog, err := f.side.Catalog(f.ctx)
	f.ok(err)
	title, _ := catalog["moved"].OwnValidator()
	f.require(title != "", "an earlier wave's collection has lost its validator or its name")
}
