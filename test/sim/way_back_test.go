package sim

import (
	"testing"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/side"
)

// At the peak, the proof takes half a minute to read the keys of the last second before a cutover. Here each of its reads of the live
// side is slow instead. Those of the source are not: replay waits for them, and at the peak it keeps up.
func TestRollbackIsTakenSoonAfterACutoverAtThePeak(t *testing.T) {
	for _, wait := range []time.Duration{0, 15 * time.Second} {
		calmCrowd(t, func(o *operator) {
			caughtUp := time.Now().Add(25 * time.Second)
			o.ambush.Store(new(func(m message) {
				if callsTo(side.Source, "MoveFence")(m) && o.oracle.fence(side.Source, 0).Step == side.Live {
					o.stores[side.Source].Write(shapeOf(accounts), keyOf(warmIDs), rowOf(warmIDs, 1, 1, 1))
				} else if callsTo(side.Target, "Lookup")(m) && o.oracle.fence(side.Target, 0).Step == side.Live {
					o.sleep(time.Until(caughtUp))
				}
			}))
			o.cutOver()
			o.sleep(wait)
			began := time.Now()
			if _, err := o.askToRollBack(api.Waivers{}, false); err != nil || time.Since(began) > 2*time.Second {
				t.Errorf("%v after the cutover, the rollback took %v: %v", wait, time.Since(began), err)
			}
			o.ambush.Store(nil)
			o.insist("get ready", o.tend)
		})
	}
}
