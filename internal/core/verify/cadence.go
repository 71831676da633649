package verify

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
)

// Each table in a read-back costs the standby as much as dozens of keys do. So the more tables
// a lane has written to, the longer its follower gathers. See journal/reading-back-in-bulk.md.
const (
	auditInterval = 500 * time.Millisecond
	// These hold while something waits for the proof.
	pressedPerTable, longestPressed = 10 * time.Millisecond, 1500 * time.Millisecond
	// These hold otherwise. The longest is cut by up to stagger, so that lanes do not all read at once.
	bulkPerTable, longestBulk, stagger = 200 * time.Millisecond, 5 * time.Second, time.Second
	// A follower gathers up to bytesPerTable for each table, within its share of the migration's bulkBytes.
	bytesPerTable, bulkBytes = 64 << 10, 48 << 20
)

// cadence says when a follower reads back what has gathered. Only pressed and delay are for other goroutines.
type cadence struct {
	// leastBytes may always gather, and no more than mostBytes.
	leastBytes, mostBytes int
	began                 time.Time
	longest               time.Duration
	pressed               atomic.Bool
	// delay is how long the latest read-back, or the next, is put off for the sake of bulk.
	delay atomic.Int64
}

func (c *cadence) bound(d plan.Direction, leastBytes int) {
	lanes := max(d.Live.Layout().Shards*d.Standby.Layout().Lanes, 1)
	c.leastBytes, c.mostBytes = leastBytes, max(leastBytes, bulkBytes/lanes)
}

// next returns the time until changes to so many tables are due, and how many bytes of them are due at once.
func (c *cadence) next(tables int, overdue bool) (wait time.Duration, bytes int) {
	interval := max(auditInterval, min(time.Duration(tables)*pressedPerTable, longestPressed))
	if overdue || c.pressed.Load() {
		return time.Until(c.began.Add(interval)), c.leastBytes
	}
	bulk := max(interval, min(time.Duration(tables)*bulkPerTable, c.longest))
	c.delay.Store(max(c.delay.Load(), int64(bulk-interval)))
	return time.Until(c.began.Add(bulk)), min(max(c.leastBytes, tables*bytesPerTable), c.mostBytes)
}

// begin notes the start of a read-back of so many bytes. It returns how many more may gather before the lane must wait for it.
func (c *cadence) begin(bytes int) (room int) {
	c.delay.Store(min(c.delay.Load(), int64(max(time.Since(c.began)-auditInterval, 0))))
	c.began, c.longest = time.Now(), longestBulk-rand.N(stagger) //nolint:gosec // it only spreads the load
	return max(2*c.leastBytes, min(bytes, c.mostBytes))
}

// Press says whether something waits for the proof. While it does, no read-back is put off for the sake of bulk.
func (f *Follower) Press(pressed bool) {
	if f.cadence.pressed.Swap(pressed) != pressed {
		f.wake.Raise()
	}
}

// Delay is how much of the proof's age may be by choice, and so no sign of trouble.
func (f *Follower) Delay() time.Duration { return time.Duration(f.cadence.delay.Load()) }
