package throttle

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPacerSpendsInALullWhatItsRateAllows(t *testing.T) {
	for inLulls, want := range map[float64]time.Duration{0: 5*Tick + 10*time.Millisecond, 2000: 500 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var p Pacer
			p.SetRate(Rate{BytesPerSecond: 100_000, InLulls: inLulls, Lulls: Lulls{Ticks: 0b11111}})
			p.Settle(0, 1000)
			began := time.Now()
			if _, err := p.Admit(t.Context()); err != nil || (time.Since(began)-want).Abs() > time.Millisecond {
				t.Errorf("at %v bytes a second in lulls, 1000 took %v and not %v (%v)", inLulls, time.Since(began), want, err)
			}
		})
	}
}
