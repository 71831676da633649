package governor

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidemark/tidemark/internal/base/latency"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

func TestAGatewayReportsOnceAsEachTickEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(nil)
		for tick, late := range []time.Duration{0, throttle.Tick / 3, -throttle.Tick / 3, 1, -1} {
			time.Sleep(late - g.since(tick))
			reply, err := g.Traffic(t.Context(), api.Traffic{})
			if err != nil || reply.Next != throttle.Tick-late {
				t.Errorf("a report that is %v late has the next due in %v (%v)", late, reply.Next, err)
			}
		}
	})
}

// The state before a migration allows any slowdown, and the first tasks go out before the next tick.
func TestAMigrationFindsABudgetInPlace(t *testing.T) {
	g := New(nil)
	for tick := 1; tick < 10; tick++ {
		g.traffic = api.Traffic{Reads: latency.Counts{200: 1000}}
		g.step(&plan.State{}, schedule.Demand{Workers: 2, Nodes: 1}, schedule.Replication{}, tick, nil)
	}
	state := &plan.State{Stage: plan.Running, MaxSlowdownPercent: 10, Jobs: []plan.Job{{}}}
	if rate := g.workerRate(state); rate.BytesPerSecond == 0 || !rate.Yield {
		t.Errorf("%+v", rate)
	}
	state.MaxBytesPerSecond = 1000
	if rate := g.workerRate(state); rate.BytesPerSecond != 500 {
		t.Errorf("one of two workers under a cap of 1000: %+v", rate)
	}
}

func TestOnlyABusySourceThatIsScannedItselfIsBraked(t *testing.T) {
	for _, c := range []struct {
		name              string
		requests, changes int64
		nodes             int
		activity          []side.Activity
		limited, yields   bool
	}{
		{name: "an idle row store", nodes: 2},
		{name: "a row store with little traffic", nodes: 2, requests: 100, yields: true},
		{name: "a busy row store", nodes: 2, requests: 2000, limited: true, yields: true},
		{name: "a database with some writes", changes: 100, activity: []side.Activity{{}, {}, {}, {Statements: 1}}},
		{name: "a database that is busy with reads", activity: []side.Activity{{Statements: 3}, {}}, limited: true, yields: true},
		{name: "the same with a standby", activity: []side.Activity{{Statements: 3, ScansApart: true}}},
		{name: "a busy database that cannot say so", changes: 2000, limited: true, yields: true},
	} {
		g := New(nil)
		state := &plan.State{Stage: plan.Running, MaxSlowdownPercent: 10, Jobs: []plan.Job{{}}}
		for tick := 1; tick < 20; tick++ {
			for _, activity := range c.activity {
				g.load.note(activity)
			}
			g.traffic.Reads[200] = c.requests
			replication := schedule.Replication{Replay: api.Replay{Changes: c.changes * int64(tick)}}
			g.step(state, schedule.Demand{Workers: 1, Nodes: c.nodes}, replication, tick, nil)
		}
		if rate := g.workerRate(state); rate.BytesPerSecond > 0 != c.limited || rate.Yield != c.yields {
			t.Errorf("%s: %+v", c.name, rate)
		}
	}
}

func TestASlowProbeCountsForThoseThatItHeldUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var times latency.Histogram
		delay := 50 * probeInterval
		err := timeRequests(t.Context(), &times, func(context.Context) error {
			time.Sleep(delay)
			delay = 0
			return nil
		}, probeInterval)
		counts := times.Drain()
		if total, p75 := latency.Total(counts), latency.Quantile(counts, 0.75); err != nil || total != 100 || (p75-25*probeInterval).Abs() > probeInterval {
			t.Errorf("a stall for half of a tick gave %d probes, a quarter of them over %v (%v)", total, p75, err)
		}
	})
}

func TestWorkThatStandsAsideIsBrakedOnlyWhileSomeMachineLacksRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, tick := New(nil), 0
		state := &plan.State{Stage: plan.Running, MaxSlowdownPercent: 10, Jobs: []plan.Job{{}}}
		for _, c := range []struct {
			nodes   int
			rooms   []bool
			limited bool
		}{{2, []bool{true, true}, false}, {2, []bool{false, true}, true}, {2, []bool{true, true}, false}, {0, []bool{true, true}, true}} {
			for range 2 * reportTime / throttle.Tick {
				time.Sleep(throttle.Tick)
				for _, room := range c.rooms {
					g.load.noteRoom(room)
				}
				g.traffic.Reads[200] = 2000
				tick++
				g.step(state, schedule.Demand{Workers: 2, Nodes: c.nodes}, schedule.Replication{}, tick, nil)
			}
			if rate := g.workerRate(state); rate.BytesPerSecond > 0 != c.limited || rate.Aside != (c.nodes > 0) {
				t.Errorf("%+v: %+v", c, rate)
			}
			if _, described := g.Describe(state, 0); described.Aside != (c.nodes > 0) {
				t.Errorf("%+v: %+v", c, described)
			}
		}
	})
}
