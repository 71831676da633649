package mongo

import (
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// cutOverByTheLastRelease makes the wave live under the state that v0.3.0 stores.
func (f *fixture) cutOverByTheLastRelease() {
	f.Helper()
	f.copying().copied()
	f.okay(f.side.changeState(f.ctx, func(st *state) error {
		st.Left, st.Plan, st.PlanAlone = nil, 0, 0
		return nil
	}))
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	f.keep()
}

func (f *fixture) upgrade() {
	f.Helper()
	f.config.PlanRevision = 1
	f.side = f.open()
	f.okay(f.side.currentView(f.ctx, scope{}))
	f.keep()
}

func TestAbortedCopyStaysClosedInAWaveThatAnEarlierReleaseCutOver(t *testing.T) {
	onEachTopology(t, func(t *testing.T, c *mongotest.Cluster) {
		f, accountsTable := abortedThenRates(t, c)
		entrances := f.entrances()
		f.cutOverByTheLastRelease()
		f.okay(entrances[0].Collection("accounts").InsertOne(f.ctx, accountDocument(99)))
		f.upgrade()
		f.wantAccess("after the upgrade", entrances, access.None)
		f.wantRatesWritable(entrances)
		f.ok(f.rolledBack().side.ReadyToSeal(f.ctx))
		f.moveFence(side.Sealed, side.Live)
		f.wantAccess("after the next cutover", entrances, access.None)
		f.wantRatesWritable(entrances)
		f.ok(f.side.Retire(f.ctx, true))

		// It has the only copy of that insert.
		f.nextWave("third", accountsTable).wantRefused(func(*side.Config) {}, "not empty")
		f.run(f.admin, "drop", "accounts")
		f.live().wantAccess("in its own wave", entrances, access.Write)
		f.ok(f.side.Retire(f.ctx, true))
		f.wantOwnRolesOnly()
	})
}

func TestCollectionOfATableThatWasDroppedUnderAnEarlierReleaseStaysOpen(t *testing.T) {
	t.Parallel()
	f, accountsTable := abortedThenRates(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}))
	rates := f.config.Tables
	f.config.Tables = []*record.Table{rates[0], accountsTable}
	f.config = placed(f.config, f.cluster)
	f.side = f.open()
	f.cutOverByTheLastRelease()
	f.config.Tables = rates
	f.config = placed(f.config, f.cluster)
	f.upgrade()
	f.wantAccess("after the upgrade", f.entrances(), access.Write)
	f.ok(f.side.Retire(f.ctx, true))
	f.wantOwnRolesOnly()
}
