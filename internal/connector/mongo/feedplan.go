package mongo

import (
	"cmp"
	"slices"
)

// plan opens windows ahead, going by a full reply of the first. If that one has
// proved twice too wide, the others were planned at a slower pace, and are replaced.
func (f *feed) plan(r reply) {
	f.pace.observe(r.events[0].commit, r.passed)
	first := f.windows[0]
	if first.fullReplies++; first.fullReplies == 2*repliesPerWindow && f.pace.windowAfter(r.passed) < first.end {
		f.change(func() {
			for _, w := range f.windows[1:] {
				w.stop()
			}
			f.windows = slices.Delete(f.windows, 1, len(f.windows))
		})
	}
	for len(f.windows) < f.width {
		f.addWindow(f.pace.windowAfter(max(f.windows[len(f.windows)-1].start, r.passed)), nil)
	}
}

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
