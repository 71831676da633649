package replay

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/core/side"
)

// part is the lanes that land on one part of the standby, as side.Layout.PartOf has it. They stay
// within a few batches of each other, and meet if their rows collide. Parts do not wait for each other.
type part struct {
	lanes []*lane
	// meeting is the one that has been called, if any.
	meeting    atomic.Pointer[meeting]
	contention contention
	// wide is what the feed deals the part's keys by, and busy what the next meeting is to add to it.
	wide side.Wide
	busy atomic.Pointer[[]string]
	// repairing is held by the lane whose turn it is to commit repairs that were kept waiting.
	repairing chansync.Lock

	added chansync.Signal
	// hungry says that the lanes' queues have room, and have all that has been read.
	hungry atomic.Bool

	// The lanes have yet to be given the spilled parcels, and after them the latest.
	mu      sync.Mutex
	spilled []spilledParcel
	latest  parcel
}

// parcel has a segment of one stretch of the stream for each of a part's lanes.
type parcel []segment

func (p parcel) bytes() (total int) {
	for _, s := range p {
		total += s.bytes
	}
	return total
}

// deliver queues a parcel on the lanes, and waits until each has room for another.
// All get theirs first, since a full one may be waiting at the horizon for any other.
func (p *part) deliver(ctx context.Context, next parcel) error {
	for i, l := range p.lanes {
		if l.stride.add(next[i]) {
			l.queue.pushed.Raise()
		}
	}
	for i, l := range p.lanes {
		l.queue.push(next[i])
	}
	for _, l := range p.lanes {
		for l.queue.full() {
			if err := wait(ctx, l.queue.taken); err != nil {
				return err
			}
		}
	}
	return nil
}

// wake has each lane look at what is due.
func (p *part) wake() {
	for _, l := range p.lanes {
		l.queue.pushed.Raise()
	}
}

// hand gives each part its share of a parcel for all the feed's lanes, and waits until the reader may go on.
func (f *Feed) hand(ctx context.Context, all parcel) error {
	if len(f.parts) == 1 {
		return f.parts[0].deliver(ctx, all)
	}
	for _, p := range f.parts {
		p.add(all[p.lanes[0].number:][:len(p.lanes)])
	}
	for _, p := range f.parts {
		for p.full() && !f.relieve(ctx, p) {
			if err := wait(ctx, f.eased); err != nil {
				return err
			}
		}
	}
	return nil
}

func (p *part) add(next parcel) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.latest {
		p.latest[i].extend(next[i])
	}
	if p.latest == nil {
		p.latest = slices.Clone(next)
	}
	p.hungry.Store(false)
	p.added.Raise()
}

func (p *part) full() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.latest.bytes() >= p.lanes[0].queue.batchBytes
}

// relieve spills a part's latest parcel if that keeps another part waiting, and reports whether it has.
func (f *Feed) relieve(ctx context.Context, p *part) bool {
	if !slices.ContainsFunc(f.parts, func(other *part) bool { return other.hungry.Load() }) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.latest == nil {
		return true
	}
	spilled, err := f.spill.write(p.latest)
	if err != nil {
		f.warnOfSpill.Do(func() { slog.WarnContext(ctx, "all shards now wait for the one that is behind", "why", err) })
		return false
	}
	p.spilled, p.latest = append(p.spilled, spilled), nil
	return true
}

// pump passes a part's parcels on to its lanes, as fast as they take them.
func (f *Feed) pump(ctx context.Context, p *part) error {
	for {
		next, err := p.take(f.spill)
		if f.eased.Raise(); err != nil {
			return err
		} else if next != nil {
			err = p.deliver(ctx, next)
		} else {
			err = wait(ctx, p.added)
		}
		if err != nil {
			return err
		}
	}
}

// take returns the oldest parcel, or nil.
func (p *part) take(from *spill) (parcel, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.spilled) > 0 {
		oldest := p.spilled[0]
		p.spilled = p.spilled[1:]
		return from.read(oldest)
	}
	next := p.latest
	p.latest = nil
	p.hungry.Store(next == nil)
	return next, nil
}
