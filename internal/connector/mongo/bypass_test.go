package mongo

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/fence"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestValidatorsOfAClosedSide(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"RefuseMisspeltRows":           bypassKeepsTheSpellings,
		"OfOthersAreKept":              bypassSparesAnOwnValidator,
		"AreBypassedOnceThatIsGranted": bypassWaitsForItsRight,
		"OfAnEarlierReleaseArePassed":  replayAndCopyPassAnEarlierReleasesValidator,
		"OfAnEarlierReleaseGo":         earlierReleasesValidatorGoes,
	})
}

func TestCheckRefusesTheRoleOfAGroup(t *testing.T) { onEachTopology(t, checkRefusesAGroupsRole) }

// bypassing has the keeper make its round, and wants replay to bypass the validators from then on.
func (f *fixture) bypassing() *fixture {
	f.Helper()
	f.ok(persist(f.ctx, func() error { return f.side.KeepFence(f.ctx) }))
	v, err := f.side.View(f.ctx)
	f.require(err == nil && v.Bypass, "replay does not bypass the validators (%v)", err)
	return f
}

// shut closes the first table's collection as v0.6.0 did where it had no write block.
func (f *fixture) shut(beside ...bson.E) *fixture {
	f.okay(store.Durably(f.ctx, f.admin, shape.Rules("accounts", append(store.Doc("$jsonSchema", store.Doc("title", documents.ShutterTitle, "not", store.Doc())), beside...))))
	return f
}

// wantShut checks what an administrator's insert and update get, whom no role stops.
func (f *fixture) wantShut(when string, shut bool) {
	f.Helper()
	accounts := f.admin.Collection("accounts")
	_, inserted := accounts.InsertOne(f.ctx, accountDocument(-7))
	f.okay(accounts.DeleteOne(f.ctx, store.Doc("_id", -7)))
	f.require(shut && store.HasCode(inserted, codeValidationFailed) || !shut && inserted == nil, "%s, an insert gave %v", when, inserted)
}

func earlierReleasesValidatorGoes(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live().rolledBack().bypassing().shut()
	f.ok(f.side.UndoLateWork(f.ctx))
	f.wantShut("with no block, and no word of the operator's", true)
	f.ok(f.accepting("shared_database").side.UndoLateWork(f.ctx))
	f.wantShut("once the risk is accepted", false)
	f.ok(f.shut().side.ReadyToSeal(f.ctx))
	f.wantShut("ready for a cutover", false)

	f.moveFence(side.Sealed, side.Live)
	// The gateway holds its write, or calls the side unavailable. The row is not to blame.
	brief, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	err := f.shut().side.Execute(brief, f.attempt, []side.Txn{{f.op(record.Put, 1, account(1, 0, "x"))}})[0].Err
	f.require(err != nil && !strings.Contains(err.Error(), side.ErrInvalid.Error()), "a write to a collection that was left shut gave %v", err)
	f.ok(f.side.UndoLateWork(f.ctx))
	f.wantShut("live", false)
	_, err = f.admin.Collection("accounts").InsertOne(f.ctx, store.Doc("_id", 2, "stray", true))
	f.require(store.HasCode(err, codeValidationFailed), "a document with an unknown field got the error %v", err)
	f.ok(f.shut().side.Retire(f.ctx, true))
	f.wantShut("finished", false)
}

func replayAndCopyPassAnEarlierReleasesValidator(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live().rolledBack().bypassing().shut()
	f.ok(f.apply(f.put(account(1, 1, "a")), f.delete(f.key(9))))
	f.ok(f.apply(f.put(account(1, 2, "b"))))
	f.ok(f.side.Edit(f.ctx, f.table, []side.Edit{{From: "note", To: "memo"}, {From: "memo", To: "note"}}))
	f.wantRows(account(1, 2, "b"))
	f.ok(f.side.Reshape(f.ctx))
	for _, step := range []side.GateStep{side.GateWiped, side.GateOpen, side.GateClosed, side.GateClean} {
		f.ok(f.side.MoveGates(f.ctx, 0, f.config.Tables, side.Gate{Generation: 2, Step: step}))
		if step == side.GateOpen {
			f.ok(f.apply(f.delete(f.key(2))))
			load := f.loadOf(account(2, 0, "gone"), account(3, 3, "c"))
			load.Generation = 2
			f.okay(f.side.Load(f.ctx, load))
		}
	}
	f.wantRows(account(3, 3, "c"))
	f.wantShut("after a new copy", true)
}

func bypassKeepsTheSpellings(t *testing.T, c *mongotest.Cluster) {
	table := accountsWithUniqueNotes(true)
	table.Indexes[0].Collation = &record.Collation{Strength: 2}
	f := newFixture(t, c, table).live().rolledBack().bypassing()
	f.wantRejected(f.apply(f.put(account(1, 0, "a")), f.put(account(2, 0, "\u1C90"))), f.key(2))
	f.ok(f.apply(f.put(account(1, 0, "a"))))
	f.wantRows(account(1, 0, "a"))
}

func bypassSparesAnOwnValidator(t *testing.T, c *mongotest.Cluster) {
	other := accounts()
	other.Name = "own"
	f := newFixture(t, c, accounts(), other).live()
	f.run(f.admin, "collMod", "own", "validator", store.Doc("balance", store.Doc("$gte", 0)))
	f.rolledBack().bypassing()
	both := func(balance int64) error {
		own := f.put(account(2, balance, "x"))
		own.Table = f.config.Tables[1]
		return f.apply(f.put(account(1, 0, "x")), own, f.delete(f.key(9)))
	}
	f.wantRejected(both(-1), f.key(2))
	f.ok(both(1))
}

func bypassWaitsForItsRight(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	change := func(command string) {
		f.run(c.Admin.Database("admin"), command, "tidemark_"+f.database.Name, "privileges", bson.A{f.on("", fence.BypassAction)})
		f.ok(f.side.Routers.Refresh(f.ctx))
	}
	change("revokePrivilegesFromRole")
	f.wantRefused(func(*side.Config) {}, fence.BypassAction)
	// The last release began migrations without the right.
	change("grantPrivilegesToRole")
	f.live()
	change("revokePrivilegesFromRole")
	problems, err := f.side.Check(f.ctx)
	f.require(err == nil && slices.ContainsFunc(problems, func(p side.Problem) bool { return strings.Contains(p.Fix, fence.BypassAction) }), "check gave %v, %v", problems, err)
	f.ok(f.side.Rehearse(f.ctx))
	f.rolledBack().keep()
	f.ok(f.apply(f.put(account(1, 0, "x"))))
	change("grantPrivilegesToRole")
	f.bypassing()
	f.ok(f.apply(f.put(account(1, 1, "x"))))
}

func checkRefusesAGroupsRole(t *testing.T, c *mongotest.Cluster) {
	f, admin := newFixture(t, c), c.Admin.Database("admin")
	groups := []string{"CN=" + f.database.Name + ",DC=example", "okta/" + f.database.Name}
	for _, group := range groups {
		f.run(admin, "createRole", group, "roles", bson.A{f.readWrite()}, "privileges", bson.A{})
	}
	f.wantRefused(func(*side.Config) {}, groups...)
	for _, group := range groups {
		f.run(admin, "revokeRolesFromRole", group, "roles", bson.A{f.readWrite()})
	}
	f.ok(f.live().side.Rehearse(f.ctx))
	f.run(admin, "grantRolesToRole", groups[0], "roles", bson.A{f.readWrite()})
	f.wantText(f.side.Rehearse(f.ctx), groups[0])
}
