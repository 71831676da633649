package mongo

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func (f *fixture) underTheGateway() *fixture {
	f.config.GatewayFence = true
	f.side = f.open()
	return f
}

// asAnEarlierReleaseBeganIt has the block go while the side is live.
func (f *fixture) asAnEarlierReleaseBeganIt() *fixture {
	f.okay(f.admin.Collection("_tidemark").UpdateByID(f.ctx, stateID, doc("$unset", doc("block.standing", 1))))
	return f
}

func TestPlainDriverCannotDeleteAfterARollbackUnderTheGatewayAsFence(t *testing.T) {
	runAlone(t, map[string]func(*fixture){"FromStartToFinish": func(f *fixture) {
		db := f.underTheGateway().live().entrances()[0]
		f.keep()
		f.ok(f.execute(f.op(record.Put, 1, account(1, 0, "x"))).Err)
		f.wantBlockedTo("live", db)
		for _, step := range []side.FenceStep{side.Frozen, side.Closed, side.Standby, side.Sealed, side.Live} {
			f.moveFence(step)
			f.wantBlockedTo(step.String(), db)
		}
		f.rolledBack().moveFence(side.Sealed)
		f.ok(f.side.OpenSealed(f.ctx, 0, f.attempt))
		f.wantBlockedTo("after the opening of a sealed side", db)
		f.setBlockByHand(false)
		f.keep()
		f.wantBlockedTo("after someone has lifted the block", db)
		f.ok(f.side.Retire(f.ctx, true))
		f.wantBlocked("finished", false)
	}})
}

func TestReportBesideAStandingBlockHoldsUpNoSwitch(t *testing.T) {
	runAlone(t, map[string]func(*fixture){"RollbackThatIsGivenUp": func(f *fixture) {
		db := f.underTheGateway().live().entrances()[0]
		report := f.begin(db)
		f.okay(db.Collection("accounts").CountDocuments(report, doc()))
		promised, cancel := context.WithTimeout(f.ctx, 5*time.Second)
		defer cancel()
		f.attempt++
		for _, step := range []side.FenceStep{side.Frozen, side.Live} {
			f.okay(f.side.MoveFence(promised, 0, side.Fence{Attempt: f.attempt, Step: step}))
		}
		f.ok(f.side.Execute(promised, f.attempt, []side.Txn{{f.op(record.Put, 1, account(1, 0, "x"))}})[0].Err)
		f.wantBlockedTo("live again", db)
	}})
}

func TestStandingBlockGoesForANeighborAndSparesALiveSideThatHadNone(t *testing.T) {
	t.Parallel()
	f := soleFixture(t, mongotest.Options{}).underTheGateway().live()
	other := f.cluster.Admin.Database("other")
	f.run(other, "create", "runs")
	f.keep()
	f.wantBlocked("beside another database", false)
	f.ok(other.Drop(f.ctx))
	f.keep()
	f.wantBlocked("once that has gone", false)
}

func TestGatewayAsFenceWithoutTheWriteBlockIsARisk(t *testing.T) {
	t.Parallel()
	f := gatewayFenced(t)
	f.wantRisks("before the start", "no_write_block")
	f.copying().copied().wantRisks("under way", "no_write_block")
	f.asAnEarlierReleaseBeganIt()
	f.wantRisks("in a migration that an earlier release began")
}
