package throttle

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// spend does a piece of work, and waits until the next could start.
func spend(ctx context.Context, p *Pacer, bytes int) error {
	charged, first := p.Admit(ctx)
	p.Settle(charged, bytes)
	charged, second := p.Admit(ctx)
	p.Settle(charged, 0)
	return errors.Join(first, second)
}

func TestPiecesStartOneByOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pieceBytes = 1 << 20
		var p Pacer
		p.Settle(0, pieceBytes)
		p.SetRate(Rate{BytesPerSecond: pieceBytes})
		began, starts := time.Now(), make(chan time.Duration, 4)
		var walks sync.WaitGroup
		for range cap(starts) {
			walks.Go(func() {
				charged, _ := p.Admit(t.Context())
				starts <- time.Since(began)
				time.Sleep(10 * time.Second)
				p.Settle(charged, pieceBytes)
			})
		}
		walks.Wait()
		for i := range time.Duration(cap(starts)) {
			if start := <-starts; (start - i*time.Second).Abs() > recheckInterval {
				t.Errorf("piece %d started after %v", i, start)
			}
		}
	})
}

func TestPacerFollowsItsRateWhileOthersWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var p Pacer
		takes := func(want time.Duration, bytes int) {
			t.Helper()
			started := time.Now()
			if err := spend(t.Context(), &p, bytes); err != nil || (time.Since(started)-want).Abs() > recheckInterval {
				t.Errorf("%d bytes took %v, not %v (%v)", bytes, time.Since(started), want, err)
			}
		}
		takes(0, 1<<30)
		p.SetRate(Rate{BytesPerSecond: 1000})
		time.Sleep(time.Minute) // earns nothing
		takes(3*time.Second, 3000)

		time.AfterFunc(time.Second, func() { p.SetRate(Rate{BytesPerSecond: 4000}) })
		takes(2*time.Second, 5000)
	})
}
