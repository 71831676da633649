package replay

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Past manyShards, reading every shard's cursors for every chunk costs more
// than loading it. A tracker then waits up to frontPatience for an announcement
// before each read, or all the workers would swamp a shard that is already behind.
const (
	manyShards    = 16
	frontPatience = 1500 * time.Millisecond
)

// The longer a wait, the further apart its reads, since they take from a standby that is already behind.
const (
	readsPerWait   = 8
	longestReadGap = 100 * time.Millisecond
)

// Tracker tells any process how far replay has come, by reading the cursors on
// the standby. All who wait on one part of it, as side.Layout.PartOf numbers them, share one read at a time.
type Tracker struct {
	direction plan.Direction
	interval  time.Duration
	parts     []trackedPart
	announced atomic.Pointer[announcement]
	awaited   atomic.Bool
}

type announcement struct {
	plan.Front
	replaced chan struct{}
}

type trackedPart struct {
	// The part has the lanes with indexes in [first, end).
	first, end int

	cursors atomic.Pointer[side.Cursors]
	reading chansync.Lock // held while somebody reads
	read    time.Time
}

// NewTracker returns a tracker of replay in one direction.
func NewTracker(d plan.Direction) *Tracker {
	layout := d.Standby.Layout()
	t := &Tracker{direction: d, interval: BatchInterval(d) / 2, parts: make([]trackedPart, layout.AllParts())}
	for index := range layout.Lanes {
		p := &t.parts[layout.PartOf(index)]
		if p.end == 0 {
			p.first, p.reading = index, chansync.NewLock()
			p.cursors.Store(&side.Cursors{})
		}
		p.end = index + 1
	}
	if layout.PartLanes > 0 { // each read is then a transaction
		t.interval = hollowInterval / 4
	}
	return t
}

// Announce tells the tracker how far all lanes have come.
func (t *Tracker) Announce(front plan.Front) {
	if old := t.announced.Swap(&announcement{Front: front, replaced: make(chan struct{})}); old != nil {
		close(old.replaced)
	}
}

// Awaited reports whether anybody has had to wait since it was last called.
func (t *Tracker) Awaited() bool { return t.awaited.Swap(false) }

// awaitFront reports whether an announcement soon covers high. None does while
// any one shard lags, which must not hold up the others.
func (t *Tracker) awaitFront(ctx context.Context, generation uint64, high side.Positions) bool {
	ctx, cancel := context.WithTimeout(ctx, frontPatience)
	defer cancel()
	for a := t.announced.Load(); a != nil; a = t.announced.Load() {
		if a.Generation >= generation && a.Positions.Reach(high) {
			return true
		}
		select {
		case <-a.replaced:
		case <-ctx.Done():
			return false
		}
	}
	return false
}

// Await returns once replay has applied everything up to high on a shard, under
// at least this generation.
func (t *Tracker) Await(ctx context.Context, shard int, generation uint64, high side.Positions) error {
	layout := t.direction.Standby.Layout()
	each := layout.Lanes / layout.Shards
	for part := layout.PartOf(shard * each); part <= layout.PartOf((shard+1)*each-1); part++ {
		if err := t.AwaitPart(ctx, part, generation, high); err != nil {
			return err
		}
	}
	return nil
}

// AwaitPart is Await for one part, and needs no other to answer.
func (t *Tracker) AwaitPart(ctx context.Context, part int, generation uint64, high side.Positions) error {
	s := &t.parts[part]
	reached := func() bool { return s.cursors.Load().Reach(s.first, s.end, generation, high) }
	for began := time.Now(); !reached(); {
		t.awaited.Store(true)
		if len(t.parts) > manyShards && t.awaitFront(ctx, generation, high) {
			return nil
		}
		if err := s.reading.Acquire(ctx); err != nil {
			return err
		}
		var err error
		if !reached() {
			err = t.refresh(ctx, part, max(t.interval, min(time.Since(began)/readsPerWait, longestReadGap)))
		}
		s.reading.Release()
		if err != nil {
			return err
		}
	}
	return nil
}

// Behind returns an accuser that first waits for replay to reach the present. A
// sweep that ran ahead of a backlog would accuse every key in it.
func (t *Tracker) Behind(accuse plan.Accuser) plan.Accuser {
	return func(ctx context.Context, suspects []plan.Suspect) error {
		if err := t.AwaitPresent(ctx); err != nil {
			return err
		}
		return accuse(ctx, suspects)
	}
}

// AwaitPresent waits for replay to pass all that the live side has logged so far.
func (t *Tracker) AwaitPresent(ctx context.Context) error {
	present, err := side.Heads(ctx, t.direction.Live)
	if err != nil {
		return err
	}
	return side.EachShard(ctx, t.direction.Standby, func(ctx context.Context, shard int) error { return t.Await(ctx, shard, 0, present) })
}

func (t *Tracker) refresh(ctx context.Context, part int, gap time.Duration) error {
	s := &t.parts[part]
	if err := retry.Sleep(ctx, gap-time.Since(s.read)); err != nil {
		return err
	}
	s.read = time.Now()
	cursors, err := t.direction.Standby.PartCursors(ctx, part)
	if err == nil {
		s.cursors.Store(&cursors)
	}
	return err
}
