package throttle

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
)

const (
	// recheckInterval bounds how long a change of rate takes to reach a waiter.
	recheckInterval = 50 * time.Millisecond
	// Under a limit, one piece of work is about pieceTime's worth of the rate.
	// Beside production it is at most yieldingPieceBytes: a larger reply holds a
	// node up for longer, and smaller ones cost more for each byte.
	pieceTime          = 50 * time.Millisecond
	leastPieceBytes    = 32 << 10
	yieldingPieceBytes = 512 << 10
)

// Rate is how fast work may go. The zero Rate has no limit.
type Rate struct {
	BytesPerSecond float64 `json:"bytes_per_second,omitempty"`
	// Ample says that the limit is well over what the work uses.
	Ample bool `json:"ample,omitempty"`
	// Yield says that there is production traffic, to which reads of the live side give way.
	Yield bool `json:"yield,omitempty"`
	// Aside says that the live side is built in and busy, so that workers and the standby stand aside on a machine that they share with it.
	Aside bool `json:"aside,omitempty"`
	// Capped says that the limit is the operator's, which counts bytes alone.
	Capped bool `json:"capped,omitempty"`
}

// AtMost returns the rate under a further limit, where 0 is none.
func (r Rate) AtMost(bytesPerSecond float64) Rate {
	if bytesPerSecond > 0 && (r.BytesPerSecond == 0 || bytesPerSecond < r.BytesPerSecond) {
		r.BytesPerSecond, r.Ample, r.Capped = bytesPerSecond, false, false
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

// Pacer spreads bytes over time. The size of a piece of work is known only once it is
// done, so Admit charges a guess, and Settle corrects it. The zero Pacer has no limit.
type Pacer struct {
	mu            sync.Mutex
	rate          Rate
	charged, paid float64
	// guess is the cost of the latest piece.
	guess int
	// at is when work was last paid for.
	at time.Time
}

// SetRate changes the rate, also for those that wait.
func (p *Pacer) SetRate(rate Rate) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pay()
	p.rate = rate
}

// Yields reports whether reads of the live side should give way to production.
func (p *Pacer) Yields() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rate.Yield
}

// Yielding marks ctx for a read of the live side, if that Yields.
func (p *Pacer) Yielding(ctx context.Context) context.Context {
	if p.Yields() {
		return yield.Ask(ctx)
	}
	return ctx
}

// StandingAside is for a piece of work on the worker and the standby. It marks ctx if the rate says Aside.
func (p *Pacer) StandingAside(ctx context.Context) context.Context {
	p.mu.Lock()
	aside := p.rate.Aside
	p.mu.Unlock()
	if aside {
		return yield.StandAside(ctx)
	}
	return ctx
}

// Sparing reports that the work is held back for the live side's sake, so that effort is better spent elsewhere.
func (p *Pacer) Sparing() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rate.Yield && p.rate.BytesPerSecond > 0 && !p.rate.Capped && !p.rate.Ample
}

// PieceBytes is the size of a piece of work that suits the rate.
func (p *Pacer) PieceBytes(most int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rate.BytesPerSecond == 0 {
		return most
	}
	if p.rate.Yield && !p.rate.Ample {
		most = min(most, yieldingPieceBytes)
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
	now := time.Now()
	if p.rate.BytesPerSecond == 0 {
		p.paid = p.charged
	} else {
		p.paid = min(p.charged, p.paid+now.Sub(p.at).Seconds()*p.rate.BytesPerSecond)
	}
	p.at = now
}

// Admit waits until all earlier pieces are paid for. It
// charges for one more at once, so that pieces start one by one and never in a burst.
// Unless it fails, the caller passes what was charged to Settle.
func (p *Pacer) Admit(ctx context.Context) (charged int, err error) {
	p.mu.Lock()
	p.pay()
	due, charged := p.charged, p.guess
	if charged == 0 {
		charged = leastPieceBytes
	}
	p.charged += float64(charged)
	p.mu.Unlock()
	for wait := p.until(due); wait > 0; wait = p.until(due) {
		if err := retry.Sleep(ctx, wait); err != nil {
			p.Settle(charged, 0)
			return 0, err
		}
	}
	return charged, nil
}

// Settle replaces what Admit charged by what the piece cost.
func (p *Pacer) Settle(charged, cost int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pay()
	p.paid = min(p.paid+float64(charged-cost), p.charged)
	if cost > 0 {
		p.guess = cost
	}
}

func (p *Pacer) until(due float64) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.pay()
	if p.paid >= due {
		return 0
	}
	return time.Duration(min((due-p.paid)/p.rate.BytesPerSecond, recheckInterval.Seconds()) * float64(time.Second))
}
