package sim

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Its stream holds the cut, so no other worker's lanes move either.
func TestAWorkerThatIsCutOffOnTheWayBackLosesItsFeeds(t *testing.T) {
	s := crowded(1)
	s.workers = 2 // so that each has a feed of replay
	calmCrowdOf(t, s, func(o *operator) {
		o.cutOver()
		o.insist("get ready", o.tend)
		var victim atomic.Pointer[string]
		o.severed.Store(new(func(m message) bool {
			if m.method == "AppendSpool" {
				victim.CompareAndSwap(nil, &m.from.name)
			}
			return victim.Load() != nil && m.from.name == *victim.Load() && m.to == string(side.Target)
		}))
		if !o.awhile(20*time.Second, func() bool { return victim.Load() != nil && o.feedsByWorker()[*victim.Load()] == 0 }) {
			t.Errorf("the feeds are still %v", o.feedsByWorker())
		}
		o.severed.Store(nil)
	})
}
