package verify

import (
	"context"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// hurriedTime is the most that a lane's reads add to a switch's pause.
const hurriedTime = 100 * time.Millisecond

// hurry keeps a lane from waiting long for a read while a switch waits for the lane.
// Among hundreds of lanes, the pause would otherwise last as long as the slowest read.
type hurry struct {
	mu   sync.Mutex
	goal side.Position
	// since is when the goal was set, and began is when the latest read did.
	since, began time.Time
	cancel       context.CancelFunc
}

// to limits the read under way, and all that start before the lane has reached goal.
func (h *hurry) to(goal side.Position) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.goal, h.since = goal, time.Now(); h.cancel != nil {
		h.limit(h.began)
	}
}

// cutShort returns the context of a read by a lane that stands at a position.
func (h *hurry) cutShort(ctx context.Context, at side.Position) (context.Context, context.CancelFunc) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.began = time.Now()
	if ctx, h.cancel = context.WithCancel(ctx); at.Before(h.goal) {
		h.limit(h.since)
	}
	return ctx, h.cancel
}

func (h *hurry) limit(from time.Time) {
	if left := hurriedTime - time.Since(from); left > 0 {
		time.AfterFunc(left, h.cancel)
	} else {
		h.cancel()
	}
}
