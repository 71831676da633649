package mongo

import (
	"context"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/connector/mongo/serve"
)

func TestCallsShareAReadingThatBeganAfterThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, readingTime = 1000, 10 * time.Millisecond
		var shared serve.SharedReading[int64]
		var readings atomic.Int64
		var all sync.WaitGroup
		for range calls {
			time.Sleep(readingTime / 100)
			all.Go(func() {
				before := readings.Load()
				got, err := shared.Since(t.Context(), shared.Arrive(), 0, func(context.Context) (int64, error) {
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

func TestCallsThatAskAfterTheirWorkShareOneReading(t *testing.T) {
	var shared serve.SharedReading[int64]
	var readings atomic.Int64
	read := func(context.Context) (int64, error) { return readings.Add(1), nil }
	for want := int64(1); want <= 2; want++ {
		for _, call := range []serve.Arrival{shared.Arrive(), shared.Arrive(), shared.Arrive()} {
			if got, err := shared.Since(t.Context(), call, 0, read); got != want || err != nil {
				t.Errorf("a call got reading %d, not %d (%v)", got, want, err)
			}
		}
	}
}

func TestReadingOutlastsASilenceThatWasWatchedThroughout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var shared serve.SharedReading[int]
		ask := func(answer int, failure error) (int, error) {
			return shared.Since(t.Context(), shared.ArriveBeforeSilence(), serve.ReadingOverdue/2, func(context.Context) (int, error) { return answer, failure })
		}
		for i, failure := range append([]error{nil}, slices.Repeat([]error{io.EOF}, 10)...) {
			if got, err := ask(1, failure); got != 1 || err != nil {
				t.Errorf("call %d got %d (%v)", i, got, err)
			}
			time.Sleep(serve.ReadingStale / 2)
		}
		time.Sleep(serve.ReadingStale) // The server may have answered others meanwhile.
		for range 2 {
			if got, err := ask(0, io.EOF); err == nil {
				t.Errorf("after a rest, a call got %d", got)
			}
		}
	})
}
