package throttle

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPacerFollowsItsRateWhileOthersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pacer
		takes := func(want time.Duration, bytes int) {
			t.Helper()
			started := time.Now()
			if err := p.Pace(t.Context(), bytes); err != nil || (time.Since(started)-want).Abs() > recheckInterval {
				t.Errorf("%d bytes took %v, not %v (%v)", bytes, time.Since(started), want, err)
			}
		}
		takes(0, 1<<30)
		p.SetRate(Rate{BytesPerSecond: 1000})
		time.Sleep(time.Minute) // earns nothing
		takes(3*time.Second, 3000)

		time.AfterFunc(time.Second, func() { p.SetRate(Rate{BytesPerSecond: 4000}) })
		takes(2*time.Second, 5000)

		// A lull holds work that owes nothing, and earns nothing.
		p.SetRate(Rate{Lulls: Lulls{Ticks: 0b111, Phase: Tick / 2}})
		takes(Tick*5/2, 0)
		p.SetRate(Rate{BytesPerSecond: 1000, Lulls: Lulls{Ticks: 0b1101100}})
		takes(time.Second+4*Tick+2*settleTime, 1000)
	})
}
