package mongo

import (
	"context"
	"testing"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestRevokeOnALiveSideHolds(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"ThroughSwitchesAndTheEnd": revokesHold,
		"AndNoLoanOutlastsAFreeze": freezeEndsLoans,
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

func freezeEndsLoans(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c))
	clerk := f.addUser(f.database.Name, "clerk", "readWrite")
	f.live().keep()
	f.rolledBack().wantAccess("closed with a loan out", clerk, access.None)

	// A deposed leader is paused between each look at the fence and its next command, in turn.
	for pauseAt, paused := 1, true; paused; pauseAt++ {
		f.moveFence(side.Sealed, side.Live)
		v, err := f.side.view(f.ctx)
		f.ok(err)
		late, looks := f.side.access(&v.state).(access.Fence), 0
		for _, look := range []*func(context.Context) error{&late.Confirm, &late.ConfirmLoan} {
			confirm := *look
			*look = func(ctx context.Context) error {
				err := confirm(ctx)
				if looks++; looks == pauseAt {
					f.rolledBack()
				}
				return err
			}
		}
		_, _ = late.Keep(f.ctx)
		if paused = looks >= pauseAt; paused {
			f.wantRoles("clerk", readWriteStandIn)
		}
		f.require(paused || pauseAt > 2, "the leader looked only %d times", looks)
	}
}
