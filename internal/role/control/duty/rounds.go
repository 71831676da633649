package duty

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
)

// Rounds knows a control node's repeated duties, so that a caller can have each done once more and wait for that.
// The zero value is ready for use.
type Rounds struct {
	mu    sync.Mutex
	loops []*Pacer
	// calls counts those of Await.
	calls uint64
}

// Pacer paces one loop.
type Pacer struct {
	rounds *Rounds
	what   string
	hurry  chansync.Signal
	// began is the count of calls when the latest round began, and served when the latest that has ended did.
	began, served uint64
}

// Join adds a duty, which must Leave.
func (r *Rounds) Join(what string) *Pacer {
	r.mu.Lock()
	defer r.mu.Unlock()
	p := &Pacer{rounds: r, what: what, hurry: chansync.NewSignal()}
	r.loops = append(r.loops, p)
	return p
}

// Leave ends the duty.
func (p *Pacer) Leave() {
	r := p.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loops = slices.DeleteFunc(r.loops, func(other *Pacer) bool { return other == p })
}

// Next ends a round, if one has begun, and begins the next after a pause, which Await cuts short.
func (p *Pacer) Next(ctx context.Context, pause time.Duration) error {
	r := p.rounds
	r.mu.Lock()
	p.served = p.began
	r.mu.Unlock()
	timer := time.NewTimer(pause)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-p.hurry:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p.began = r.calls
	return ctx.Err()
}

// awaited reports whether a call of Await waits for the round that has begun.
func (p *Pacer) awaited() bool { return p.began > p.served }

// Calls counts the calls of Await. A duty that skips work which it has done lately does it again if this has risen.
func (r *Rounds) Calls() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.calls
}

// Await returns once every duty has ended a round that began after the call, whether that round failed or not.
func (r *Rounds) Await(ctx context.Context) error {
	r.mu.Lock()
	r.calls++
	call := r.calls
	r.mu.Unlock()
	var late []string
	if retry.Until(ctx, func() (bool, error) { late = r.hurry(call); return len(late) == 0, nil }) != nil {
		return fmt.Errorf("these duties have not ended a round: %q", late)
	}
	return nil
}

// hurry wakes the duties that have yet to begin a round for a call, and names those that have yet to end it.
func (r *Rounds) hurry(call uint64) (late []string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, p := range r.loops {
		if p.began < call {
			p.hurry.Raise()
		}
		if p.served < call {
			late = append(late, p.what)
		}
	}
	return late
}
