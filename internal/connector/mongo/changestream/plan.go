package changestream

import (
	"cmp"
	"slices"
)

// plan opens windows ahead, going by a full reply of the first. If that one has
// proved twice too wide, the others were planned at a slower pace, and are replaced.
func (rd *Reader) plan(r Reply) {
	if rd.shard != "" {
		rd.planSeconds(r)
		return
	}
	rd.pace.observe(r.Events[0].Commit, r.Passed)
	first := rd.windows[0]
	if first.fullReplies++; first.fullReplies == 2*repliesPerWindow && rd.pace.windowAfter(r.Passed) < first.end {
		rd.change(func() {
			for _, w := range rd.windows[1:] {
				w.stop()
			}
			rd.windows = slices.Delete(rd.windows, 1, len(rd.windows))
		})
	}
	for len(rd.windows) < rd.width {
		rd.addWindow(rd.pace.windowAfter(max(rd.windows[len(rd.windows)-1].start, r.Passed)), nil)
	}
}

// planSeconds opens windows of whole seconds. A shard has only some of the cluster's times, so
// windows within a second would mostly be empty, and each would read a reply for nothing.
func (rd *Reader) planSeconds(r Reply) {
	if rd.run.events == 0 {
		rd.run.start = r.Events[0].Commit
	}
	rd.run.events += len(r.Events)
	// Only whole seconds count. A shard reads just 16 MiB of a window ahead, so the rest of one that is too wide comes at the pace of one stream.
	seconds := max(int(TimestampOf(r.Passed).T-TimestampOf(rd.run.start).T)-1, 0)
	for rd.run.events >= 2*ReplyEvents && len(rd.windows) < rd.width {
		from := TimestampOf(max(rd.windows[len(rd.windows)-1].start, r.Passed)).T
		rd.addWindow(CommitOf(from+uint32(seconds*shardWindowEvents/rd.run.events+1), 0), nil)
	}
	if rd.run.events > 4*shardWindowEvents {
		rd.run.events = 0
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
	a, b := TimestampOf(first), TimestampOf(last)
	if p.seconds = b.T - a.T; p.seconds == 0 {
		if p.counts = max(b.I-a.I, 1); b.I >= p.reach {
			p.reach = 2*b.I + 4*MaxWindows*repliesPerWindow*p.counts
		}
	} else if p.seconds == 1 {
		p.counts = cmp.Or(p.counts, ReplyEvents)
		p.seconds, p.reach = 0, a.I+p.counts
	}
}

func (p *pace) windowAfter(from uint64) uint64 {
	at, width := TimestampOf(from), p.counts*repliesPerWindow
	if p.seconds == 0 && at.I+width < p.reach {
		return from + uint64(width)
	}
	return CommitOf(at.T+max(p.seconds*repliesPerWindow, 1), 0)
}
