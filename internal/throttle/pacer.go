// Package throttle keeps copy, sweep and scrub within their budget.
//
// A Controller, which is a state machine without I/O or a clock, sets the budget
// from production's latency. Pacers, which are safe for concurrent use, spend it.
package throttle

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/retry"
)

const (
	// recheckInterval bounds how long a change of rate takes to reach a waiter.
	recheckInterval = 50 * time.Millisecond
	// Under a limit, one piece of work is about pieceTime's worth of the rate,
	// since many short bursts delay production less than one long one.
	pieceTime       = 50 * time.Millisecond
	leastPieceBytes = 32 << 10
)

// Rate is how fast work may go. The zero Rate has no limit.
type Rate struct {
	BytesPerSecond float64 `json:"bytes_per_second,omitempty"`
	// Quiet stops all work.
	Quiet bool `json:"quiet,omitempty"`
	// Capped says that the limit is the operator's, which counts bytes alone.
	Capped bool `json:"capped,omitempty"`
}

// AtMost returns the rate under a further limit, where 0 is none.
func (r Rate) AtMost(bytesPerSecond float64) Rate {
	if bytesPerSecond > 0 && (r.BytesPerSecond == 0 || bytesPerSecond < r.BytesPerSecond) {
		r.BytesPerSecond, r.Capped = bytesPerSecond, false
	}
	return r
}

// CappedAt is AtMost for the operator's limit.
func (r Rate) CappedAt(bytesPerSecond float64) Rate {
	capped := r.AtMost(bytesPerSecond)
	capped.Capped = capped.BytesPerSecond != r.BytesPerSecond
	return capped
}

// Part returns a fraction of the rate.
func (r Rate) Part(fraction float64) Rate {
	r.BytesPerSecond *= fraction
	return r
}

// Pacer spreads bytes over time. Work is charged after it is done, since only
// then is its size known. The zero Pacer has no limit.
type Pacer struct {
	mu            sync.Mutex
	rate          Rate
	charged, paid float64
	at            time.Time
}

// SetRate changes the rate, also for those that wait.
func (p *Pacer) SetRate(rate Rate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pay()
	p.rate = rate
}

// PieceBytes is the size of a piece of work that suits the rate.
func (p *Pacer) PieceBytes(most int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rate.BytesPerSecond == 0 {
		return most
	}
	return int(min(max(p.rate.BytesPerSecond*pieceTime.Seconds(), leastPieceBytes), float64(most)))
}

// Cost is what a piece of work takes of the rate. A budget is there to bound
// effort, so it takes at least effortBytes, however few bytes moved.
func (p *Pacer) Cost(bytes, effortBytes int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rate.Capped {
		return bytes
	}
	return max(bytes, effortBytes)
}

func (p *Pacer) pay() {
	switch {
	case p.rate.Quiet:
	case p.rate.BytesPerSecond == 0:
		p.paid = p.charged
	default:
		p.paid = min(p.charged, p.paid+time.Since(p.at).Seconds()*p.rate.BytesPerSecond)
	}
	p.at = time.Now()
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
	switch p.pay(); {
	case p.rate.Quiet:
		return recheckInterval
	case p.paid >= due:
		return 0
	}
	return time.Duration((due - p.paid) / p.rate.BytesPerSecond * float64(time.Second))
}
