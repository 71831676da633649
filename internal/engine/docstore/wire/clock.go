package wire

import (
	"sync"
	"time"
)

// AbortLife is how long a shard keeps the abort of a transaction.
const AbortLife = 10 * time.Minute

// Clock gives the time for TxnIDs: the machine's, unless a shard has shown that the store's is later.
// A shard refuses for good the ids from before an abort that it has dropped, whichever clock was wrong.
// The zero Clock is ready, and safe for concurrent use.
type Clock struct {
	mu sync.Mutex
	// The store's time was at least least at heard.
	least uint64
	heard time.Time
}

// Micros returns the time.
func (c *Clock) Micros() uint64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.at(time.Now())
}

func (c *Clock) at(now time.Time) uint64 {
	if c.least == 0 {
		return uint64(now.UnixMicro())
	}
	return max(uint64(now.UnixMicro()), c.least+uint64(now.Sub(c.heard).Microseconds()))
}

// HearExpired takes in the time before which a shard refuses ids. Its clock was AbortLife past that.
func (c *Clock) HearExpired(micros uint64) {
	if micros == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if now, least := time.Now(), micros+uint64(AbortLife.Microseconds()); c.at(now) < least {
		c.least, c.heard = least, now
	}
}
