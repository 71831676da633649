package mongo

import (
	"slices"
	"testing"

	"github.com/tidemark/tidemark/internal/connector/mongo/shape"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestCopyThatAnEarlierReleaseLeft(t *testing.T) {
	runAll(t, map[string]func(*testing.T, *mongotest.Cluster){
		"IsShelvedAfterItsAbort":             releasedAbortIsCompleted,
		"IsShelvedByTheNextStart":            releasedAbortIsCompletedByAStart,
		"IsKeptIfItsUUIDIsUnknown":           unnotedCopyIsKept,
		"IsLeftAloneIfNothingKeptItClosed":   unnotedOpenCollectionIsNotWiped,
		"IsShelvedAfterAFinishBesideIt":      releasedFinishIsCompleted,
		"IsShelvedBeforeItsWaveIsCutOver":    func(t *testing.T, c *mongotest.Cluster) { copyIsFoundInAWave(t, c, false) },
		"IsShelvedAfterItsWaveIsCutOver":     func(t *testing.T, c *mongotest.Cluster) { copyIsFoundInAWave(t, c, true) },
		"IsNotTheCollectionOfATableThatLeft": departedCollectionIsNoCopy,
	})
}

func (f *fixture) rewriteState(change func(*store.State)) {
	f.Helper()
	f.okay(f.side.ChangeState(f.ctx, func(st *store.State) error { change(st); return nil }))
}

// abortAsReleased ends the migration with its copies in place. v0.4.0 noted their UUIDs, and v0.3.0 did not.
func (f *fixture) abortAsReleased(noted bool) {
	f.Helper()
	f.okay(f.side.end(f.ctx, false))
	f.rewriteState(func(st *store.State) {
		if st.Shelving = false; !noted {
			st.Copies = nil
		}
	})
}

func releasedAbortIsCompleted(t *testing.T, c *mongotest.Cluster) {
	f := withStaleCopy(t, c, false)
	f.abortAsReleased(true)
	f.run(f.admin, "drop", "rates")
	f.run(f.admin, "create", "rates")
	f.keepAfterEnd()
	f.wantPlaceholder("after the upgrade", f.entrances()...)
	f.wantShelved(shape.AbortedShelf, 1)
	f.wantRatesWritable(f.entrances())
	f.wantOwnRolesOnly()
}

func releasedAbortIsCompletedByAStart(t *testing.T, c *mongotest.Cluster) {
	f := withStaleCopy(t, c, false)
	f.abortAsReleased(true)
	f.nextWave("second", f.config.Tables[1]).wantRefused(func(c *side.Config) { c.GatewayFence = true }, "remove `fence: gateway`")
	f.live().wantPlaceholder("in the next wave", f.entrances()...)
	f.wantRatesWritable(f.entrances())
}

func unnotedCopyIsKept(t *testing.T, c *mongotest.Cluster) {
	f := withStaleCopy(t, c, false)
	f.abortAsReleased(false)
	f.nextWave("second", f.table).ok(f.side.passes(f.ctx, f.side.Check))
	f.copying().copied().wantRows()
	f.wantShelved(shape.KeptShelf, 1)
}

func unnotedOpenCollectionIsNotWiped(t *testing.T, c *mongotest.Cluster) {
	f := withStaleCopy(t, c, true)
	f.abortAsReleased(false)
	f.nextWave("second", f.table).wantText(f.side.Prepare(f.ctx), `collection "accounts" is not empty`)
	f.okay(f.entrances()[0].Collection("accounts").FindOne(f.ctx, store.Doc()).Raw())
}

// besideAReleasedCopy readies a wave of rates, whose fence covers a copy of accounts as well.
func besideAReleasedCopy(t *testing.T, c *mongotest.Cluster) *fixture {
	f := withAudit(newFixture(t, c, accountsAndRates()...))
	f.okay(f.admin.Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.nextWave("second", f.config.Tables[1]).copying().copied()
	f.rewriteState(func(st *store.State) {
		st.Past, st.Collections = []string{"first"}, slices.Insert(st.Collections, 0, "accounts")
	})
	f.keep()
	return f
}

func releasedFinishIsCompleted(t *testing.T, c *mongotest.Cluster) {
	f := besideAReleasedCopy(t, c)
	f.rewriteState(func(st *store.State) { st.Left, st.Ended, st.Step = []string{"accounts"}, true, side.Live })
	f.keepAfterEnd()
	f.wantPlaceholder("after the upgrade", f.entrances()...)
	f.wantRatesWritable(f.entrances())
	f.wantOwnRolesOnly()
}

// v0.3.0 stored no revision of the plan, and not which collections an abort had left.
func copyIsFoundInAWave(t *testing.T, c *mongotest.Cluster, cutOver bool) {
	f := besideAReleasedCopy(t, c)
	if cutOver {
		f.moveFence(side.Sealed, side.Live)
	}
	f.config.PlanRevision = 1
	f.side = f.open()
	if cutOver {
		f.okay(f.side.CurrentView(f.ctx, store.Scope{}))
		f.keep()
		f.wantPlaceholder("after the upgrade", f.entrances()...)
		f.rolledBack()
	}
	f.ok(f.side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	f.wantPlaceholder("with the wave live", f.entrances()...)
	f.wantShelved(shape.KeptShelf, 1)
	f.wantRatesWritable(f.entrances())
}

// An earlier release went on listing the collection, although the application could write there after a cutover.
func departedCollectionIsNoCopy(t *testing.T, c *mongotest.Cluster) {
	f := withAudit(newFixture(t, c, accountsAndRates()...)).live()
	accountsTable := f.table
	f.rewriteState(func(st *store.State) { st.Past = []string{"first"} })
	f.okay(f.entrances()[0].Collection("accounts").InsertOne(f.ctx, accountDocument(1)))
	f.config.PlanRevision, f.config.Tables = 1, f.config.Tables[1:]
	f.side = f.open()
	f.okay(f.side.CurrentView(f.ctx, store.Scope{}))
	f.keep()
	f.okay(f.entrances()[0].Collection("accounts").FindOne(f.ctx, store.Doc()).Raw())
	f.ok(f.rolledBack().side.Retire(f.ctx, false))
	f.nextWave("third", accountsTable).copying().copied().wantRows()
	f.wantShelved(shape.KeptShelf, 1)
}
