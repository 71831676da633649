package leader

import (
	"cmp"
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
	// It takes about unsureTime of work to learn from the log whether an application
	// bypasses the gateways. Until then the work goes as a climb starts.
	unsureTime           = time.Second
	unsureBytesPerSecond = 2 * throttle.DatabaseFloorBytesPerSecond
	// rateMemory smooths the rates in the status.
	rateMemory = 2 * time.Second
)

// governor measures production, and shares the throttle's budget out.
type governor struct {
	// epoch is when tick 0 began.
	epoch      time.Time
	scrubPacer throttle.Pacer
	// These count the bytes of the current tick.
	taskBytes, scrubBytes atomic.Int64
	probes                latency.Histogram

	mu         sync.Mutex
	traffic    api.Traffic
	controller throttle.Controller
	// decision is about the ticks from decided on.
	decision throttle.Decision
	decided  int
	demand   schedule.Demand
	// worked is how long tasks have run under this leader and in this migration.
	worked time.Duration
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

// since returns how long ago a tick began.
func (g *governor) since(tick int) time.Duration {
	return time.Since(g.epoch) - time.Duration(tick)*throttle.Tick
}

// Traffic implements api.ReportTraffic.
func (l *Leader) Traffic(_ context.Context, traffic api.Traffic) (api.TrafficReply, error) {
	l.notices.hear("gateway", traffic.Gateway)
	g := &l.governor
	g.mu.Lock()
	defer g.mu.Unlock()
	latency.Merge(g.traffic.Reads, traffic.Reads)
	latency.Merge(g.traffic.Writes, traffic.Writes)
	// A report that comes just before a tick ends is that tick's.
	return api.TrafficReply{Next: throttle.Tick*3/2 - (g.since(0)+throttle.Tick/2)%throttle.Tick}, nil
}

// govern runs also outside a migration, so that one starts with a baseline. It
// takes each tick up half a tick after its end, when the gateways have reported it.
func (l *Leader) govern(ctx context.Context) {
	g := &l.governor
	for tick := 1; retry.Sleep(ctx, -g.since(tick)) == nil; tick++ {
		probes := g.probes.Drain()
		if retry.Sleep(ctx, throttle.Tick/2-g.since(tick)) != nil {
			return
		}
		tick += int(g.since(tick) / throttle.Tick)
		state := l.term.Latest().State
		g.step(state, l.board.Demand(), l.board.Replication(), tick, probes)
		l.forecast.observe(l.board, state.Migration)
	}
}

func (g *governor) step(state *plan.State, demand schedule.Demand, replication schedule.Replication, tick int, probes latency.Counts) {
	g.mu.Lock()
	defer g.mu.Unlock()
	scrubbed, elapsed := g.scrubBytes.Swap(0), time.Duration(tick-g.decided)*throttle.Tick
	o := throttle.Observation{
		Missed: tick - g.decided - 1, Reads: g.traffic.Reads, Writes: g.traffic.Writes, Bytes: scrubbed + g.taskBytes.Swap(0),
		Replaying: state.Stage == plan.Running, Nodes: demand.Nodes,
		Delay: demand.Interval, MaxGrowth: float64(state.MaxSlowdownPercent) / 100, Cap: float64(state.MaxBytesPerSecond),
	}
	if demand.Busy {
		g.worked += elapsed
	}
	if !o.Replaying {
		g.worked = 0
		// A migration may start at any moment, and must find a budget in place.
		o.MaxGrowth = defaultSlowdownPercent / 100.0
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
	if g.probing {
		o.Reads, o.Writes = probes, nil
	}
	g.decision, g.decided = g.controller.Step(o), tick

	scrubRate := g.rate(state)
	if demand.Busy {
		scrubRate = scrubRate.Part(scrubShare)
	}
	g.scrubPacer.SetRate(scrubRate)
}

// rate is that of all the work, from now on.
func (g *governor) rate(state *plan.State) throttle.Rate {
	rate := g.decision.Rate
	// Only a side that does not name its nodes is one that an application can reach by itself.
	if rate.BytesPerSecond == 0 && state.MaxSlowdownPercent > 0 && g.demand.Nodes == 0 && g.worked < unsureTime {
		rate = throttle.Rate{BytesPerSecond: unsureBytesPerSecond, Yield: true}
	}
	rate = rate.CappedAt(float64(state.MaxBytesPerSecond))
	if rate.Lulls.Ticks != 0 {
		rate.Lulls.Phase = g.since(g.decided)
	}
	return rate
}

// scarce reports that tasks run, under a budget.
func (g *governor) scarce() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.demand.Busy && g.decision.Budget > 0
}

// workerRate returns one worker's share of the budget.
func (g *governor) workerRate(state *plan.State) throttle.Rate {
	g.mu.Lock()
	defer g.mu.Unlock()
	rate := g.rate(state)
	if rate.BytesPerSecond > 0 {
		rate = rate.Part(1 - min(float64(g.scrubbed)/rate.BytesPerSecond, scrubShare))
	}
	if len(state.Jobs) == 0 {
		// The pace is a mean, so it has to be higher between the lulls.
		rate = rate.AtMost(plan.RepeatRate(g.demand.Size) / cmp.Or(g.decision.WorkShare, 1))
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
	budget := throttle.Rate{BytesPerSecond: d.Budget}.CappedAt(float64(state.MaxBytesPerSecond))
	t := api.Throttle{
		BytesPerSecond: budget.BytesPerSecond, UsedBytesPerSecond: float64(g.used),
		Reason: string(d.Reason), MaxSlowdownPercent: state.MaxSlowdownPercent,
	}
	switch {
	case budget.Capped:
		t.Reason = "the operator's cap"
	case d.AtFloor:
		t.Reason = fmt.Sprintf("%s, at the lowest budget", d.Reason)
	}
	return production, t
}
