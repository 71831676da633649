package throttle

import (
	"testing"
	"time"
)

func eachSeed(t *testing.T, test func(t *testing.T, seed uint64)) {
	for seed := range uint64(8) {
		t.Run("", func(t *testing.T) { t.Parallel(); test(t, seed) })
	}
}

func TestContendedSourceStaysWithinTheLimit(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		before := p.start()
		during, share := p.run(2 * time.Minute)
		// A share of 0.13 would make p99 grow by just 10%.
		if during > 1.1*before || share < 0.06 {
			t.Errorf("p99 grew %.2f times at %.3f of the full rate", during/before, share)
		}
		p.maxGrowth = 0
		if during, share = p.run(20 * time.Second); during < 1.5*before || share < 0.9 {
			t.Errorf("without the throttle p99 grew only %.2f times, at %.3f of the full rate", during/before, share)
		}
	})
}

func TestHarmThatOutlastsALullDoesNotRaiseTheBaseline(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		p.linger = 2 * time.Second
		before := p.start()
		p.run(20 * time.Second)
		if during, share := p.run(3 * time.Minute); during > 1.1*before {
			t.Errorf("p99 grew %.2f times at %.3f of the full rate", during/before, share)
		}
	})
}

func TestFullSpeedWhereNobodySuffers(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		// With traffic, the budget climbs first.
		for perSecond, climb := range map[float64]time.Duration{0: 0, 10_000: 6 * time.Second} {
			p := newPlant(seed, perSecond, 0)
			p.start()
			p.run(climb)
			_, first := p.run(2 * time.Second)
			if _, later := p.run(2 * time.Minute); first < 0.999 || later < 0.95 {
				t.Errorf("with %.0f requests a second: %.2f of the full rate at first, and %.2f later", p.perSecond, first, later)
			}
		}
	})
}

func TestWorkNeverBeginsWithABurst(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		before := p.start()
		for _, when := range []string{"at the start", "after a rest"} {
			if during, share := p.run(4 * time.Second); during > 1.1*before {
				t.Errorf("%s, p99 grew %.2f times at %.3f of the full rate", when, during/before, share)
			}
			p.capped = true
			p.run(time.Minute)
			p.capped = false
		}
	})
}

func TestSpeedsUpWhenTrafficFallsAndYieldsWhenItReturns(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		before := p.start()
		_, peak := p.run(time.Minute)
		p.perSecond = 2000
		p.run(15 * time.Second)
		if _, calm := p.run(time.Minute); calm < 2*peak {
			t.Errorf("%.2f of the full rate at the peak, and only %.2f after it", peak, calm)
		}
		p.perSecond = 0
		p.run(15 * time.Second)
		if _, idle := p.run(10 * time.Second); idle < 0.999 {
			t.Errorf("%.2f of the full rate with no traffic", idle)
		}
		p.perSecond = 10_000
		p.run(10 * time.Second)
		if during, _ := p.run(time.Minute); during > 1.1*before {
			t.Errorf("p99 grew %.2f times when the peak returned", during/before)
		}
	})
}

func TestLatencyThatTheWorkDoesNotCauseIsLearned(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0)
		p.start()
		p.slowness = 1.3 // as replay might
		p.run(40 * time.Second)
		if _, share := p.run(30 * time.Second); share < 0.7 {
			t.Errorf("%.2f of the full rate", share)
		}
	})
}

func TestNeverBelowTheFloor(t *testing.T) {
	for _, c := range []struct {
		nodes int
		calm  time.Duration
	}{{1, 0}, {300, 0}, {1, 20 * time.Second}} {
		p := newPlant(1, 10_000, 0)
		p.nodes = c.nodes
		p.start()
		p.run(c.calm)
		p.contention = 50
		p.run(time.Minute)
		_, share := p.run(time.Minute)
		if got := share * fullRate / FloorBytesPerSecond; got < 0.9 || got > 1.15 || !p.ordered.AtFloor || p.ordered.Reason != SlowWrites {
			t.Errorf("%+v: %.2f times the floor, under %+v", c, got, p.ordered)
		}
	}
}

// The noise is that of a contended row store, where the p99 of a tick varies by 30%.
func TestNoiseNeitherHidesHarmNorStopsTheWork(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0)
		p.noise, p.drag = 0.3, 0.6
		p.start()
		during, share := p.run(3 * time.Minute)
		// A steady share of 0.17 would make p99 grow by just 10%.
		if growth := during / p.spared.p99(); growth > 1.1 || share < 0.05 {
			t.Errorf("p99 grew %.2f times at %.3f of the full rate", growth, share)
		}
	})
}

func TestYieldsWithinSecondsOfARiseInTraffic(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 2000, 0)
		p.start()
		p.run(time.Duration(20+seed) * time.Second)
		p.perSecond, p.contention = 10_000, 0.05
		p.run(5 * time.Second)
		if during, share := p.run(10 * time.Second); during > 1.1*p.spared.p99() {
			t.Errorf("p99 grew %.2f times at %.3f of the full rate", during/p.spared.p99(), share)
		}
	})
}

func TestAShiftInTrafficBringsLullsAtOnceAndARiseACut(t *testing.T) {
	for perSecond, cut := range map[float64]bool{1000: false, 20_000: true} {
		p := newPlant(1, 5000, 0)
		p.start()
		p.run(20 * time.Second)
		before, known := p.ordered.Budget, p.writes.perSecond
		for p.perSecond = perSecond; p.writes.perSecond == known; {
			p.run(Tick)
		}
		if p.lullShare != mostLulls || cut != (p.ordered.Budget < 0.6*before) {
			t.Errorf("at %.0f a second: lulls %.2f, and %.2f of the budget", perSecond, p.lullShare, p.ordered.Budget/before)
		}
	}
}

func TestAnUnusedBudgetDoesNotGrow(t *testing.T) {
	p := newPlant(1, 10_000, 0)
	p.start()
	p.capped = true
	for range 100 {
		if p.run(Tick); p.ordered.Budget > headroom*FloorBytesPerSecond {
			t.Fatalf("%+v", p.ordered)
		}
	}
}

func TestManyNodesClimbAsFastAsOne(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0)
		p.nodes = 500
		p.start()
		p.run(6 * time.Second)
		if _, share := p.run(4 * time.Second); share < 0.8 {
			t.Errorf("%.2f of the full rate", share)
		}
	})
}

func TestReplayComesFirst(t *testing.T) {
	p := newPlant(1, 0, 0)
	p.start()
	for range 25 {
		p.lag += Tick
		p.run(Tick)
	}
	if p.ordered.BytesPerSecond == 0 || p.ordered.BytesPerSecond > fullRate/4 || p.ordered.Reason != ReplayLagging {
		t.Errorf("under rising lag: %+v", p.ordered)
	}
	p.lag = 0
	if p.run(10 * time.Second); p.ordered.Rate != (Rate{}) {
		t.Errorf("after replay caught up: %+v", p.ordered)
	}
}

func TestACapIsUsedInFullWhereNobodySuffers(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0)
		p.noise, p.cap = 0.1, fullRate/20
		p.start()
		p.run(5 * time.Second)
		if _, share := p.run(time.Minute); share < 0.9/20 || share > 1.0/20 {
			t.Errorf("%.2f of the cap", share*20)
		}
	})
}

func TestACapAboveTheBudgetProtectsNoLess(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0.05)
		p.cap = fullRate / 5
		before := p.start()
		if during, share := p.run(2 * time.Minute); during > 1.1*before || share < 0.06 {
			t.Errorf("p99 grew %.2f times at %.3f of the full rate", during/before, share)
		}
	})
}

// A source that batches can be as easily harmed at a fifth of its traffic as at its peak.
func TestCalmTrafficGetsReplaysPartOfTheAllowance(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0)
		p.drag = 0.6
		p.start()
		_, peak := p.run(time.Minute)
		p.perSecond, p.drag = p.perSecond/5, p.drag*5
		p.run(15 * time.Second)
		during, calm := p.run(2 * time.Minute)
		if growth := during / p.spared.p99(); calm < 1.2*peak || growth > 1.1 {
			t.Errorf("%.3f of the full rate at the peak, and %.3f after it, when p99 grew %.2f times", peak, calm, growth)
		}
	})
}

func TestWorkThatWasNotThrottledTeachesNothing(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		p := newPlant(seed, 10_000, 0)
		p.start()
		p.maxGrowth, p.drag = 0, 0.1
		p.run(2 * time.Second)
		p.maxGrowth, p.drag = 0.1, 2
		p.run(2 * Tick)
		if during, share := p.run(10 * time.Second); during > 1.1*p.spared.p99() {
			t.Errorf("p99 grew %.2f times at %.3f of the full rate", during/p.spared.p99(), share)
		}
	})
}
