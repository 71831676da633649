package replay_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/core/replay"
	"github.com/tidemark/tidemark/internal/core/side"
)

func TestGaugeAwaitsNoHeadThatAFailoverTookAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gauge replay.Gauge
		for _, head := range []uint64{10, 900, 20, 20} {
			time.Sleep(time.Second)
			gauge.Ask()
			gauge.Sample(side.EndOf(head))
			gauge.Reach(side.EndOf(min(head, 20)))
		}
		if age := *gauge.Age(); age != 0 {
			t.Errorf("the lag is %v, with all of the new primary's log replayed", age)
		}
	})
}
