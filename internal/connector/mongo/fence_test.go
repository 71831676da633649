package mongo

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/connector/mongo/session"
	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// runAll runs each test on a database of its own, on both topologies.
func runAll(t *testing.T, tests map[string]func(*testing.T, *mongotest.Cluster)) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		for name, test := range tests {
			t.Run(name, func(t *testing.T) { test(t, c) })
		}
	})
}

func TestFence(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"GovernsPlainDrivers":        fenceGovernsPlainDrivers,
		"EndsOpenTransactions":       fenceEndsOpenTransactions,
		"EndsACommandUnderWay":       fenceEndsCommand,
		"FollowsEveryPlainWrite":     freezeFollowsPlainWrites,
		"IgnoresLateCommands":        fenceIgnoresLateCommands,
		"OutlastsAnAbort":            fenceOutlastsAbort,
		"RefusesWithoutAWrite":       fenceRefusesWithoutAWrite,
		"EndsAbandonedTransactions":  abandonedTransactionsEnd,
		"CheckNamesWhatItCannotStop": checkNamesObstacles,
	})
}

func accountDocument(id int64) bson.D { return store.Doc("_id", id, "balance", int64(0), "note", "x") }

// wantAccess checks, on pooled connections, what the application may do.
func (f *fixture) wantAccess(when string, entrances []*mongo.Database, want access.Level) {
	f.Helper()
	for i, db := range entrances {
		_, read := db.Collection("accounts").CountDocuments(f.ctx, store.Doc())
		_, write := db.Collection("accounts").DeleteOne(f.ctx, store.Doc("_id", -1))
		for level, err := range map[access.Level]error{access.Read: read, access.Write: write} {
			f.require(want >= level && err == nil || want < level && store.HasCode(err, store.CodeUnauthorized),
				"%s, entrance %d: access %d gave %v", when, i, level, err)
		}
		f.okay(db.Collection("audit").InsertOne(f.ctx, store.Doc()))
	}
}

func withAudit(f *fixture) *fixture {
	f.ok(f.admin.CreateCollection(f.ctx, "audit"))
	return f
}

func (f *fixture) wantOwnRolesOnly() {
	f.Helper()
	f.wantRoles(mongotest.AppUser, "readWrite")
	left := f.fenceRoles()
	f.require(len(left) == 0, "roles are left: %v", left)
}

func fenceGovernsPlainDrivers(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	entrances := f.entrances()
	f.wantAccess("at first", entrances, access.Write)
	f.copying().copied().wantAccess("once prepared", entrances, access.None)
	for _, step := range []side.FenceStep{
		side.Sealed, side.Live, side.Frozen, side.Live, side.Frozen, side.Closed, side.Standby, side.Sealed, side.Standby, side.Sealed, side.Live,
	} {
		f.moveFence(step)
		f.wantAccess(step.String(), entrances, access.At(step, f.side.Routers))
	}
	f.ok(f.side.Retire(f.ctx, true))
	f.wantAccess("retired", entrances, access.Write)
	f.wantOwnRolesOnly()
	left, err := f.side.Control.CountDocuments(f.ctx, store.Doc())
	f.require(err == nil && left == 1, "%d control documents are left (%v), want the state alone", left, err)
	catalog, err := f.side.Catalog(f.ctx)
	f.require(err == nil && !catalog["accounts"].Options.Images.Enabled, "post-images are left on (%v)", err)
}

// A gateway keeps asking during a seal, whose barrier would have to wait for each ticket that it took.
func fenceRefusesWithoutAWrite(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying().copied()
	tickets := func() (stored []bson.Raw) {
		for _, name := range []string{"_tidemark", "_tidemark." + f.config.Migration} {
			found, err := f.side.DB.Collection(name).Find(f.ctx, store.Doc("_id", store.Under(f.config.Migration+"/guard/ticket/"), "touched", store.Doc("$exists", true)))
			some, err := store.All[bson.Raw](f.ctx, found, err)
			f.ok(err)
			stored = append(stored, some...)
		}
		return stored
	}
	read := func() error {
		return f.side.Execute(f.ctx, 0, []side.Txn{{{Kind: record.Get, Table: f.table, Key: f.key(1)}}})[0].Err
	}
	before := tickets()
	for range 3 {
		_, fenced := errors.AsType[*side.FencedError](read())
		f.require(fenced, "a standby did not refuse a read")
	}
	f.require(len(before) > 0 && reflect.DeepEqual(before, tickets()), "a refusal wrote a ticket")
	f.moveFence(side.Sealed, side.Live)
	f.ok(read())
}

func fenceEndsOpenTransactions(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	var sessions []*mongo.Session
	for i, db := range f.entrances() {
		session, err := db.Client().StartSession()
		f.ok(err)
		defer session.EndSession(f.ctx)
		f.ok(session.StartTransaction())
		for n := range 8 {
			f.okay(db.Collection("accounts").InsertOne(mongo.NewSessionContext(f.ctx, session), accountDocument(int64(8*i+n))))
		}
		sessions = append(sessions, session)
	}
	f.moveFence(side.Frozen)
	for _, open := range sessions {
		err := open.CommitTransaction(f.ctx)
		f.require(session.Aborted(err), "a commit after the freeze gave %v, want a transient error", err)
	}
	f.wantRows()
}

func fenceEndsCommand(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).live()
	accounts := f.entrances()[0].Collection("accounts")
	f.okay(accounts.InsertOne(f.ctx, accountDocument(1)))
	// An administrator's transaction keeps the application's update waiting.
	holder, err := c.Admin.StartSession()
	f.ok(err)
	defer holder.EndSession(f.ctx)
	f.ok(holder.StartTransaction())
	f.okay(f.admin.Collection("accounts").DeleteOne(mongo.NewSessionContext(f.ctx, holder), store.Doc("_id", 1)))
	outcome := make(chan error, 1)
	go func() {
		_, err := accounts.UpdateByID(f.ctx, 1, store.Doc("$inc", store.Doc("balance", 50)))
		outcome <- err
	}()
	for waiting := []call.Operation(nil); len(waiting) == 0; {
		waiting, err = call.Operations(f.ctx, f.side.Admin, false, store.Doc("op", "update", "ns", f.database.Name+".accounts"))
		f.ok(err)
	}
	f.moveFence(side.Frozen)
	f.ok(holder.AbortTransaction(f.ctx))
	f.require(<-outcome != nil, "the update succeeded after the freeze")
	f.wantRows(account(1, 0, "x"))
}

func freezeFollowsPlainWrites(t *testing.T, c *mongotest.Cluster) {
	const writers = 8
	f := newFixture(t, c).live()
	entrances := f.entrances()
	var next atomic.Int64
	for range 3 {
		start := f.head()
		var acknowledged sync.Map
		var started, writing sync.WaitGroup
		started.Add(writers)
		for w := range writers {
			writing.Go(func() {
				begun := sync.OnceFunc(started.Done)
				defer begun()
				for err := error(nil); !store.HasCode(err, store.CodeUnauthorized) && f.ctx.Err() == nil; begun() {
					id := next.Add(2)
					if err = insertPair(f.ctx, entrances[w%len(entrances)], id, w >= writers/2); err == nil {
						acknowledged.Store(string(f.key(id)), true)
					}
				}
			})
		}
		started.Wait()
		frozen := f.moveFence(side.Frozen)
		writing.Wait()
		changes := f.changesSince(start)
		f.require(len(changes) > 0, "nothing was written")
		for _, change := range changes {
			f.require(!frozen.Before(change.Position), "a write at %v follows the freeze at %v", change.Position, frozen)
			acknowledged.Delete(string(change.Key))
		}
		acknowledged.Range(func(key, _ any) bool { f.Fatalf("acknowledged key %q is not in the log", key); return false })
		f.moveFence(side.Live)
	}
}

func insertPair(ctx context.Context, db *mongo.Database, id int64, atomically bool) error {
	insert := func(ctx context.Context) (any, error) {
		return db.Collection("accounts").InsertMany(ctx, []bson.D{accountDocument(id), accountDocument(id + 1)})
	}
	if !atomically {
		_, err := insert(ctx)
		return err
	}
	return db.Client().UseSession(ctx, func(ctx context.Context) error {
		_, err := mongo.SessionFromContext(ctx).WithTransaction(ctx, insert)
		return err
	})
}

// fenceIgnoresLateCommands wakes callers that stored a fence and then paused.
func fenceIgnoresLateCommands(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).live()
	entrances := f.entrances()
	live, err := f.side.View(f.ctx)
	f.ok(err)
	opened := f.fenceRoles()
	f.moveFence(side.Frozen, side.Closed)

	_, fenced := errors.AsType[*side.FencedError](f.side.Access(&live.State).Open(f.ctx))
	f.require(fenced, "a late opening was not refused")
	const standIn = "tidemark_fence.for.readWrite"
	_, err = store.Durably(f.ctx, f.admin, store.Doc("grantRolesToRole", standIn, "roles", slices.DeleteFunc(opened, func(name string) bool { return name == standIn })))
	f.wantText(err, "RoleNotFound")
	f.wantAccess("after a late opening", entrances, access.None)

	closing := live.State
	closing.Attempt, closing.Step = int64(f.attempt), side.Closed
	f.moveFence(side.Live)
	f.ok(f.side.Restrict(f.ctx, &closing))
	f.wantAccess("after a late closing", entrances, access.Write)

	f.ok(f.side.Retire(f.ctx, true))
	f.require(f.side.enrol(f.ctx, &live.State, nil) != nil, "a late Prepare was not refused")
	f.wantOwnRolesOnly()
}

func fenceOutlastsAbort(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).copying()
	entrances := f.entrances()
	f.ok(f.apply(f.delete(f.key(1)), f.put(account(2, 2, "x"))))
	f.ok(f.side.Retire(f.ctx, false))
	f.wantPlaceholder("after an abort", entrances...)
	f.wantShelved(shape.AbortedShelf, 1) // the row without the marker

	f.config.Migration = "second"
	f.side = f.open()
	f.live().wantAccess("in the next migration", entrances, access.Write)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantOwnRolesOnly()
}

// abandon leaves a transaction open, as a paused worker does, and returns the worker's waking.
func (f *fixture) abandon(work func(ctx context.Context) error) (wake func() error) {
	worked, woken, outcome := make(chan error), make(chan struct{}), make(chan error)
	go func() {
		_, err := f.side.Sessions.Transact(f.ctx, store.ForMigration, func(ctx context.Context) error {
			worked <- work(ctx)
			<-woken
			return nil
		})
		outcome <- err
	}()
	f.ok(<-worked)
	return func() error {
		close(woken)
		return <-outcome
	}
}

func abandonedTransactionsEnd(t *testing.T, c *mongotest.Cluster) {
	f := newFixture(t, c).copying()
	for _, blocked := range []func(){
		func() { f.ok(f.apply(f.put(account(2, 2, "x")))) },
		func() { f.copied() },
		func() { f.moveFence(side.Sealed) },
	} {
		batch := f.batch(0)
		wake := f.abandon(func(ctx context.Context) error {
			var late documents.Bulk
			late.Put(f.side.CollectionOf(f.table).Collection, f.key(1), account(1, 1, "late"))
			return errors.Join(store.Held(f.side.Guards.Move(ctx, bson.Timestamp{T: 1 << 31}, batch.Moves())), late.Send(ctx, f.side.Sharded()))
		})
		blocked()
		f.require(wake() != nil, "the abandoned transaction committed")
	}
	f.wantRows(account(2, 2, "x"))
}

func (f *fixture) wantText(err error, texts ...string) {
	f.Helper()
	for _, text := range texts {
		f.require(err != nil && strings.Contains(err.Error(), text), "got error %v, want one with %q", err, text)
	}
}

// wantRefused checks that Check and Prepare both give the texts under a changed configuration.
func (f *fixture) wantRefused(change func(*side.Config), texts ...string) {
	f.Helper()
	other := *f
	change(&other.config)
	s := other.open()
	problems, err := s.Check(f.ctx)
	f.ok(err)
	f.wantText(store.Refusal(problems), texts...)
	f.require(s.Prepare(f.ctx) != nil, "Prepare went ahead despite %v", problems)
}

func checkNamesObstacles(t *testing.T, c *mongotest.Cluster) {
	var tables []*record.Table
	for i := range 4 {
		tables = append(tables, accounts())
		tables[i].Name = fmt.Sprint("t", i)
	}
	f := newFixture(t, c, tables...)
	f.ok(f.database.AddUser(f.ctx, "boss", bson.M{"role": "root", "db": "admin"}))
	f.ok(f.database.AddUser(f.ctx, "weak", "readWrite"))
	f.wantRefused(func(c *side.Config) { c.AppUsers = nil }, "no app_users")
	f.wantRefused(func(c *side.Config) { c.AppUsers = []string{"boss", "nobody", mongotest.Migrator} },
		"root@admin", "revokeRolesFromUser", `"nobody"`, "also Tidemark's user")
	f.wantRefused(func(c *side.Config) { c.URL = strings.Replace(c.URL, "//"+mongotest.Migrator, "//weak", 1) }, "appendOplogNote", "createRole({")
	if len(c.Routers) > 0 {
		f.wantRefused(func(config *side.Config) { config.URL = f.database.URLThrough(mongotest.Migrator, c.Routers[0]) }, "is not in the URL")
	}
	f.okay(f.admin.Collection("t0").InsertOne(f.ctx, store.Doc()))
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("create", "t1", "collation", store.Doc("locale", "en", "strength", 1))))
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("create", "t2", "viewOn", "t0")))
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("createIndexes", "t3", "indexes", bson.A{store.Doc("name", "ttl", "key", store.Doc("at", 1), "expireAfterSeconds", 1)})))
	f.wantRefused(func(*side.Config) {}, "is not empty", "has a collation", "is a view", "expire")
}

func TestCheckRefusesAServerWithoutAccessControl(t *testing.T) {
	t.Parallel()
	f := newFixture(t, mongotest.New(t, mongotest.Options{NoAuth: true}))
	f.wantRefused(func(*side.Config) {}, "no access control")
	// Such a server lets users log in, and then ignores their roles.
	f.okay(store.Durably(f.ctx, f.admin, store.Doc("createUser", "u", "pwd", "p", "roles", bson.A{store.Doc("role", "root", "db", "admin")})))
	f.wantRefused(func(c *side.Config) { c.URL = strings.Replace(c.URL, "//", "//u:p@", 1) }, "no access control")
}

func TestUnknownFormatIsRefused(t *testing.T) {
	t.Parallel()
	raw, err := bson.Marshal(store.Doc("_id", store.StateID, "format", 2))
	if err == nil {
		err = (&store.Store{Guards: &guard.Set{}}).AddTo(new(store.View), raw)
	}
	(&fixture{TB: t}).wantText(err, "format version 2")
}
