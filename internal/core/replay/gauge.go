package replay

import (
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// maxSamples bounds a gauge that is stuck. It then keeps every other sample.
const maxSamples = 512

// Gauge measures how long a stream's head takes to be reached. It uses only
// this process's clock, and keeps rising while nothing moves.
type Gauge struct {
	mu      sync.Mutex
	asked   time.Time // when the head now awaited was asked for
	waiting []sample
	reached side.Position
	latest  *time.Duration
}

type sample struct {
	at   time.Time
	head side.Position
}

// Ask notes that the head is being read. Until Sample, the gauge counts from
// the first such call.
func (g *Gauge) Ask() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.asked.IsZero() {
		g.asked = time.Now()
	}
}

// Sample records the head that Ask announced.
func (g *Gauge) Sample(head side.Position) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.waiting) == maxSamples {
		for i := range maxSamples / 2 {
			g.waiting[i] = g.waiting[2*i]
		}
		g.waiting = g.waiting[:maxSamples/2]
	}
	// A failover takes away the end of the log that no standby had.
	for i := len(g.waiting) - 1; i >= 0 && head.Before(g.waiting[i].head); i-- {
		g.waiting[i].head = head
	}
	g.waiting = append(g.waiting, sample{at: g.asked, head: head})
	g.asked = time.Time{}
	g.settle()
}

// Reach records that everything up to p is done.
func (g *Gauge) Reach(p side.Position) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.reached = p
	g.settle()
}

func (g *Gauge) settle() {
	for len(g.waiting) > 0 && !g.reached.Before(g.waiting[0].head) {
		g.latest = new(time.Since(g.waiting[0].at))
		g.waiting = g.waiting[1:]
	}
}

// Age returns how far behind the head things are, or nil until a head has been
// reached for the first time.
func (g *Gauge) Age() *time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case g.latest == nil:
		return nil
	case len(g.waiting) > 0:
		return new(max(*g.latest, time.Since(g.waiting[0].at)))
	case !g.asked.IsZero():
		return new(max(*g.latest, time.Since(g.asked)))
	}
	return g.latest
}
