package throttle

import (
	"slices"
	"testing"
	"time"
)

const seeds = 9

// overSeeds returns the least, middle and greatest of production's growth, and of the share, over a minute of settled work.
func overSeeds(build func(seed uint64) *plant) (growth, share [3]float64) {
	var growths, shares []float64
	for seed := range uint64(seeds) {
		p := build(seed)
		p.start()
		p.run(20 * time.Second)
		p99, used := p.run(time.Minute)
		growths, shares = append(growths, p99/p.spared.p99()-1), append(shares, used)
	}
	slices.Sort(growths)
	slices.Sort(shares)
	return [3]float64{growths[0], growths[seeds/2], growths[seeds-1]}, [3]float64{shares[0], shares[seeds/2], shares[seeds-1]}
}

func TestNoiseAloneDoesNotSlowTheWork(t *testing.T) {
	t.Parallel()
	for _, noise := range []float64{0, 0.2, 0.4} {
		_, share := overSeeds(func(seed uint64) *plant {
			p := newPlant(seed, 4, 0.7)
			p.weight, p.noise = 0, noise
			return p
		})
		if t.Logf("noise %v: of the 8 shares that it could use, the work had %.1f", noise, share); share[1] < 0.7*8 || share[0] < 0.3*8 {
			t.Fail()
		}
	}
}

// On 16 cores that are 60% busy, a share of 3.2 adds 10%.
func TestHarmIsHeldNearTheLimit(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ noise, middle, most float64 }{{0, 0.11, 0.12}, {0.1, 0.12, 0.25}, {0.2, 0.2, 1}} {
		growth, share := overSeeds(func(seed uint64) *plant {
			p := newPlant(seed, 16, 0.6)
			p.noise = c.noise
			return p
		})
		if t.Logf("%+v: p99 grew by %.2f, at a share of %.1f", c, growth, share); growth[1] > c.middle || growth[2] > c.most || share[1] < 1.2 {
			t.Fail()
		}
	}
}

func TestHarmOfReplayCountsTowardsTheLimit(t *testing.T) {
	t.Parallel()
	p := newPlant(1, 16, 0.6)
	p.start()
	p.slowness = 1.1
	p.run(20 * time.Second)
	p99, share := p.run(2 * time.Minute)
	if t.Logf("p99 grew by %.1f%%, at a share of %.1f", 100*(p99/p.before-1), share); p99 > 1.15*p.before {
		t.Fail()
	}
}

func TestADelayOfFewRequestsIsFoundByTheCheckOfP99(t *testing.T) {
	t.Parallel()
	p := newPlant(1, 16, 0.3)
	p.perSecond, p.collisions, p.weight = 10_000, 0.01, 0
	p.start()
	p.run(20 * time.Second)
	if p99, _ := p.run(time.Minute); p99 > 1.15*p.before {
		t.Errorf("p99 grew by %.0f%%", 100*(p99/p.before-1))
	}
}

func TestWorkYieldsWhenProductionDoublesAndRecoversWhenItHalves(t *testing.T) {
	t.Parallel()
	for _, probed := range []bool{false, true} {
		for _, busy := range []float64{0.45, 0.55} {
			for seed := range uint64(seeds) {
				p := newPlant(seed, 16, busy)
				p.noise, p.probed = 0.05, probed
				p.start()
				p.run(time.Duration(15+3*seed) * time.Second)
				_, usual := p.run(10 * time.Second)
				p.busy *= 2
				p.run(2 * time.Second)
				_, yielded := p.run(Tick)
				_, kept := p.run(time.Duration(10+seed) * time.Second)
				// Whatever an overloaded application could not get done, it has given up on.
				p.busy, p.backlog = busy, 0
				recovered := 0.0
				for range 10 {
					_, share := p.run(time.Second)
					recovered = max(recovered, share)
				}
				if _, after := p.run(10 * time.Second); yielded > 2*LeastShare || kept > 1 || min(recovered, after) < usual/2 {
					t.Errorf("probed %v, %v busy, seed %d: the share was %.1f, then %.1f after 2 s, %.1f for a while, %.1f within 10 s, and %.1f after",
						probed, busy, seed, usual, yielded, kept, recovered, after)
				}
			}
		}
	}
}

func TestBrakingThatDoesNotHelpIsUndone(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*plant){
		"everything slows":        func(p *plant) { p.slowness = 5 },
		"any work at all is felt": func(p *plant) { p.toll = 0.6 },
	} {
		p := newPlant(1, 4, 0.5)
		p.weight, p.noise = 0, 0.05
		p.start()
		p.run(10 * time.Second)
		change(p)
		p.run(3 * time.Second)
		if !p.controller.cleared {
			t.Errorf("%s: %+v", name, p.ordered)
		}
		if _, share := p.run(time.Minute); share < 0.75*p.appetite {
			t.Errorf("%s: the work had a share of %.1f", name, share)
		}
	}
}

func TestAStallOfOtherOriginCostsSeconds(t *testing.T) {
	t.Parallel()
	p := newPlant(1, 4, 0.5)
	p.weight, p.noise = 0, 0.05
	p.start()
	p.run(10 * time.Second)
	p.backlog = 0.5
	p.run(10 * time.Second)
	if _, share := p.run(5 * time.Second); share < 0.9*p.appetite {
		t.Errorf("the work had a share of %.1f", share)
	}
}

func TestWorkNeverStarves(t *testing.T) {
	t.Parallel()
	for _, probed := range []bool{false, true} {
		p := newPlant(1, 4, 0.9)
		p.probed = probed
		p.start()
		p.replay = 0.2
		p.run(5 * time.Second)
		for range time.Minute / Tick {
			if _, share := p.run(Tick); share < LeastShare || share > 3*LeastShare {
				t.Fatalf("probed %v: an overloaded server gave a share of %.2f", probed, share)
			}
		}
	}
}

func TestNoLimitWhenItIsOff(t *testing.T) {
	p := newPlant(1, 4, 0.7)
	p.maxGrowth = 0
	p.start()
	if _, share := p.run(10 * time.Second); share < 0.999*p.appetite {
		t.Errorf("the work had a share of %.2f", share)
	}
}

func TestALargerSlowdownGivesALargerShare(t *testing.T) {
	last := 0.0
	for _, growth := range []float64{0.02, 0.1, 0.3} {
		p := newPlant(1, 16, 0.6)
		p.maxGrowth = growth
		p.start()
		p.run(10 * time.Second)
		p99, share := p.run(30 * time.Second)
		if share < 1.2*last || p99 > (1.03+growth)*p.before {
			t.Errorf("at %v the share is %.1f after %.1f, and p99 grew by %.2f", growth, share, last, p99/p.before-1)
		}
		last = share
	}
}

func TestWorkThatOnlyProbesWatchHasToEarnItsSpeed(t *testing.T) {
	p := newPlant(1, 64, 0.2)
	p.probed = true
	p.start()
	if _, share := p.run(time.Second); share > 1.01*LeastShare {
		t.Errorf("the work began at a share of %.2f", share)
	}
	if p.run(15 * time.Second); p.ordered.Braking || p.ordered.Share < p.appetite {
		t.Errorf("%+v", p.ordered)
	}
}
