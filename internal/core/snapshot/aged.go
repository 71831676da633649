package snapshot

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
)

// A row need wait only until replay has passed the commit that last wrote it, and most rows of a chunk are old. So those are
// held to the high watermark of an earlier chunk, and only the few others to their own: see journal/old-rows-wait-for-no-lag.md.
const (
	// allowedLag is how much earlier. A copy gives way to a replay that is further behind.
	allowedLag = 5 * time.Second
	// horizonGap is the least time between two horizons that are remembered.
	horizonGap = allowedLag / 20
	// A second load for the fresh rows costs the target a little, so chunks are parted only for partingTime after a hold that lasted longHold.
	longHold, partingTime = 750 * time.Millisecond, 10 * time.Second
)

// horizon says that every writer below ended had ended by high.
type horizon struct {
	ended uint64
	high  side.Positions
	at    time.Time
	// generation is the copy's. An earlier one may have read a history that has been given up.
	generation uint64
}

// horizons has those of a worker's latest chunks, the oldest first.
type horizons struct {
	mu     sync.Mutex
	latest []horizon
	// lagged is when a hold of longHold last ended, and fellBehind when one of allowedLag did.
	lagged, fellBehind atomic.Pointer[time.Time]
}

// timed runs a hold.
func (h *horizons) timed(hold func() error) error {
	began := time.Now()
	err := hold()
	if took := time.Since(began); took >= allowedLag {
		h.fellBehind.Store(new(time.Now()))
	} else if took >= longHold {
		h.lagged.Store(new(time.Now()))
	}
	return err
}

func lately(moment *time.Time) bool { return moment != nil && time.Since(*moment) < partingTime }

// before remembers a chunk's horizon, and returns one from about allowedLag earlier, or else the earliest that it knows.
func (h *horizons) before(now horizon) horizon {
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.latest) == 0 || now.at.Sub(h.latest[len(h.latest)-1].at) >= horizonGap {
		h.latest = append(h.latest, now)
	}
	for len(h.latest) > 1 && now.at.Sub(h.latest[1].at) >= allowedLag {
		h.latest = slices.Delete(h.latest, 0, 1)
	}
	if first := h.latest[0]; first.generation >= now.generation && first.ended <= now.ended && now.high.Reach(first.high) {
		return first
	}
	// The log may have gone back, as in a failover.
	h.latest = nil
	return now
}

// byAge parts a chunk's rows into those that are held to an earlier watermark, which it returns, and those that are held to high.
func (h *horizons) byAge(chunk side.Chunk, high side.Positions, generation uint64) (old []side.Entry, earlier side.Positions, fresh []side.Entry) {
	if len(chunk.Writers) != len(chunk.Entries) {
		return chunk.Entries, high, nil
	}
	past := h.before(horizon{chunk.Ended, high, time.Now(), generation})
	recent := func(writer uint64) bool { return writer >= past.ended }
	switch {
	case lately(h.fellBehind.Load()):
		return chunk.Entries, high, nil
	case !slices.ContainsFunc(chunk.Writers, recent):
		return chunk.Entries, past.high, nil
	case !lately(h.lagged.Load()) || chunk.Last || past.high.Reach(high): // two loads would end no sooner than one
		return chunk.Entries, high, nil
	}
	old = make([]side.Entry, 0, len(chunk.Entries))
	for i, entry := range chunk.Entries {
		if recent(chunk.Writers[i]) {
			fresh = append(fresh, entry)
		} else {
			old = append(old, entry)
		}
	}
	return old, past.high, fresh
}
