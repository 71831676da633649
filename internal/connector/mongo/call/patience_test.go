package call

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACallIsHedgedOnlyOnceItStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const steps, step = 5, hedgeInterval * 2 / 3
		var tries atomic.Int64
		began := time.Now()
		second, _ := Hedged(t.Context(), func(ctx context.Context) (time.Duration, error) {
			if tries.Add(1) == 1 {
				for range steps {
					<-time.After(step)
					Advanced(ctx)
				}
				<-ctx.Done()
			}
			return time.Since(began), nil
		})
		if second != steps*step+hedgeInterval {
			t.Errorf("the second try began after %v", second)
		}
	})
}
