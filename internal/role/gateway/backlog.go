package gateway

import "time"

const (
	// A queue takes no new transaction once it holds backlogTime's worth of work.
	backlogTime = 1500 * time.Millisecond
	// defaultBacklogOps may wait however slow the queue has been, unless the side's layout has its own.
	defaultBacklogOps = 1 << 17
	// An op counts once more for each bytesPerOp that it takes or returns.
	bytesPerOp = 16 << 10
	// A queue's speed is measured over each speedWindow for which it has had work.
	speedWindow = 200 * time.Millisecond
)

// backlog knows how much work a queue has, and how fast that goes. So the
// gateway can refuse at once what would wait too long. Its user holds a lock.
type backlog struct {
	// least is the work that is always let in, and the most that the side is given at once.
	least int
	// ops is the work that is in, and runningOps the part that the side has.
	ops, runningOps int
	opsPerSecond    float64

	// The current window has lasted for busy, up to since, and has served so many ops.
	since  time.Time
	busy   time.Duration
	served int
}

func (t *txn) work() int { return len(t.ops) + t.expectedBytes/bytesPerOp }

func (b *backlog) full() bool {
	return b.ops >= max(b.least, int(b.opsPerSecond*backlogTime.Seconds()))
}

func (b *backlog) add(ops int) {
	if b.ops == 0 {
		b.since = time.Now()
	}
	b.ops += ops
}

// remove takes out a batch that has ended, of which the side served some.
func (b *backlog) remove(ops, served int, now time.Time) {
	b.ops, b.runningOps = b.ops-ops, b.runningOps-ops
	if served > 0 || now.Sub(b.since) > speedWindow { // A fence's quick refusals say nothing of the speed.
		b.busy, b.served = b.busy+now.Sub(b.since), b.served+served
	}
	if b.since = now; b.busy >= speedWindow {
		speed := float64(b.served) / b.busy.Seconds()
		// One stall does not make a side slow.
		b.opsPerSecond, b.busy, b.served = max(speed, (speed+b.opsPerSecond)/2), 0, 0
	}
}
