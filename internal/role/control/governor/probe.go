package governor

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// A side that is a Prober is probed every probeInterval while the brake needs that. Otherwise it is probed, and on another
	// side a key is read, every calmInterval.
	probeInterval = 2 * time.Millisecond
	calmInterval  = 25 * time.Millisecond
	probeTimeout  = time.Second
)

// probe times requests of its own on the live side for a tick, in place of the application's.
func (g *Governor) probe(ctx context.Context, now schedule.Situation) (pause time.Duration, _ error) {
	g.mu.Lock()
	probing, urgent := g.load.bypassed, g.demand.Busy && g.exemption() == ""
	g.mu.Unlock()
	request, interval := g.probeOf(now)
	if !urgent {
		interval = calmInterval
	}
	if !probing || request == nil || !now.State.Working() || now.State.Switch != nil || now.State.MaxSlowdownPercent == 0 {
		return duty.Tick, nil
	}
	return 0, timeRequests(ctx, &g.probes, request, interval)
}

// probeOf returns nil if the live side cannot be probed yet.
func (g *Governor) probeOf(now schedule.Situation) (request func(context.Context) error, interval time.Duration) {
	live := now.Direction.Live
	if prober := live.As.Prober; prober != nil {
		return prober.Probe, probeInterval
	}
	sample, ok := g.hot.any()
	table := now.Sides.Table(sample.Table)
	if !ok || table == nil {
		return nil, 0
	}
	return func(ctx context.Context) error {
		_, _, err := live.Lookup(ctx, side.LookupRequest{Table: table, Keys: []record.Key{sample.Key}, KeysOnly: true})
		return err
	}, calmInterval
}

// timeRequests makes one request at a time, for a tick. A slow one also counts
// for those that an application would have sent meanwhile.
func timeRequests(ctx context.Context, times *latency.Histogram, request func(context.Context) error, interval time.Duration) error {
	for began := time.Now(); time.Since(began) < throttle.Tick; {
		call, cancel := context.WithTimeout(ctx, probeTimeout)
		sent := time.Now()
		err := request(call)
		took, counts := time.Since(sent), err == nil || call.Err() != nil
		cancel()
		for wait := took; counts && wait >= 0; wait -= interval {
			times.Record(wait)
		}
		if err := retry.Sleep(ctx, interval-took%interval); err != nil { //nolint:forbidigo // the spacing is part of the measure
			return err
		}
	}
	return nil
}
