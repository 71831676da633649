package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
)

// mostUnanswered is how many requests may be under way. A load that has so many waits, and falls short of its rate.
const mostUnanswered = 20_000

func init() {
	figures["hot-keys"] = trafficOn(1_000_000, func(r *rig) []run { return r.eachTidemark(switching(addingToHotKeys)) })
}

// addingToHotKeys sends single adds through every gateway to a live target, at a steady rate: with no hot key, and then with 30% on the hot keys.
// Each result has the rate that was served, and the delays of the keys that are not hot.
func addingToHotKeys(ctx context.Context, t *trial, m *tidemark, _ rowStore, _ documentStore) error {
	var apps []*client.Client
	for _, gateway := range m.cluster.Gateways {
		app, err := m.dial(ctx, gateway)
		if err != nil {
			return err
		}
		defer app.Close()
		apps = append(apps, app)
	}
	if _, err := m.flip(ctx, "cutover"); err != nil {
		return err
	}
	t.timeAdds(ctx, m, apps, "warm-up", 0, t.duration/5)
	t.timeAdds(ctx, m, apps, "no hot key", 0, t.duration)
	t.timeAdds(ctx, m, apps, "hot keys", hotShare*hotKeys/writers, t.duration)
	_, err := m.flip(ctx, "rollback")
	return err
}

func (t *trial) timeAdds(ctx context.Context, m *tidemark, apps []*client.Client, stage string, hot float64, duration time.Duration) {
	var served, refused atomic.Int64
	var coldDelays, hotDelays latency.Histogram
	var adding sync.WaitGroup
	room := make(chan struct{}, mostUnanswered)
	elapsed, began := t.stopwatch(stage, m.label(), m.pids), time.Now()
	for n := 0; time.Since(began) < duration; n++ {
		if retry.Sleep(ctx, time.Until(began.Add(time.Second*time.Duration(n)/time.Duration(t.writesPerSecond)))) != nil {
			break
		}
		key, delays := hotKeys+rand.N(t.data.rows-hotKeys), &coldDelays
		if rand.Float64() < hot {
			key, delays = rand.N[int64](hotKeys), &hotDelays
		}
		room <- struct{}{}
		adding.Go(func() {
			sent := time.Now()
			if _, err := apps[n%len(apps)].Do(ctx, client.Add(tableName(0), client.Values{"balance": 1}, key)); err == nil {
				served.Add(1)
			} else {
				refused.Add(1)
			}
			delays.Record(time.Since(sent))
			<-room
		})
	}
	adding.Wait()
	res := elapsed(served.Load())
	res.Delay = delayOf(&coldDelays)
	t.report(res)
	fmt.Fprintf(os.Stderr, "%s: %d of %d failed, and the hot keys' delays were %+v\n", stage, refused.Load(), refused.Load()+served.Load(), delayOf(&hotDelays))
}
