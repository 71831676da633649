package sim

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestLeaderGivesWayOnlyIfAnotherNodeReachesTheSideThatItHasLost(t *testing.T) {
	for _, role := range []side.Role{side.Source, side.Target} {
		t.Run(string(role), func(t *testing.T) {
			calmToItsEnd(t, func(o *operator) {
				_, _ = command(o, api.Start, o.file())
				o.awhile(time.Minute, o.ready)
				first := o.leader()
				replaced := func() bool { return o.leader() != first }
				cut := func(all bool) {
					victim := first
					o.refuse.Store(new(func(_ context.Context, m message) error {
						if m.to == string(role) && (all || m.from.name == victim) {
							return errNoAnswer
						}
						return nil
					}))
				}
				cut(true)
				o.sleep(30 * time.Second)
				if o.refuse.Store(nil); o.awhile(30*time.Second, replaced) {
					t.Error("the leader gave way over a side that was down for all")
				}
				if cut(false); !o.awhile(30*time.Second, replaced) || !o.awhile(time.Minute, o.ready) {
					t.Error("the leader that is cut off has not been replaced by one that gets ready")
				}
				first = o.leader()
				cut(false)
				_, _ = command(o, api.Abort, api.AbortRequest{})
				if !o.awhile(time.Minute, func() bool { return o.oracle.state().Stage == plan.Ended }) {
					t.Error("the leader that is cut off keeps an abort from ending")
				}
				o.refuse.Store(nil)
			})
		})
	}
}
