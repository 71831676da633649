package idle

import (
	"sync"
	"time"
)

const (
	roomInterval = time.Second
	// The spared cores are crowded once they are busy for crowdedShare of the time. The work is then
	// braked, and their load spreads over twice as many. So they have room again only at half of that.
	crowdedShare = 0.9
)

var machine = room{read: sparedSeconds}

// Room reports that the machine is shared, and that the cores which standing aside leaves alone are enough for all else that runs on it.
func Room() bool { return process.shared && machine.enough() }

// room watches the spared cores. It is safe for concurrent use.
type room struct {
	read func() (busy, free float64, _ error)

	mu             sync.Mutex
	at             time.Time
	busy, free     float64
	known, crowded bool
}

func (r *room) enough() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.at) >= roomInterval {
		busy, free, err := r.read()
		share := (busy - r.busy) / (busy - r.busy + free - r.free)
		r.crowded = share >= crowdedShare || r.crowded && share >= crowdedShare/2
		r.at, r.busy, r.free, r.known = time.Now(), busy, free, err == nil && busy+free > 0
	}
	return r.known && !r.crowded
}
