package throttle

import (
	"slices"
	"testing"
	"time"
)

const seeds = 12

// overSeeds returns a figure's least, middle and greatest.
func overSeeds(figure func(seed uint64) float64) (least, middle, most float64) {
	var all []float64
	for seed := range uint64(seeds) {
		all = append(all, figure(seed))
	}
	slices.Sort(all)
	return all[0], all[seeds/2], all[seeds-1]
}

func TestNoiseAloneDoesNotSlowTheWork(t *testing.T) {
	t.Parallel()
	for _, noise := range []float64{0, 0.2, 0.4} {
		least, middle, _ := overSeeds(func(seed uint64) float64 {
			p := newPlant(seed, 2500, 0)
			p.noise = noise
			p.start()
			_, share := p.run(time.Minute)
			return share
		})
		t.Logf("noise %v: the work ran at %.2f of its full rate, and at worst %.2f", noise, middle, least)
		if middle < 0.85 || least < 0.4 {
			t.Fail()
		}
	}
}

func TestHarmIsHeldNearTheLimit(t *testing.T) {
	t.Parallel()
	// The work could run at a fifth of its rate, or at two fifths.
	for _, c := range []struct{ drag, noise float64 }{{2, 0}, {2, 0.3}, {1, 0.3}} {
		var shares float64
		_, middle, most := overSeeds(func(seed uint64) float64 {
			p := newPlant(seed, 2500, 0)
			p.drag, p.noise = c.drag, c.noise
			p.start()
			p.run(20 * time.Second)
			p99, share := p.run(2 * time.Minute)
			shares += share / seeds
			return p99/p.spared.p99() - 1
		})
		t.Logf("%+v: p99 grew by %.2f, and at worst %.2f, at %.3f of the full rate", c, middle, most, shares)
		if middle > 0.12 || most > 0.25 || shares*c.drag < 0.25 {
			t.Fail()
		}
	}
}

func TestADelayOfFewRequestsIsBrakedWithinSeconds(t *testing.T) {
	p := newPlant(1, 10_000, 0.1)
	before := p.start()
	p.run(5 * time.Second)
	if p99, _ := p.run(time.Minute); !p.ordered.Braking || p99 > 1.15*before {
		t.Errorf("p99 went from %v to %v, under %+v", before, p99, p.ordered)
	}
}

func TestTheBrakeLetsGoWhenTheHarmEnds(t *testing.T) {
	p := newPlant(1, 5000, 0)
	p.drag, p.noise = 4, 0.1
	p.start()
	if p.run(20 * time.Second); !p.ordered.Braking {
		t.Fatalf("%+v", p.ordered)
	}
	p.drag = 0
	if p.run(time.Minute); p.ordered.BytesPerSecond != 0 || p.ordered.Reason != Unharmed {
		t.Errorf("%+v", p.ordered)
	}
}

func TestHarmThatOutlastsALullIsFoundByARest(t *testing.T) {
	p := newPlant(1, 5000, 0)
	p.drag, p.linger, p.noise = 20, 2*time.Second, 0.2
	before := p.start()
	p.run(20 * time.Second)
	if p99, _ := p.run(time.Minute); p99 > 5*before {
		t.Errorf("p99 went from %v to %v, where full speed would make it 11 times as long", before, p99)
	}
}

func TestLatencyThatTheWorkDoesNotCauseCostsOneRest(t *testing.T) {
	p := newPlant(1, 5000, 0)
	p.noise = 0.1
	p.start()
	p.run(10 * time.Second)
	p.slowness = 5
	if _, share := p.run(time.Minute); share < 0.75 || p.ordered.Braking {
		t.Errorf("the work ran at %.2f of its rate, and ends under %+v", share, p.ordered)
	}
}

func TestHarmThatNoBudgetLessensDoesNotHoldTheWorkAtTheFloor(t *testing.T) {
	t.Parallel()
	for _, probed := range []bool{false, true} {
		least, middle, _ := overSeeds(func(seed uint64) float64 {
			p := newPlant(seed, 2500, 0)
			p.toll, p.noise, p.probed = 0.6, 0.15, probed
			p.start()
			p.run(2 * time.Minute)
			_, share := p.run(2 * time.Minute)
			return share * fullRate / FloorBytesPerSecond
		})
		t.Logf("probed %v: the work ran at %.1f times the floor, and at worst %.1f", probed, middle, least)
		if middle < 20 || least < 2 {
			t.Fail()
		}
	}
}

func TestNeverBelowTheFloor(t *testing.T) {
	p := newPlant(1, 5000, 0)
	p.drag, p.nodes = 1000, 3
	p.start()
	p.run(30 * time.Second)
	if _, share := p.run(30 * time.Second); !p.ordered.AtFloor || share*fullRate < FloorBytesPerSecond/2 {
		t.Errorf("the work ran at %.0f bytes a second for each node, under %+v", share*fullRate, p.ordered)
	}
}

func TestWorkBeginsWithoutABurstAndIsSoonFree(t *testing.T) {
	p := newPlant(1, 5000, 0)
	p.start()
	if _, share := p.run(2 * Tick); share*fullRate > 2*startFloors*FloorBytesPerSecond {
		t.Errorf("the work began at %.2f of its full rate", share)
	}
	if p.run(3 * time.Second); p.ordered.BytesPerSecond != 0 {
		t.Errorf("%+v", p.ordered)
	}
}

func TestNoLimitAndNoLullsWhenItIsOff(t *testing.T) {
	p := newPlant(1, 5000, 1)
	p.maxGrowth = 0
	p.start()
	if _, share := p.run(20 * time.Second); share < 0.999 {
		t.Errorf("the work ran at %.2f of its rate", share)
	}
}

func TestTheNextJobStartsAfresh(t *testing.T) {
	p := newPlant(1, 5000, 0)
	p.drag, p.noise = 100, 0.3
	p.start()
	p.run(30 * time.Second)
	p.drag, p.job = 0, p.job+1
	if p.run(10 * time.Second); p.ordered.BytesPerSecond != 0 {
		t.Errorf("%+v", p.ordered)
	}
}

func TestWorkThatOnlyProbesWatchHasToEarnItsSpeed(t *testing.T) {
	p := newPlant(1, 500, 0)
	p.probed = true
	p.start()
	if _, share := p.run(time.Second); !p.ordered.Braking || share*fullRate > 3*FloorBytesPerSecond {
		t.Errorf("the work began at %.2f of its full rate, under %+v", share, p.ordered)
	}
	if p.run(time.Minute); p.ordered.BytesPerSecond != 0 {
		t.Errorf("%+v", p.ordered)
	}
}
