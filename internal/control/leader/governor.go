package leader

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/api"
	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/latency"
	"github.com/tidemark/tidemark/internal/plan"
	"github.com/tidemark/tidemark/internal/retry"
	"github.com/tidemark/tidemark/internal/throttle"
)

const (
	defaultSlowdownPercent = 10
	// scrubShare is the most of a budget that the scrub takes from tasks.
	scrubShare = 0.25
	// reportDelay is how long chunks in flight, and then the gateways' reports, take.
	reportDelay = 300 * time.Millisecond
	// rateMemory smooths the rates in the status.
	rateMemory = 2 * time.Second
)

// governor measures production, and shares the throttle's budget out.
type governor struct {
	scrubPacer throttle.Pacer
	// These count the bytes of the current tick.
	taskBytes, scrubBytes atomic.Int64
	probes                latency.Histogram

	mu         sync.Mutex
	traffic    api.Traffic
	controller throttle.Controller
	decision   throttle.Decision
	demand     schedule.Demand
	// probing says that the log shows traffic that the gateways do not.
	probing                             bool
	changes                             int64
	used, scrubbed, requests, replaying meter
}

// meter is a rate a second.
type meter float64

func (m *meter) add(count int64, elapsed time.Duration) {
	*m += (meter(float64(count)/elapsed.Seconds()) - *m) * meter(min(elapsed.Seconds()/rateMemory.Seconds(), 1))
}

func noTraffic() api.Traffic { return api.Traffic{Reads: latency.Counts{}, Writes: latency.Counts{}} }

// Traffic implements api.ReportTraffic.
func (l *Leader) Traffic(_ context.Context, traffic api.Traffic) (api.Nothing, error) {
	l.notices.hear("gateway", traffic.Gateway)
	g := &l.governor
	g.mu.Lock()
	defer g.mu.Unlock()
	latency.Merge(g.traffic.Reads, traffic.Reads)
	latency.Merge(g.traffic.Writes, traffic.Writes)
	return api.Nothing{}, nil
}

// govern runs also outside a migration, so that one starts with a baseline.
func (l *Leader) govern(ctx context.Context) {
	for last := time.Now(); retry.Sleep(ctx, throttle.Tick) == nil; {
		elapsed := time.Since(last)
		last = last.Add(elapsed)
		state := l.term.Latest().State
		l.governor.step(state, l.board.Demand(), l.board.Replication(), elapsed)
		l.forecast.observe(l.board, state.Migration)
	}
}

func (g *governor) step(state *plan.State, demand schedule.Demand, replication schedule.Replication, elapsed time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	scrubbed := g.scrubBytes.Swap(0)
	o := throttle.Observation{
		Elapsed: elapsed, Reads: g.traffic.Reads, Writes: g.traffic.Writes, Bytes: scrubbed + g.taskBytes.Swap(0),
		Replaying: state.Stage == plan.Running, Busy: demand.Busy || scrubbed > 0, Workers: demand.Workers,
		Delay: reportDelay + 2*demand.Interval, MaxGrowth: float64(state.MaxSlowdownPercent) / 100,
	}
	if replication.Unheard == 0 {
		o.Lag = replication.Lag
	}
	g.used.add(o.Bytes, elapsed)
	g.scrubbed.add(scrubbed, elapsed)
	g.requests.add(latency.Total(o.Reads)+latency.Total(o.Writes), elapsed)
	g.replaying.add(max(replication.Replay.Changes-g.changes, 0), elapsed)
	g.traffic, g.demand, g.changes = noTraffic(), demand, replication.Replay.Changes
	if probing := o.Replaying && bypassed(g.probing, g.requests, g.replaying); probing != g.probing {
		g.probing, g.controller = probing, throttle.Controller{}
	}
	if probes := g.probes.Drain(); g.probing {
		o.Reads, o.Writes = probes, nil
	}
	g.decision = g.controller.Step(o)

	scrubRate := g.budget(state)
	if demand.Busy {
		scrubRate = scrubRate.Part(scrubShare)
	}
	g.scrubPacer.SetRate(scrubRate)
}

func (g *governor) budget(state *plan.State) throttle.Rate {
	return g.decision.CappedAt(float64(state.MaxBytesPerSecond))
}

// workerRate returns one worker's share of the budget.
func (g *governor) workerRate(state *plan.State) throttle.Rate {
	g.mu.Lock()
	defer g.mu.Unlock()
	rate := g.budget(state)
	if rate.BytesPerSecond > 0 {
		rate = rate.Part(1 - min(float64(g.scrubbed)/rate.BytesPerSecond, scrubShare))
	}
	if len(state.Jobs) == 0 {
		rate = rate.AtMost(repeatRate(g.demand.Size))
	}
	return rate.Part(1 / float64(max(g.demand.Workers, 1)))
}

func (g *governor) describe(state *plan.State) (api.Production, api.Throttle) {
	g.mu.Lock()
	defer g.mu.Unlock()
	d := g.decision
	production := api.Production{Reads: api.Load(d.Reads), Writes: api.Load(d.Writes), Probed: g.probing}
	if state.Stage != plan.Running {
		return production, api.Throttle{}
	}
	t := api.Throttle{
		BytesPerSecond: g.budget(state).BytesPerSecond, UsedBytesPerSecond: float64(g.used),
		Reason: string(d.Reason), MaxSlowdownPercent: state.MaxSlowdownPercent,
	}
	switch {
	case g.budget(state).Capped:
		t.Reason = "the operator's cap"
	case d.AtFloor:
		t.Reason = fmt.Sprintf("%s, at the lowest budget", d.Reason)
	}
	return production, t
}
