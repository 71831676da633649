package mongo

import (
	"errors"
	"testing"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/tool/testbed/knownbug"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

func TestAbortedCopyStaysClosedInAWaveThatAnEarlierReleaseCutOver(t *testing.T) {
	t.Parallel()
	f, _ := abortedThenRates(t, mongotest.New(t, mongotest.Options{CacheGiB: 0.25}))
	f.live().okay(f.side.changeState(f.ctx, func(st *state) error {
		st.Left, st.Plan, st.PlanAlone = nil, 0, 0 // as v0.3.0 stores it
		return nil
	}))
	f.config.PlanRevision = 1
	f.side = f.open()
	f.okay(f.side.currentView(f.ctx, scope{}))
	f.ok(f.rolledBack().side.ReadyToSeal(f.ctx))
	f.moveFence(side.Sealed, side.Live)
	var verdict error
	if _, err := f.entrances()[0].Collection("accounts").InsertOne(f.ctx, accountDocument(99)); err == nil {
		verdict = errors.New("the aborted copy took an insert")
	}
	knownbug.Expect(t, "each cutover opens an aborted copy that the last release has opened", "took an insert", verdict)
}
