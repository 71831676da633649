// Package governor measures production, and shares the throttle's budget out
// among the workers' tasks and the scrub.
package governor

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

const (
	// scrubShare is the most of the operator's cap that the scrub takes from tasks.
	scrubShare = 0.25
	// rateMemory smooths the rates in the status.
	rateMemory = 2 * time.Second
)

// Governor is safe for concurrent use.
type Governor struct {
	term *duty.Term
	hot  hotKeys
	// epoch is when tick 0 began.
	epoch                 time.Time
	scrubPacer, taskPacer throttle.Pacer
	// taskRate gives taskPacer's rate, for the latest work that it paced.
	taskRate atomic.Pointer[func(*plan.State) throttle.Rate]
	// These count the bytes of the current tick.
	taskBytes, scrubBytes atomic.Int64
	// taskTime is how long the tasks' reads took.
	taskTime atomic.Int64
	probes   latency.Histogram

	mu      sync.Mutex
	traffic api.Traffic
	budget  budget
	// decided is the latest tick that was observed.
	decided        int
	demand         schedule.Demand
	load           load
	used, scrubbed meter
	// done is how far the copy and the sweep have come.
	done struct{ copied, swept float64 }
	// floor is the least budget, in bytes a second.
	floor  float64
	outset Outset
}

// New returns a term's governor.
func New(term *duty.Term) *Governor {
	return &Governor{term: term, epoch: time.Now(), traffic: noTraffic(), hot: hotKeys{byWorker: map[string]sample{}}}
}

// Start starts the governor's duties.
func (g *Governor) Start(ctx context.Context) {
	g.term.Loop(ctx, duty.Chore{What: "set the budget", Needs: duty.NoSide}.SelfPaced(g.govern()))
	g.term.Loop(ctx, duty.Chore{What: "probe the live side"}.SelfPaced(g.probe))
	g.term.Loop(ctx, duty.Chore{What: "ask how busy the live side is", Limit: probeTimeout}.SelfPaced(g.sample))
}

// Hear takes a worker's report, and returns its share of the budget.
func (g *Governor) Hear(report api.Report) throttle.Rate {
	g.hot.hear(report.Worker, report.Hot)
	g.taskBytes.Add(report.PacedBytes)
	g.taskTime.Add(int64(report.PacedTime))
	g.mu.Lock()
	g.load.noteRoom(report.Room)
	g.mu.Unlock()
	return g.workerRate(g.term.Latest().State)
}

// PaceScrub runs one step of the scrub within the operator's cap. The brake does not hold it, since its
// period is a promise. The step may read up to pieceBytes, and returns how many it did.
func (g *Governor) PaceScrub(ctx context.Context, maxBytes int, step func(pieceBytes int) int64) error {
	charged, err := g.scrubPacer.Admit(ctx)
	if err != nil {
		return err
	}
	read := step(g.scrubPacer.PieceBytes(maxBytes))
	g.scrubPacer.Settle(charged, int(read))
	g.scrubBytes.Add(read)
	return nil
}

// PaceTask is PaceScrub for bulk work that the leader does itself. That gets a worker's share of the brake's budget.
func (g *Governor) PaceTask(ctx context.Context, maxBytes int, step func(pieceBytes int) int64) error {
	return g.paceAt(ctx, g.term.Latest().State, g.workerRate, func() int64 { return step(g.taskPacer.PieceBytes(maxBytes)) })
}

// repace lets the leader's own work, which may be waiting under a cap or a hold, feel that it has been lifted.
func (g *Governor) repace(state *plan.State) {
	if rate := g.taskRate.Load(); rate != nil {
		g.taskPacer.SetRate((*rate)(state))
	}
}

func (g *Governor) paceAt(ctx context.Context, state *plan.State, rate func(*plan.State) throttle.Rate, step func() int64) error {
	g.taskRate.Store(&rate)
	g.repace(state)
	charged, err := g.taskPacer.Admit(ctx)
	if err != nil {
		return err
	}
	began := time.Now()
	read := step()
	g.taskPacer.Settle(charged, int(read))
	g.taskTime.Add(int64(time.Since(began)))
	g.taskBytes.Add(read)
	return nil
}

// meter is a rate a second.
type meter float64

func (m *meter) add(count int64, elapsed time.Duration) {
	*m += (meter(float64(count)/elapsed.Seconds()) - *m) * meter(min(elapsed.Seconds()/rateMemory.Seconds(), 1))
}

func noTraffic() api.Traffic { return api.Traffic{Reads: latency.Counts{}, Writes: latency.Counts{}} }

// since returns how long ago a tick began.
func (g *Governor) since(tick int) time.Duration {
	return time.Since(g.epoch) - time.Duration(tick)*throttle.Tick
}

// Traffic implements api.ReportTraffic.
func (g *Governor) Traffic(_ context.Context, traffic api.Traffic) (api.TrafficReply, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	latency.Merge(g.traffic.Reads, traffic.Reads)
	latency.Merge(g.traffic.Writes, traffic.Writes)
	// A report that comes just before a tick ends is that tick's.
	return api.TrafficReply{Next: throttle.Tick*3/2 - (g.since(0)+throttle.Tick/2)%throttle.Tick}, nil
}

// govern runs also outside a migration, so that one starts with a baseline. It
// takes each tick up half a tick after its end, when the gateways have reported it.
func (g *Governor) govern() duty.Round {
	tick, ended := 1, false
	var probes latency.Counts
	return func(_ context.Context, now schedule.Situation) (time.Duration, error) {
		if early := -g.since(tick); early > 0 {
			return early, nil
		}
		if !ended {
			probes, ended = g.probes.Drain(), true
		}
		if early := throttle.Tick/2 - g.since(tick); early > 0 {
			return early, nil
		}
		tick += int(g.since(tick) / throttle.Tick)
		g.step(now.State, g.term.Board.Demand(), g.term.Board.Replication(), tick, probes)
		g.repace(now.State)
		tick, ended = tick+1, false
		return -g.since(tick), nil
	}
}

func (g *Governor) step(state *plan.State, demand schedule.Demand, replication schedule.Replication, tick int, probes latency.Counts) {
	g.mu.Lock()
	defer g.mu.Unlock()
	scrubbed, elapsed := g.scrubBytes.Swap(0), time.Duration(tick-g.decided)*throttle.Tick
	read := g.taskBytes.Swap(0)
	g.used.add(read+scrubbed, elapsed)
	g.scrubbed.add(scrubbed, elapsed)
	g.load.count(state, latency.Total(g.traffic.Reads)+latency.Total(g.traffic.Writes), replication.Replay.Changes, elapsed)
	t := tickOfWork{
		Observation: throttle.Observation{Probed: g.load.bypassed, Working: demand.Busy}, elapsed: elapsed, nodes: demand.Nodes, workers: demand.Workers,
		requests: [...]latency.Counts{g.traffic.Reads, g.traffic.Writes}, bytes: read, took: time.Duration(g.taskTime.Swap(0)),
		outside: state.Stage == plan.None || state.Stage == plan.Ended,
	}
	if t.live = state.Live; len(state.Jobs) > 0 {
		t.Job = state.Jobs[0].ID
	}
	if t.Probed {
		t.requests, t.statements = [...]latency.Counts{probes, nil}, g.load.statements
		if state.Live != side.Target {
			t.probedBefore = g.outset.ProbedP99Seconds
		}
	}
	percent := state.MaxSlowdownPercent
	if state.Stage != plan.Running {
		// A migration may start at any moment, and must find a budget in place.
		percent = plan.DefaultSlowdownPercent
	}
	if g.exemption() == "" {
		t.MaxGrowth = float64(percent) / 100
	}
	g.traffic, g.demand, g.decided = noTraffic(), demand, tick
	g.budget.step(t)
	g.floor = g.schedule(state).Floor()

	scrubRate := throttle.Rate{}.CappedAt(capOf(state))
	if demand.Busy {
		scrubRate = scrubRate.Part(scrubShare)
	}
	g.scrubPacer.SetRate(scrubRate)
}

// capOf is the operator's cap in bytes a second, or 0. A hold is the least cap that there is.
func capOf(state *plan.State) float64 {
	if state.Held() {
		return 1
	}
	return float64(state.MaxBytesPerSecond)
}

// Scarce reports that tasks run, under the brake.
func (g *Governor) Scarce() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.demand.Busy && g.braking()
}

// braking reports that the work would use a larger budget.
func (g *Governor) braking() bool { return g.budget.decision.Braking }

// Serving reports that the gateways have traffic.
func (g *Governor) Serving() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.load.requests >= leastPerSecond
}

// rate is that of all tasks, from now on, before the operator's cap.
func (g *Governor) rate(state *plan.State) (rate throttle.Rate) {
	if state.MaxSlowdownPercent == 0 {
		return rate
	}
	if share := g.budget.bytesPerSecond(g.demand.Nodes); share > 0 {
		rate.BytesPerSecond, rate.Ample = max(share, g.floor), !g.braking()
	}
	// Giving way costs a built-in node little. A database does it in short statements, which cost it more, and so only while it is busy.
	rate.Yield = g.exemption() == "" || g.demand.Nodes > 0 && g.load.requests >= leastPerSecond
	rate.Aside = g.demand.Nodes > 0 && g.load.busy
	return rate
}

// workerRate returns one worker's share of the budget.
func (g *Governor) workerRate(state *plan.State) throttle.Rate {
	g.mu.Lock()
	defer g.mu.Unlock()
	limit := capOf(state)
	rate := g.rate(state)
	if len(state.Jobs) == 0 {
		rate = g.paceRepeat(rate)
	}
	rate = rate.CappedAt(limit - min(float64(g.scrubbed), limit*scrubShare))
	return rate.Part(1 / float64(max(g.demand.Workers, 1)))
}
