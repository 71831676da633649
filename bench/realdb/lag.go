package main

import (
	"context"
	"time"

	"go.mongodb.org/mongo-driver/v2/mongo"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
)

// maxProbes bounds the keys that one direction's probes use.
const maxProbes = 1 << 32

// lag is the time from sending a probe's insert to seeing its row on the other side.
type lag struct {
	Probes         int64   `json:"probes"`
	P50Seconds     float64 `json:"p50_seconds"`
	P99Seconds     float64 `json:"p99_seconds"`
	LongestSeconds float64 `json:"longest_seconds"`
	// Milliseconds has the lag of each probe, in the order sent.
	Milliseconds []int64 `json:"milliseconds"`
	// Failed counts the writes that the live side did not acknowledge.
	Failed int64 `json:"failed"`
	// PauseSeconds is that of the switch which follows.
	PauseSeconds float64 `json:"pause_seconds"`
}

// lagBothWays writes at a steady rate to the source, and after a cutover to the target. Both switches are made under that load.
func lagBothWays(ctx context.Context, t *trial, m *tidemark, source rowStore, target documentStore) error {
	stores := []store{source, target}
	for i, verb := range []string{"cutover", "rollback"} {
		load := t.startLoad(ctx, stores[i])
		res, err := t.timeLag(ctx, m, "before "+verb, load, stores[i], stores[1-i], t.data.rows+int64(i)*maxProbes)
		if err == nil {
			err = m.flipAfter(ctx, verb, res.Lag)
		}
		load.stop()
		if t.report(res); err != nil {
			return err
		}
	}
	return nil
}

// timeLag gives a stage's writes and lag, even if it fails.
func (t *trial) timeLag(ctx context.Context, m *tidemark, stage string, load *load, live, standby store, firstKey int64) (result, error) {
	elapsed, before := t.stopwatch(stage, m.label(), m.pids), t.written.Load()
	lags, err := t.probe(ctx, live, standby, firstKey)
	res := elapsed(t.written.Load() - before)
	res.Lag, lags.Failed = lags, load.failed.Load()
	return res, err
}

// flipAfter switches, and adds the pause to the figures of the stage before.
func (m *tidemark) flipAfter(ctx context.Context, verb string, stage *lag) error {
	pause, err := m.flip(ctx, verb)
	stage.PauseSeconds = pause.Seconds()
	return err
}

// probe measures the lag for the run's duration.
func (t *trial) probe(ctx context.Context, live, standby store, firstKey int64) (*lag, error) {
	var lags latency.Histogram
	l := &lag{}
	group, ctx := errgroup.WithContext(ctx)
	sent := make(chan time.Time, t.duration/pollPeriod+1)
	group.Go(func() error { return sendProbes(ctx, live, firstKey, sent, time.Now().Add(t.duration)) })
	group.Go(func() error {
		return awaitProbes(ctx, standby, firstKey, sent, func(probe int, took time.Duration) {
			lags.Record(took)
			l.Milliseconds = append(l.Milliseconds, make([]int64, max(probe+1-len(l.Milliseconds), 0))...)
			l.Milliseconds[probe] = took.Milliseconds()
		})
	})
	err := group.Wait()
	counts := lags.Drain()
	quantile := func(q float64) float64 { return latency.Quantile(counts, q).Seconds() }
	l.Probes, l.P50Seconds, l.P99Seconds, l.LongestSeconds = latency.Total(counts), quantile(0.5), quantile(0.99), quantile(1)
	return l, err
}

// sendProbes inserts successive keys at a steady pace, whether or not the last has been acknowledged.
func sendProbes(ctx context.Context, live store, key int64, sent chan<- time.Time, end time.Time) error {
	defer close(sent)
	group, ctx := errgroup.WithContext(ctx)
	ticker := time.NewTicker(2 * pollPeriod)
	defer ticker.Stop()
	for now := time.Now(); now.Before(end) && ctx.Err() == nil; now = <-ticker.C {
		sent <- now
		keys := []int64{key}
		key++
		group.Go(func() error {
			return throughFailover(ctx, func() error {
				if err := live.insert(ctx, keys); !mongo.IsDuplicateKeyError(err) { // that was an earlier try's
					return err
				}
				return nil
			})
		})
	}
	return group.Wait()
}

// throughFailover repeats a call for as long as an election may take.
func throughFailover(ctx context.Context, call func() error) error {
	giveUp := time.Now().Add(time.Minute)
	return retry.Until(ctx, func() (bool, error) {
		err := call()
		return err == nil || time.Now().After(giveUp), err
	})
}

func awaitProbes(ctx context.Context, standby store, first int64, sent <-chan time.Time, arrived func(probe int, took time.Duration)) error {
	waiting, oldest, next := map[int64]time.Time{}, first, first
	for sent != nil || len(waiting) > 0 {
		select {
		case at, more := <-sent:
			if !more {
				sent = nil
			} else {
				waiting[next], next = at, next+1
			}
			continue
		default:
		}
		var keys []int64
		err := throughFailover(ctx, func() (err error) {
			keys, err = standby.present(ctx, oldest, next-1)
			return err
		})
		if err != nil {
			return err
		}
		for _, key := range keys {
			if at, ok := waiting[key]; ok {
				arrived(int(key-first), time.Since(at))
				delete(waiting, key)
			}
		}
		for oldest < next && waiting[oldest].IsZero() {
			oldest++
		}
		if err := retry.Sleep(ctx, pollPeriod); err != nil {
			return err
		}
	}
	return nil
}
