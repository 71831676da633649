package shard

import (
	"sync"
	"time"
)

const (
	maxHeld  = 16
	holdTime = 5 * time.Minute
)

// heldSnapshots keeps a few snapshots between calls. Whoever takes one owns it.
type heldSnapshots struct {
	mu   sync.Mutex
	byID map[uint64]heldSnapshot
}

type heldSnapshot struct {
	*moment
	since time.Time
}

// hold keeps a snapshot, at the cost of the oldest if there are too many.
func (h *heldSnapshots) hold(id uint64, snapshot *moment) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.byID == nil {
		h.byID = map[uint64]heldSnapshot{}
	}
	h.drop(id)
	if len(h.byID) == maxHeld {
		oldest, since := id, time.Now()
		for other, held := range h.byID {
			if !held.since.After(since) {
				oldest, since = other, held.since
			}
		}
		h.drop(oldest)
	}
	h.byID[id] = heldSnapshot{snapshot, time.Now()}
}

// take returns nil if the snapshot is not held.
func (h *heldSnapshots) take(id uint64) *moment {
	h.mu.Lock()
	defer h.mu.Unlock()
	defer delete(h.byID, id)
	return h.byID[id].moment
}

func (h *heldSnapshots) drop(id uint64) {
	if held, found := h.byID[id]; found {
		_ = held.Close()
		delete(h.byID, id)
	}
}

func (h *heldSnapshots) dropOlderThan(age time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id, held := range h.byID {
		if time.Since(held.since) >= age {
			h.drop(id)
		}
	}
}
