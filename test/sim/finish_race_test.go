package sim

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
)

// A revision has the leader open the sides again, which fails the calls that are on their way.
func TestFinishThatARevisionOvertakesReportsNoLoss(t *testing.T) {
	t.Parallel()
	for nth := range int32(2) {
		t.Run(fmt.Sprint("in look ", nth+1), func(t *testing.T) {
			playWaves(t, memside.BuiltIn, func(w *waves) {
				for _, s := range []step{starting(accounts), numbering, switching} {
					w.take(s)
				}
				var looks atomic.Int32
				before := w.oracle.state().PlanRevision
				w.refuse.Store(new(func(ctx context.Context, m message) error {
					if m.to != string(side.Target) || m.method != "Standing" || m.detail != "0" || api.RequestID(ctx) == "" || looks.Add(1) != nth+1 {
						return nil
					}
					w.stores[side.Source].Alter(accounts, func(t *record.Table) { t.Columns[secondColumn].Name = "renamed" })
					w.awhile(noticeTime, func() bool { return w.oracle.state().PlanRevision > before })
					w.require(w.oracle.state().PlanRevision > before, "the change has not been followed")
					return errors.New("the connection has been closed")
				}))
				w.endOn(side.Target)
				w.require(looks.Load() > nth, "finish has looked %d times", looks.Load())
			})
		})
	}
}
