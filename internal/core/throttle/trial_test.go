package throttle

import (
	"testing"
	"time"
)

func TestCalmProductionSeesNoDips(t *testing.T) {
	t.Parallel()
	for noise, dips := range map[float64]bool{0.05: false, 0.3: true} {
		p := newRoomyPlant(1, 2500)
		p.noise = noise
		p.start()
		dipped := false
		for range time.Minute / Tick {
			p.run(Tick)
			dipped = dipped || p.ordered.Share == LeastShare && p.controller.sounding == 0
		}
		if dipped != dips {
			t.Errorf("noise %v: that the work dipped is %v", noise, dipped)
		}
	}
}

func TestTrialsLetGoOfHarmThatHasEnded(t *testing.T) {
	t.Parallel()
	queues := [kinds]queue{Writes: {scatter: 0.1}}
	// run has dips that leave the work a part of its share.
	run := func(tr trials, cost, left float64, d time.Duration) trials {
		for range d / Tick {
			used := 8.0
			if tr.ceiling > 0 {
				used = min(used, tr.ceiling)
			}
			if tr.dipping() {
				used = max(left*used, LeastShare)
			}
			tr = tr.step(Observation{Used: used, Waits: [kinds]float64{Writes: 1 + cost*used}}, queues, 0.1)
		}
		return tr
	}
	if tr := run(noTrials(), 1, 0.9, time.Minute); tr.ceiling != 0 || tr.gap != mostGap {
		t.Errorf("dips that did not take place gave %+v", tr)
	}
	held := run(noTrials(), 1, 0, 5*time.Minute)
	if held.ceiling == 0 || held.ceiling > 3*LeastShare {
		t.Fatalf("heavy harm gave %+v", held)
	}
	for _, left := range []float64{0, 1} {
		if tr := run(held, 0, left, 10*time.Minute); tr.ceiling != 0 {
			t.Errorf("with dips to %v of the share, harm that has ended gave %+v", left, tr)
		}
	}
}

// A share of 6.4 overloads this server.
func TestNoiseSeldomLeadsTheWorkIntoAnOverload(t *testing.T) {
	t.Parallel()
	_, middle, _ := spread(2500, func(p *plant) float64 {
		p.busy, p.weight, p.noise = 0.6, 1, 0.3
		p.start()
		p.run(20 * time.Second)
		p99, _ := p.run(time.Minute)
		return p99/p.spared.p99() - 1
	})
	if middle > 0.2 {
		t.Errorf("p99 grew by %.0f%%", 100*middle)
	}
}
