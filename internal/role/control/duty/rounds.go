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
	loops []*Loop
	// calls counts those of Await.
	calls uint64
}

// Loop paces one repeated duty.
type Loop struct {
	rounds *Rounds
	what   string
	hurry  chansync.Signal
	// began is the count of calls when the latest round began, and served when the latest that has ended did.
	began, served uint64
}

// Join adds a duty, which must Leave.
func (r *Rounds) Join(what string) *Loop {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := &Loop{rounds: r, what: what, hurry: chansync.NewSignal()}
	r.loops = append(r.loops, l)
	return l
}

// Leave ends the duty.
func (l *Loop) Leave() {
	r := l.rounds
	r.mu.Lock()
	defer r.mu.Unlock()
	r.loops = slices.DeleteFunc(r.loops, func(other *Loop) bool { return other == l })
}

// Next ends a round, if one has begun, and begins the next after a pause, which Await cuts short.
func (l *Loop) Next(ctx context.Context, pause time.Duration) error {
	r := l.rounds
	r.mu.Lock()
	l.served = l.began
	r.mu.Unlock()
	timer := time.NewTimer(pause)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-l.hurry:
	case <-ctx.Done():
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	l.began = r.calls
	return ctx.Err()
}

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
	for _, l := range r.loops {
		if l.began < call {
			l.hurry.Raise()
		}
		if l.served < call {
			late = append(late, l.what)
		}
	}
	return late
}
