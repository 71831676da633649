package mongo

import "cmp"

// pace guesses how much cluster time makes a window. Any guess is correct.
type pace struct {
	// A reply spans this many seconds, or else this many counts within a second.
	seconds, counts uint32
	// reach is about how far the counter gets in one second.
	reach uint32
}

// observe takes the cluster times that a full reply spanned.
func (p *pace) observe(first, last uint64) {
	a, b := timestampOf(first), timestampOf(last)
	if p.seconds = b.T - a.T; p.seconds == 0 {
		if p.counts = max(b.I-a.I, 1); b.I >= p.reach {
			p.reach = 2*b.I + 4*maxWindows*repliesPerWindow*p.counts
		}
	} else if p.seconds == 1 {
		p.counts = cmp.Or(p.counts, replyEvents)
		p.seconds, p.reach = 0, a.I+p.counts
	}
}

func (p *pace) windowAfter(from uint64) uint64 {
	at, width := timestampOf(from), p.counts*repliesPerWindow
	if p.seconds == 0 && at.I+width < p.reach {
		return from + uint64(width)
	}
	return commitOf(at.T+max(p.seconds*repliesPerWindow, 1), 0)
}
