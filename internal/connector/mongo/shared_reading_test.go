package mongo

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestCallsShareAReadingThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, readingTime = 1000, 10 * time.Millisecond
		var shared sharedReading[int64]
		var readings atomic.Int64
		var all sync.WaitGroup
		for range calls {
			time.Sleep(readingTime / 100)
			all.Go(func() {
				before := readings.Load()
				got, err := shared.fresh(t.Context(), 0, func(context.Context) (int64, error) {
					defer time.Sleep(readingTime)
					return readings.Add(1), nil
				})
				if err != nil || got <= before {
					t.Errorf("a call that came after reading %d got reading %d (%v)", before, got, err)
				}
			})
		}
		if all.Wait(); readings.Load() > calls/100+2 {
			t.Errorf("%d calls took %d readings", calls, readings.Load())
		}
	})
}
