package main

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/latency"
)

const (
	// Each setting is measured in so many stretches of --duration, which shows the noise.
	stretches    = 3
	updatePeriod = 4 * time.Millisecond
)

// delay is how long the application waits for one request.
type delay struct {
	P50Seconds float64 `json:"p50_seconds"`
	P99Seconds float64 `json:"p99_seconds"`
}

// delayOf empties a histogram.
func delayOf(delays *latency.Histogram) *delay {
	counts := delays.Drain()
	return &delay{P50Seconds: latency.Quantile(counts, 0.5).Seconds(), P99Seconds: latency.Quantile(counts, 0.99).Seconds()}
}

// aroundFinish times the application's updates on the target, with the way back running and then after finish.
func aroundFinish(ctx context.Context, t *trial, m *tidemark, _ rowStore, target documentStore) error {
	if _, err := m.flip(ctx, "cutover"); err != nil {
		return err
	}
	if err := t.timeUpdates(ctx, m, "with the way back", target); err != nil {
		return err
	}
	if err := t.trace(ctx, target); err != nil {
		return err
	}
	if err := t.awaitTracers(ctx, rowStore{t}); err != nil {
		return err
	}
	if err := m.finish(ctx); err != nil {
		return err
	}
	return t.timeUpdates(ctx, m, "after finish", target)
}

// timeUpdates sends single updates at a steady pace, beside the steady load.
func (t *trial) timeUpdates(ctx context.Context, m *tidemark, setting string, target documentStore) error {
	load := t.startLoad(ctx, target)
	defer load.stop()
	ticker := time.NewTicker(updatePeriod)
	defer ticker.Stop()
	for range stretches {
		var delays latency.Histogram
		var updates errgroup.Group
		elapsed, before := t.stopwatch(setting, m.label(), m.pids), load.written.Load()
		for end := time.Now().Add(t.duration); time.Now().Before(end) && ctx.Err() == nil; <-ticker.C {
			updates.Go(func() error {
				defer func(sent time.Time) { delays.Record(time.Since(sent)) }(time.Now())
				return target.add(ctx, []int64{hotKeys + rand.N(t.data.rows-hotKeys)}, 1)
			})
		}
		if err := updates.Wait(); err != nil {
			return err
		}
		res := elapsed(load.written.Load() - before)
		res.Delay = delayOf(&delays)
		t.report(res)
	}
	return nil
}
