package throttle

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"
)

// In these scenes the server has cores to spare, and the work's harm is in proportion to its share.
func newRoomyPlant(seed uint64, perSecond float64) *plant {
	p := newPlant(seed, 16, 0.3)
	p.perSecond, p.weight = perSecond, 0
	return p
}

// spread returns a figure's least, middle and greatest over a dozen seeds.
func spread(perSecond float64, figure func(*plant) float64) (least, middle, most float64) {
	var all []float64
	for seed := range uint64(12) {
		all = append(all, figure(newRoomyPlant(seed, perSecond)))
	}
	slices.Sort(all)
	return all[0], all[len(all)/2], all[len(all)-1]
}

func TestNoiseAloneLeavesARoomyServersWorkItsSpeed(t *testing.T) {
	t.Parallel()
	for _, noise := range []float64{0, 0.2, 0.4} {
		least, middle, _ := spread(2500, func(p *plant) float64 {
			p.noise = noise
			p.start()
			_, share := p.run(time.Minute)
			return share / p.appetite
		})
		if middle < 0.85 || least < 0.4 {
			t.Errorf("noise %v: the work ran at %.2f of its full rate, and at worst %.2f", noise, middle, least)
		}
	}
}

// holdsDrag judges two minutes of settled work, which has to keep a quarter of the speed that would add a fourth to p99.
func holdsDrag(drag, noise float64) error {
	var speed float64
	_, middle, most := spread(2500, func(p *plant) float64 {
		p.drag, p.noise = drag, noise
		p.start()
		p.run(20 * time.Second)
		p99, share := p.run(2 * time.Minute)
		speed += share / p.appetite / 12
		return p99/p.spared.p99() - 1
	})
	if middle > 0.12 || most > 0.25 || speed*drag < 0.25/4 {
		return fmt.Errorf("drag %v, noise %v: p99 grew by %.2f, and at worst %.2f, at %.2f of the full rate", drag, noise, middle, most, speed)
	}
	return nil
}

func TestProportionalHarmIsHeldNearTheLimit(t *testing.T) {
	t.Parallel()
	if err := holdsDrag(0.5, 0); err != nil {
		t.Error(err)
	}
}

func TestTheBrakeLetsGoWhenTheHarmEnds(t *testing.T) {
	p := newRoomyPlant(1, 5000)
	p.drag, p.noise = 2, 0.1
	p.start()
	if p.run(20 * time.Second); !p.ordered.Braking {
		t.Fatalf("%+v", p.ordered)
	}
	p.drag = 0
	if p.run(time.Minute); p.ordered.Share < p.appetite || p.ordered.Reason != Ample {
		t.Errorf("%+v", p.ordered)
	}
}

func TestHarmThatNoBudgetLessensDoesNotHoldTheWorkAtTheFloor(t *testing.T) {
	t.Parallel()
	for _, probed := range []bool{false, true} {
		least, middle, _ := spread(2500, func(p *plant) float64 {
			p.toll, p.noise, p.probed = 0.6, 0.15, probed
			p.start()
			p.run(2 * time.Minute)
			_, share := p.run(2 * time.Minute)
			return share / LeastShare
		})
		if middle < 20 || least < 2 {
			t.Errorf("probed %v: the work ran at %.1f times the floor, and at worst %.1f", probed, middle, least)
		}
	}
}

func TestWorkBeginsWithoutABurstAndIsSoonFree(t *testing.T) {
	p := newRoomyPlant(1, 5000)
	p.start()
	if _, share := p.run(2 * Tick); share > 16.01*LeastShare {
		t.Errorf("the work began at a share of %.2f", share)
	}
	if p.run(3 * time.Second); p.ordered.Share < p.appetite {
		t.Errorf("%+v", p.ordered)
	}
}

func TestTheNextJobStartsAfresh(t *testing.T) {
	p := newRoomyPlant(1, 5000)
	p.drag, p.noise = 50, 0.3
	p.start()
	p.run(30 * time.Second)
	p.drag, p.job = 0, p.job+1
	if p.run(10 * time.Second); p.ordered.Share < p.appetite {
		t.Errorf("%+v", p.ordered)
	}
}

func TestHarmThatQueuesHideIsHeldNearTheLimit(t *testing.T) {
	t.Parallel()
	grown := func(p *plant, settle, span time.Duration) float64 {
		p.run(settle)
		p99, _ := p.run(span)
		return p99 / p.before
	}
	atMost := func(limit, growth float64) error {
		if growth > limit {
			return fmt.Errorf("p99 grew by %.1f%%", 100*(growth-1))
		}
		return nil
	}
	for name, scene := range map[string]func() error{
		"amid noise": func() error { return errors.Join(holdsDrag(0.5, 0.3), holdsDrag(0.25, 0.3)) },
		"to few requests": func() error {
			p := newRoomyPlant(1, 10_000)
			p.collisions = 0.1 / p.appetite
			p.start()
			return atMost(1.15, grown(p, 5*time.Second, time.Minute))
		},
		"that outlasts a sounding": func() error {
			p := newRoomyPlant(1, 5000)
			p.drag, p.linger, p.noise = 10, 2*time.Second, 0.2
			p.start()
			return atMost(5, grown(p, 20*time.Second, time.Minute))
		},
		"on top of replay's": func() error {
			_, middle, _ := spread(2500, func(p *plant) float64 {
				p.drag = 0.5
				p.start()
				p.slowness = 1.1
				return grown(p, 20*time.Second, 2*time.Minute)
			})
			return atMost(1.15, middle)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if err := scene(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestLatencyThatTheWorkDoesNotCauseCostsItLittle(t *testing.T) {
	t.Parallel()
	_, middle, _ := spread(5000, func(p *plant) float64 {
		p.noise = 0.1
		p.start()
		p.run(10 * time.Second)
		p.slowness = 5
		_, share := p.run(time.Minute)
		return share / p.appetite
	})
	if middle < 0.75 {
		t.Errorf("the work ran at %.2f of its rate", middle)
	}
}
