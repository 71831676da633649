// Package throttle keeps copy, sweep and scrub within their budget.
package throttle

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/retry"
)

// recheckInterval bounds how long a change of rate takes to reach a waiter.
const recheckInterval = 50 * time.Millisecond

// Pacer spreads bytes over time. Work is charged after it is done, since only
// then is its size known. The zero Pacer has no limit.
type Pacer struct {
	mu             sync.Mutex
	bytesPerSecond float64
	charged, paid  float64
	at             time.Time
}

// SetRate changes the rate, also for those that wait. 0 lifts the limit.
func (p *Pacer) SetRate(bytesPerSecond float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pay()
	p.bytesPerSecond = bytesPerSecond
}

func (p *Pacer) pay() {
	if p.bytesPerSecond == 0 {
		p.paid = p.charged
	}
	p.paid, p.at = min(p.charged, p.paid+time.Since(p.at).Seconds()*p.bytesPerSecond), time.Now()
}

// Pace charges bytes, and waits until they and all before them are paid for.
func (p *Pacer) Pace(ctx context.Context, bytes int) error {
	p.mu.Lock()
	p.pay()
	p.charged += float64(bytes)
	due := p.charged
	p.mu.Unlock()
	for {
		wait := p.until(due)
		if wait <= 0 {
			return nil
		}
		if err := retry.Sleep(ctx, min(wait, recheckInterval)); err != nil {
			return err
		}
	}
}

func (p *Pacer) until(due float64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pay(); p.paid >= due {
		return 0
	}
	return time.Duration((due - p.paid) / p.bytesPerSecond * float64(time.Second))
}
