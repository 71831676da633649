package mongo

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/base/fanout"
	"github.com/tidemark/tidemark/internal/tool/testbed/mongotest"
)

// The driver can miss the end of a client that has only just connected, and then waits 10 s for a heartbeat, whatever the context says.
func TestNoLookForArbitersOutlastsItsPatience(t *testing.T) {
	t.Parallel()
	set := mongotest.New(t, mongotest.Options{Members: 3, CacheGiB: 0.25}).Sets[0]
	seeds := set.Name + "/" + set.Members[0].Addr + "," + set.Members[1].Addr + "," + set.Members[2].Addr
	var stuck atomic.Int64
	fanout.All(600, 8, func(int) error {
		began := time.Now()
		if new(Side).arbitersOf(t.Context(), seeds); time.Since(began) > 9*time.Second {
			stuck.Add(1)
		}
		return nil
	})
	if stuck.Load() > 0 {
		t.Errorf("%d looks waited for a heartbeat", stuck.Load())
	}
}
