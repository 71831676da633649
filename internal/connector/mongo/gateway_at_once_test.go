package mongo

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/connector/mongo/serve"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestGatewayObeysAtOnce(t *testing.T) {
	runAlone(t, map[string]func(*fixture){"AChangeOfRights": gatewayFollowsRights, "AChangeOfALargeRole": readsFollowALargeRole, "AnOperatorsBlock": gatewayObeysABlock})
}

// finishAndServe opens the side as a gateway does once the migration has ended.
func (f *fixture) finishAndServe() {
	if f.config.Migration != "" {
		f.ok(f.side.Retire(f.ctx, true))
		f.config.Migration = ""
		f.side = f.open()
	}
}

func gatewayFollowsRights(f *fixture) {
	want := func(when string, refusal error) {
		f.Helper()
		err := f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err
		f.require(errors.Is(err, refusal), "%s, a put gave %v", when, err)
	}
	writes := bson.A{f.on("accounts", "find", "insert", "update")}
	f.live()
	for _, stage := range []string{"live", "finished"} {
		want(stage, nil)
		f.run(f.admin, "createRole", "teller", "privileges", writes, "roles", bson.A{})
		f.run(f.admin, "updateUser", mongotest.AppUser, "roles", bson.A{"read"})
		want(stage+", without its role", side.ErrForbidden)
		f.run(f.admin, "grantRolesToUser", mongotest.AppUser, "roles", bson.A{"teller"})
		want(stage+", with another", nil)
		f.keep()
		want(stage+", with its stand-in", nil)
		f.run(f.admin, "revokePrivilegesFromRole", "teller", "privileges", writes)
		want(stage+", with a role that has lost its privileges", side.ErrForbidden)
		f.run(f.admin, "grantPrivilegesToRole", "teller", "privileges", writes)
		want(stage+", with one that has them again", nil)
		f.run(f.admin, "dropRole", "teller")
		f.run(f.admin, "createRole", "teller", "privileges", writes, "roles", bson.A{})
		want(stage+", with one that was dropped and made again", side.ErrForbidden)
		f.run(f.admin, "dropRole", "teller")
		f.run(f.admin, "dropUser", mongotest.AppUser)
		want(stage+", without the user", side.ErrForbidden)
		f.addUser(f.database.Name, mongotest.AppUser, "readWrite")
		want(stage+", with a new user", nil)
		f.finishAndServe()
	}
}

// Reads run before their reading of the rights has ended, and while other batches keep readings under way.
func readsFollowALargeRole(f *fixture) {
	reads, others := bson.A{f.on("accounts", "find")}, bson.A{}
	for i := range 1000 {
		others = append(others, f.on(fmt.Sprint("other", i), "find"))
	}
	f.live().pay()
	f.finishAndServe()
	f.run(f.admin, "createRole", "inner", "privileges", reads, "roles", bson.A{})
	f.run(f.admin, "createRole", "teller", "privileges", others, "roles", bson.A{"inner"})
	f.run(f.admin, "updateUser", mongotest.AppUser, "roles", bson.A{"teller"})
	get := f.op(record.Get, 1, nil)
	surveyed, err := f.side.ReadRights(f.ctx)
	f.ok(err)
	first, err := surveyed.Refresh(f.ctx)
	f.ok(err)
	second, err := first.Refresh(f.ctx)
	f.require(second == first, "rights that had not changed were decoded again (%v)", err)

	var stopped atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer stopped.Store(true)
	for beside := range 4 {
		f.ok(f.execute(get).Err)
		f.run(f.admin, "revokePrivilegesFromRole", "inner", "privileges", reads)
		outcome := f.execute(get)
		f.require(errors.Is(outcome.Err, side.ErrForbidden) && len(outcome.Rows) == 0, "beside %d readers, a read without the right gave %v", beside, outcome)
		f.run(f.admin, "grantPrivilegesToRole", "inner", "privileges", reads)
		f.ok(f.execute(get).Err)
		readers.Go(func() {
			for !stopped.Load() {
				f.execute(get)
			}
		})
	}
}

// No user's rights bound this gateway, so only its look for a block asks the config servers.
func TestGatewayAsFenceWritesWhileTheConfigServersAreSilent(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{Shards: 1}).underTheGateway().live()
	f.finishAndServe()
	put := f.op(record.Put, 1, account(1, 0, "x"))
	f.ok(f.cluster.HoldCaches(f.ctx))
	// Each router needs the config servers for its own first write, and the driver passes over one whose first answer was slow.
	for _, router := range f.cluster.Routers {
		through := *f
		through.config.URL = f.database.URLThrough(mongotest.Migrator, router)
		through.side = through.open()
		f.ok(through.execute(put).Err)
	}
	f.ok(f.execute(put).Err)
	f.ok(f.cluster.Config.Members[0].Pause())
	for began := time.Now(); time.Since(began) < serve.ReadingStale+serve.ReadingOverdue; {
		f.ok(f.execute(put).Err)
	}
}

func gatewayObeysABlock(f *fixture) {
	f.live().pay()
	add := f.op(record.Add, 1, record.NewRow(record.Value{State: record.Unchanged}, record.IntValue(1), record.Value{State: record.Unchanged}))
	stored := func() string {
		document, err := f.admin.Collection("accounts").FindOne(f.ctx, store.Doc("_id", 1)).Raw()
		f.ok(err)
		return document.String()
	}
	for _, stage := range []string{"live", "finished"} {
		var stopped atomic.Bool
		var payer sync.WaitGroup
		was := stored()
		payer.Go(func() {
			for !stopped.Load() && f.ctx.Err() == nil {
				f.execute(add)
			}
		})
		f.ok(retry.Until(f.ctx, func() (bool, error) { return stored() != was, nil }))
		f.setBlockByHand(true)
		blocked := stored()
		stopped.Store(true)
		payer.Wait()
		err := f.execute(add).Err
		f.require(errors.Is(err, side.ErrUnavailable) && stored() == blocked, "%s, a write behind the block gave %v, and %s became %s", stage, err, blocked, stored())
		f.wantText(err, "blocks all users' writes")
		f.ok(f.side.Execute(f.ctx, f.attempt, []side.Txn{{f.op(record.Get, 1, nil)}, {add}})[0].Err)
		f.setBlockByHand(false)
		f.ok(f.execute(add).Err)
		f.finishAndServe()
	}
}
