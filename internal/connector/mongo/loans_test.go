package mongo

import (
	"context"
	"fmt"
	"testing"
	"time"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRevokeOnALiveSideHolds(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"ThroughSwitchesAndTheEnd": revokesHold,
		"AndNoLoanOutlastsAFreeze": freezeEndsLoans,
		"AndALateDropIsNoRevoke":   droppedStandInComesBack,
		"BesideASlowLook":          slowLookUndoesNoRevoke,
	})
}

func revokesHold(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	revoked := map[string]string{"own": "readWrite", "stand_in": readWriteStandIn, "at_freeze": "readWrite", "at_end": "readWrite", "stand_in_at_end": readWriteStandIn}
	for user := range revoked {
		f.addUser(f.database.Name, user, "readWrite")
	}
	stays := f.addUser(f.database.Name, "stays", "readWrite")
	revoke := func(users ...string) {
		for _, user := range users {
			f.run(f.admin, "revokeRolesFromUser", user, "roles", bson.A{revoked[user]})
		}
	}
	f.live().keep()
	revoke("own", "stand_in")
	f.keep()
	f.wantRoles("own")
	f.wantRoles("stand_in")
	f.wantReads("revoked", f.login(f.database.Name, "own"), "accounts", false)
	f.wantAccess("live", stays, access.Write)

	revoke("at_freeze")
	f.ok(f.side.ReadyToFreeze(f.ctx))
	f.keep()
	f.wantRoles("stays", readWriteStandIn)
	f.wantAccess("ready for a rollback", stays, access.Write)
	f.rolledBack().moveFence(side.Sealed, side.Live)
	f.keep()

	revoke("at_end", "stand_in_at_end")
	f.ok(f.side.Retire(f.ctx, true))
	for user := range revoked {
		f.wantRoles(user)
	}
	f.wantRoles("stays", "readWrite")
	f.wantOwnRolesOnly()
}

// The first caller is cut off after each of its commands in turn, and the next leader releases again.
func TestInterruptedReleaseTakesNoLentRole(t *testing.T) {
	t.Parallel()
	c := mongotest.New(t, mongotest.Options{CacheGiB: 0.25, Args: []string{"--setParameter", "enableTestCommands=1"}})
	failDrops := func(f *fixture, mode any) {
		f.okay(c.Sets[0].Members[0].Run(f.ctx, store.Doc("configureFailPoint", "failCommand", "mode", mode, "data", store.Doc("failCommands", bson.A{"dropRole"}, "errorCode", 8))))
	}
	for _, drops := range []int{1, 16, 25} {
		f := newFixture(t, c)
		var roles []string
		for n := range 20 { // more than are dropped at once
			roles = append(roles, fmt.Sprintf("role%02d", n))
			f.run(f.admin, "createRole", roles[n], "roles", bson.A{"readWrite"}, "privileges", bson.A{})
		}
		f.run(f.admin, "createUser", "clerk", "pwd", "x", "roles", roles)
		f.live().keep()
		failDrops(f, store.Doc("skip", drops))
		f.require(f.side.Retire(f.ctx, true) != nil, "the release was not cut off")
		failDrops(f, "off")
		f.ok(f.side.Retire(f.ctx, true))
		f.wantRoles("clerk", roles...)
		f.wantOwnRolesOnly()
	}
}

func freezeEndsLoans(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	clerk := f.addUser(f.database.Name, "clerk", "readWrite")
	f.live().keep()
	f.rolledBack().wantAccess("closed with a loan out", clerk, access.None)

	// A deposed leader is paused between each look at the fence and its next command, in turn.
	for pauseAt, paused := 1, true; paused; pauseAt++ {
		f.moveFence(side.Sealed, side.Live)
		v, err := f.side.View(f.ctx)
		f.ok(err)
		if paused, _ = f.overtaken(f.side.Access(&v.State).(access.Fence), pauseAt, func() { f.rolledBack() }); paused {
			f.wantRoles("clerk", readWriteStandIn)
		}
		f.require(paused || pauseAt > 2, "the leader looked only %d times", pauseAt-1)
	}
}

// overtaken has a look at the users wait at one of its checks of the fence while something else happens, and reports whether it got that far.
func (f *fixture) overtaken(look access.Fence, at int, meanwhile func()) (bool, error) {
	checks := 0
	for _, check := range []*func(context.Context) error{&look.Confirm, &look.ConfirmLoan} {
		confirm := *check
		*check = func(ctx context.Context) error {
			err := confirm(ctx)
			if checks++; checks == at {
				meanwhile()
			}
			return err
		}
	}
	_, err := look.Keep(f.ctx)
	return checks >= at, err
}

// The leader's round and the end of a cutover look at the users side by side.
func slowLookUndoesNoRevoke(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c)).live()
	f.keep()
	look := func(granted bool) access.Fence {
		v, err := f.side.View(f.ctx)
		f.ok(err)
		st := v.State
		st.Granted = granted
		return f.side.Access(&st).(access.Fence)
	}
	const user = "leaver"
	f.addUser(f.database.Name, user, "readWrite")
	give := func(role string) { f.run(f.admin, "updateUser", user, "roles", bson.A{role}) }
	revoke := func() { f.run(f.admin, "revokeRolesFromUser", user, "roles", bson.A{"readWrite"}) }
	wantRevoked := func() { t.Helper(); f.keep(); f.wantRoles(user) }

	overtake := func(at int, meanwhile func()) {
		reached, err := f.overtaken(look(true), at, meanwhile)
		f.require(reached && err == nil, "a look that was to wait at its check %d ended with %v", at, err)
	}

	f.keep()
	_, err := look(false).Keep(f.ctx) // It read the fence before the opening had ended.
	f.ok(err)
	revoke()
	wantRevoked()

	for at := 1; at <= 2; at++ {
		give(readWriteStandIn) // as just after a cutover
		overtake(at, func() { f.keep(); revoke() })
		wantRevoked()

		give("readWrite") // as to a new user
		overtake(at, revoke)
		wantRevoked()
	}

	// A look whose permit another drops must still have lent the role when it ends. It stands back once, and leaves the other its permit.
	give(readWriteStandIn)
	slow, tries := look(true), 0
	rival := fmt.Sprintf("tidemark_fence.%s.%d.3.RIVAL", slow.Config.Migration, slow.Attempt)
	slow.ConfirmLoan = func(ctx context.Context) error {
		if tries++; tries > 1 {
			return f.admin.RunCommand(ctx, bson.D{{Key: "dropRole", Value: rival}}).Err()
		}
		_, err := look(false).Keep(ctx)
		f.run(f.admin, "createRole", rival, "roles", bson.A{}, "privileges", bson.A{})
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, time.Minute)
	defer cancel()
	_, err = slow.Keep(ctx)
	f.ok(err)
	revoke()
	wantRevoked()
}

// The drops are those of an earlier wave's leader, who was paused as it gave the users their roles back.
func droppedStandInComesBack(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	users := append(f.addUser(f.database.Name, "clerk", "readWrite"), f.entrances()...)
	f.addUser(f.database.Name, "demoted", "readWrite")
	f.copying().copied()
	f.run(f.admin, "revokeRolesFromUser", "demoted", "roles", bson.A{readWriteStandIn})
	f.keep()
	f.run(f.admin, "dropRole", readWriteStandIn)
	f.keep()
	f.wantRoles("clerk", readWriteStandIn)
	f.wantAccess("closed", users, access.None)

	f.moveFence(side.Sealed, side.Live)
	f.keep()
	f.run(f.admin, "dropRole", readWriteStandIn)
	f.keep()
	f.wantAccess("live", users, access.Write)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantRoles("clerk", "readWrite")
	f.wantRoles("demoted")
}
