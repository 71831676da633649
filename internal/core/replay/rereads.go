package replay

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

// Rereads keeps a feed's reads of noted keys within the copy's budget, and tells how they fare. They are the end of
// the copy, though the lanes make them. It is safe for concurrent use, and may serve one try of a feed after another.
type Rereads struct {
	Pacer *throttle.Pacer
	// Spent is told what each read took of the budget, and how long it lasted.
	Spent func(cost int, took time.Duration)

	mu sync.Mutex
	// due has the lanes that have noted keys to read or to write, and failing those whose last read of some table failed.
	due, failing map[int]bool
	throttled    int
	moved        bool
	failure      error
}

// RereadState is how a feed's reads of noted keys stand.
type RereadState struct {
	// Due says that some lane has any left, and Throttled that most of those lanes wait for the budget.
	Due, Throttled bool
	// Moved and Failure are about the time since the last look.
	Moved   bool
	Failure error
}

// Look returns how the reads stand.
func (r *Rereads) Look() RereadState {
	r.mu.Lock()
	defer r.mu.Unlock()
	state := RereadState{Due: len(r.due)+len(r.failing) > 0, Throttled: 2*r.throttled > len(r.due), Moved: r.moved, Failure: r.failure}
	r.moved, r.failure = false, nil
	return state
}

func (r *Rereads) locked(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// mark adds a lane to one of the sets, or takes it out.
func (r *Rereads) mark(set *map[int]bool, lane int, in bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if *set == nil {
		*set = map[int]bool{}
	}
	if (*set)[lane] = true; !in {
		delete(*set, lane)
	}
}

// pace makes a read of so many keys once the budget allows it. The read returns its bytes, even if it fails.
func (r *Rereads) pace(ctx context.Context, keys int, read func() (bytes int, err error)) error {
	r.locked(func() { r.throttled++ })
	charged, err := r.Pacer.Admit(ctx)
	if r.locked(func() { r.throttled-- }); err != nil {
		return err
	}
	began := time.Now()
	bytes, err := read()
	cost := r.Pacer.Cost(bytes, keys*plan.KeyCostBytes)
	if r.Pacer.Settle(charged, cost); r.Spent != nil && bytes > 0 {
		r.Spent(cost, time.Since(began))
	}
	return err
}
