package mongo

import (
	"errors"
	"slices"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestAbortedCopyStaysClosed(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"UntilItsOwnWave":                abortedCopyAwaitsItsWave,
		"WhateverRolesAreGivenLater":     abortedCopyIgnoresRoles,
		"UntilItsViewIsDropped":          collectionInAPlaceholdersPlaceIsOpen,
		"WhereNoRoleClosesIt":            abortedCopyIsClosedWithTheGatewayAsFence,
		"WhenATableTakesItsName":         abortedCopyJoinsNoLiveSide,
		"WhenABackupOfItsWaveIsFinished": abortedCopyOutlastsASecondFinish,
		"WhenTheAbortIsCutOff":           abortGoesOnAfterARename,
		"WhenARestoreBringsItBack":       restoredCopyIsShelved,
	})
}

func accountsAndRates() []*record.Table {
	rates := accounts()
	rates.Name = "rates"
	return []*record.Table{accounts(), rates}
}

// withStaleCopy has a migration of accounts and rates under way, with a row in accounts.
func withStaleCopy(t *testing.T, c *mongotest.Cluster, gatewayFence bool) *fixture {
	f := withAudit(newFixture(t, c, accountsAndRates()...))
	f.config.GatewayFence = gatewayFence
	f.side = f.open()
	f.copying().run(f.admin, "create", "recent", "viewOn", "accounts")
	f.ok(f.apply(f.put(account(1, 1, "stale"))))
	return f
}

// abortedThenRates aborts a migration of accounts and rates, and then readies one of rates alone.
func abortedThenRates(t *testing.T, c *mongotest.Cluster) (f *fixture, accountsTable *record.Table) {
	f = withStaleCopy(t, c, false)
	f.ok(f.side.Retire(f.ctx, false))
	accountsTable = f.config.Tables[0]
	return f.nextWave("second", f.config.Tables[1]), accountsTable
}

func (f *fixture) nextWave(name string, table *record.Table) *fixture {
	f.config.Migration, f.config.Tables, f.table, f.attempt = name, []*record.Table{table}, table, 0
	f.config = placed(f.config, f.cluster)
	f.side = f.open()
	return f
}

func (f *fixture) wantRatesWritable(entrances []*mongo.Database) {
	f.Helper()
	for _, db := range entrances {
		f.okay(db.Collection("rates").DeleteOne(f.ctx, store.Doc("_id", -1)))
	}
}

// wantPlaceholder checks that the users, and an administrator too, can neither read nor write accounts.
func (f *fixture) wantPlaceholder(when string, users ...*mongo.Database) {
	f.Helper()
	for i, db := range append(slices.Clone(users), f.admin) {
		c := db.Collection("accounts")
		_, count := c.CountDocuments(f.ctx, store.Doc())
		_, estimate := c.EstimatedDocumentCount(f.ctx)
		_, insert := c.InsertOne(f.ctx, accountDocument(99))
		_, update := c.UpdateMany(f.ctx, store.Doc(), store.Doc("$inc", store.Doc("balance", 1)))
		_, remove := c.DeleteMany(f.ctx, store.Doc())
		_, watch := c.Watch(f.ctx, bson.A{})
		for call, err := range map[string]error{
			"find": c.FindOne(f.ctx, store.Doc("_id", 1)).Err(), "count": count, "estimate": estimate, "insert": insert, "update": update, "delete": remove, "watch": watch,
		} {
			_, refused := errors.AsType[mongo.ServerError](err)
			f.require(refused, "%s, the %s of user %d gave %v", when, call, i, err)
		}
	}
	f.wantText(f.admin.Collection("accounts").FindOne(f.ctx, store.Doc()).Err(), shape.PlaceholderText)
}

// wantShelved checks how many documents of accounts a shelf has.
func (f *fixture) wantShelved(on shape.Shelf, documents int64) {
	f.Helper()
	catalog, err := f.side.Catalog(f.ctx)
	f.ok(err)
	var sum int64
	for _, c := range on.Holding(catalog, "accounts") {
		count, err := f.admin.Collection(c.Name).CountDocuments(f.ctx, store.Doc())
		f.ok(err)
		sum += count
	}
	f.require(sum == documents, "%s has %d documents, want %d", on, sum, documents)
}

func abortedCopyAwaitsItsWave(t *testing.T, c *mongotest.Cluster) {
	f, accountsTable := abortedThenRates(t, c)
	f.wantOwnRolesOnly()
	entrances := f.entrances()
	f.live()
	entrances = slices.Concat(entrances, f.addUser(f.database.Name, "owner", "dbOwner"))
	f.keep()
	f.wantPlaceholder("with the next wave live", entrances...)
	f.wantText(entrances[0].Collection("recent").FindOne(f.ctx, store.Doc()).Err(), shape.PlaceholderText)
	f.wantRatesWritable(entrances)
	f.okay(entrances[0].Collection("made_by_an_insert").InsertOne(f.ctx, store.Doc()))
	f.moveFence(side.Frozen)
	f.wantPlaceholder("in the next wave's rollback", entrances...)
	f.moveFence(side.Live)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantPlaceholder("after the next wave", entrances...)
	f.wantRatesWritable(entrances)
	f.wantOwnRolesOnly()
	f.wantShelved(shape.AbortedShelf, 1)

	f.nextWave("third", accountsTable).copying().copied().wantRows()
	f.wantShelved(shape.AbortedShelf, 1)
	f.wantAccess("in its own wave", entrances, access.None)
	f.wantRatesWritable(entrances)
	f.moveFence(side.Sealed, side.Live)
	f.wantAccess("live", entrances, access.Write)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantOwnRolesOnly()
}

func abortedCopyIgnoresRoles(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c)
	makeRole := func() {
		f.run(f.admin, "createRole", "payments", "privileges", bson.A{}, "roles", bson.A{"readWrite"})
		f.run(f.admin, "updateUser", mongotest.AppUser, "roles", bson.A{"payments"})
	}
	makeRole()
	f.ok(f.live().side.Retire(f.ctx, false))
	f.wantRoles(mongotest.AppUser, "payments")
	f.run(f.admin, "dropRole", "payments")
	makeRole()
	f.wantPlaceholder("after the abort", slices.Concat(f.entrances(), f.addUser(f.database.Name, "later", "readWrite"))...)
}

func collectionInAPlaceholdersPlaceIsOpen(t *testing.T, c *mongotest.Cluster) {
	f, accountsTable := abortedThenRates(t, c)
	f.ok(f.live().side.Retire(f.ctx, true))
	f.run(f.admin, "drop", "accounts")
	f.okay(f.entrances()[0].Collection("accounts").InsertOne(f.ctx, accountDocument(2)))
	f.keepAfterEnd()
	f.wantAccess("in the view's place", f.entrances(), access.Write)
	f.nextWave("third", accountsTable).wantRefused(func(*side.Config) {}, "not empty")
}

// keepAfterEnd does what the control nodes do while no migration runs.
func (f *fixture) keepAfterEnd() {
	f.Helper()
	f.config.Migration = ""
	f.side = f.open()
	f.ok(f.side.KeepFence(f.ctx))
}

// A backup from before the cutover is restored after finish, and so is ended as live while it stands by.
func abortedCopyOutlastsASecondFinish(t *testing.T, c *mongotest.Cluster) {
	f, accountsTable := abortedThenRates(t, c)
	f.copying().copied()
	f.ok(f.side.Retire(f.ctx, true))
	f.wantPlaceholder("after the wave", f.entrances()...)
	f.wantRatesWritable(f.entrances())
	f.nextWave("third", accountsTable).copying().copied().wantRows()
}

func abortedCopyJoinsNoLiveSide(t *testing.T, c *mongotest.Cluster) {
	f, accountsTable := abortedThenRates(t, c)
	f.live()
	f.config.Tables = append(f.config.Tables, accountsTable)
	f.config = placed(f.config, f.cluster)
	f.side = f.open()
	f.wantText(f.side.Reshape(f.ctx), `"accounts" is the view that an aborted migration has left`)
	f.keep()
	f.wantPlaceholder("after the refusal", f.entrances()...)

	f.run(f.admin, "drop", "accounts")
	f.ok(f.side.Reshape(f.ctx))
	f.keep()
	f.wantAccess("once the view is dropped", f.entrances(), access.Write)
}

func abortedCopyIsClosedWithTheGatewayAsFence(t *testing.T, c *mongotest.Cluster) {
	f := withStaleCopy(t, c, true)
	f.ok(f.side.Retire(f.ctx, false))
	tables := f.config.Tables
	f.nextWave("second", tables[1]).live()
	f.wantPlaceholder("with the next wave live", f.entrances()...)
	f.ok(f.side.Retire(f.ctx, true))
	f.nextWave("third", tables[0]).copying().copied().wantRows()
}

func abortGoesOnAfterARename(t *testing.T, c *mongotest.Cluster) {
	f := withStaleCopy(t, c, false)
	f.okay(f.side.end(f.ctx, false))
	catalog, err := f.side.Catalog(f.ctx)
	f.ok(err)
	f.ok(f.side.MoveTo(f.ctx, shape.AbortedShelf, catalog["accounts"]))
	f.ok(f.side.Retire(f.ctx, false))
	f.wantPlaceholder("after the second try", f.entrances()...)
	f.wantShelved(shape.AbortedShelf, 1)
	f.wantOwnRolesOnly()

	f.nextWave("second", f.table).copying()
	f.require(f.side.MoveTo(f.ctx, shape.AbortedShelf, catalog["accounts"]) != nil, "a late rename took the next migration's collection")
}

func restoredCopyIsShelved(t *testing.T, c *mongotest.Cluster) {
	f := withStaleCopy(t, c, false)
	f.ok(f.apply(f.delete(f.key(2)))) // which leaves a marker
	f.config.Aborted = true
	f.ok(f.open().KeepFence(f.ctx))
	f.wantPlaceholder("after the restore", f.addUser(f.database.Name, "later", "readWrite")...)
	fence, err := f.side.Fence(f.ctx, 0)
	f.require(err == nil && fence.Step == side.Standby, "the fence that shows the restore is %v (%v)", fence, err)
	f.ok(f.side.Retire(f.ctx, false))
	f.wantPlaceholder("after the end", f.entrances()...)
	f.wantOwnRolesOnly()
}

func TestLateTidyingLeavesTheNextMigrationAlone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25})).copying()
	late := f.side
	f.ok(late.Retire(f.ctx, false))
	f.nextWave("second", f.table).copying().copied()
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	wantKept := func(when string) {
		f.Helper()
		catalog, err := f.side.Catalog(f.ctx)
		f.ok(err)
		title, _ := catalog["accounts"].OwnValidator()
		f.require(title != "" && catalog["accounts"].Options.Images.Enabled, "%s, the live collection has the validator %q, and the options %+v", when, title, catalog["accounts"].Options)
	}
	_ = errors.Join(late.SetImages(f.ctx, false), late.SetValidators(f.ctx, store.RefusesNothing, late.Tables),
		late.Shelve(f.ctx, &store.State{Migration: late.Config.Migration}), late.DropPlaceholder(f.ctx, f.table))
	wantKept("after the aborted migration's tidying")

	// Its command may have been on its way.
	f.run(f.admin, "collMod", "accounts", "changeStreamPreAndPostImages", store.Doc("enabled", false))
	f.ok(f.side.UndoLateWork(f.ctx))
	wantKept("after a late command")
}

func TestNoCollectionIsMadeWhileADropOfItsViewMayYetCome(t *testing.T) {
	t.Parallel()
	f := withStaleCopy(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25, FailPoints: true}), false)
	f.ok(f.side.Retire(f.ctx, false))
	failDrop := func(how ...any) {
		data := append(store.Doc("failCommands", bson.A{"drop"}), store.Doc(how...)...)
		f.okay(f.cluster.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", store.Doc("times", 1), "data", data)))
	}
	f.nextWave("second", f.table)
	failDrop("errorCode", store.CodeUnauthorized)
	f.wantText(f.side.Prepare(f.ctx), "refuses Tidemark's user")
	failDrop("closeConnection", true) // A refused drop is over, so it is sent again.
	f.require(mongo.IsNetworkError(f.side.Prepare(f.ctx)), "the drop was not sent again")
	f.wantText(f.side.Prepare(f.ctx), "has had no answer")
	f.config.NeverRan = true
	f.ok(f.open().Retire(f.ctx, false))
	f.wantPlaceholder("after the failed start", f.entrances()...)
	f.wantOwnRolesOnly()

	f.nextWave("third", f.table).wantRefused(func(*side.Config) {}, `getCollection("accounts").drop()`)
	f.run(f.admin, "drop", "accounts")
	f.copying().copied().wantRows()
}

// The warden's round and an operator's command can both be shelving the same copy.
func TestRivalsShelveOneCopy(t *testing.T) {
	t.Parallel()
	f := withStaleCopy(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}), false)
	f.okay(f.side.end(f.ctx, false))
	var rivals errgroup.Group
	for range 8 {
		rivals.Go(func() error { return f.side.Shelve(f.ctx, &store.State{Migration: f.side.Config.Migration}) })
	}
	f.ok(rivals.Wait())
	f.wantShelved(shape.AbortedShelf, 1)
}
