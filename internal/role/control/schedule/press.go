package schedule

import "time"

// A feed whose replay is within caughtUp of the head is pressed once its proof is agingProof old, which is before that blocks a switch.
const caughtUp, agingProof = time.Second, 7 * time.Second

// Press has the lanes read their writes back without waiting for more to gather, until it is released.
func (b *Board) Press() (release func()) {
	add := func(n int) {
		b.mu.Lock()
		defer b.mu.Unlock()
		b.presses += n
	}
	add(1)
	return func() { add(-1) }
}

// pressing reports whether something waits for the proof of every feed: a command,
// a switch, or the decision to bench a worker, which needs to see that others keep up.
func (b *Board) pressing() bool {
	if b.presses > 0 || b.hushes > 0 || b.State.Switch != nil {
		return true
	}
	for _, w := range b.workers {
		if w.unreached > 0 && !w.benched && !w.lost {
			return true
		}
	}
	return false
}

// wantsProof reports whether only its proof keeps a feed from being ready for a switch, or soon will.
func (f *feed) wantsProof() bool {
	return f.lag.known && f.lag.age <= caughtUp && (!f.proofAge.known || f.proofAge.age > agingProof)
}
