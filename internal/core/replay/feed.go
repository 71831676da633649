package replay

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/base/chansync"
	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle"
)

// Follower checks a lane's work. The lane calls all but Hurry from its own goroutine.
type Follower interface {
	// Inherit is called first. Earlier owners applied the changes up to a position.
	Inherit(through side.Position)
	// Replacing is called before a batch of writes.
	// The standby holds exactly the changes given so far.
	Replacing(ctx context.Context, writes []side.Change, rewrite Rewrite) error
	// Applied is given, in order, every change that the lane's cursor has passed,
	// and the rows among them that the standby is known to have refused.
	Applied(changes []side.Change, refused []side.Rejection, through side.Position)
	// Turn is called between batches. If rewrite is not nil, the standby holds
	// exactly the changes given so far.
	Turn(ctx context.Context, rewrite Rewrite) error
	// Hurry says that a switch waits for the lane to pass a position.
	Hurry(through side.Position)
	// Wake signals that the follower wants a turn.
	Wake() <-chan struct{}
}

// Rewrite commits changes without moving the lane's position, and returns those
// that the standby rejected. Its success also proves that nobody else has moved
// the lane since its last batch.
type Rewrite func(context.Context, []side.Change) ([]side.Rejection, error)

// Config is what a feed needs.
type Config struct {
	Direction plan.Direction
	Feed      plan.Feed
	State     *plan.State
	// Orders, if set, may be later than State.
	Orders *Orders
	// Checkpoints and Followers have an entry for each of the feed's lanes.
	Checkpoints []plan.Checkpoint
	Followers   []Follower
	Accuse      plan.Accuser
	// Lag is told of each position that all the lanes have passed.
	Lag    *Gauge
	Counts *Counts
	// Copying, if set, says whether the standby is taking a copy now. State may be older than the end of one.
	Copying *atomic.Bool
	// Rereads, if set, paces the reads of noted keys.
	Rereads *Rereads
	// Outlast is set where the feed has several parts.
	Outlast Outlaster
}

// Counts are the changes that lanes have applied, and the writes that it took.
type Counts struct{ Changes, Writes atomic.Int64 }

// Feed replays some lanes of one stream.
type Feed struct {
	Config
	lanes []*lane
	parts []*part
	// eased says that a part has taken a parcel, or has none left.
	eased       chansync.Signal
	spill       *spill
	mover       *bookmark.Mover
	warnOfSpill sync.Once
	// seen is the highest Seen of the log's batches.
	seen atomic.Uint64

	mu      sync.Mutex
	cursors []side.Cursor
}

// NewFeed returns a feed that can be run once.
func NewFeed(config Config) *Feed {
	f := &Feed{Config: config, eased: chansync.NewSignal(), spill: newSpill(), mover: bookmark.NewMover(config.Direction.Live.As.Bookmarker)}
	if f.Orders == nil {
		f.Orders = NewOrders(config.State)
	}
	if f.Rereads == nil {
		f.Rereads = &Rereads{Pacer: new(throttle.Pacer)}
	}
	layout := config.Direction.Standby.Layout()
	for i, id := range config.Direction.Lanes(config.Feed) {
		if i == 0 || layout.PartOf(id.Index) != layout.PartOf(id.Index-1) {
			f.parts = append(f.parts, &part{repairing: chansync.NewLock(), added: chansync.NewSignal(), wide: config.Checkpoints[i].Cursor.Wide})
		}
		l := newLane(f, f.parts[len(f.parts)-1], i, id)
		f.lanes, l.part.lanes, f.cursors = append(f.lanes, l), append(l.part.lanes, l), append(f.cursors, l.cursor)
	}
	return f
}

// Start is where the feed must read from: its lanes' least proven position.
func (f *Feed) Start() side.Position { return plan.LeastProven(f.Checkpoints) }

// Run replays a log that was opened at Start, until ctx ends or something
// fails. The error is a *plan.Fault if running a new feed would not help.
func (f *Feed) Run(ctx context.Context, log side.Log) error {
	defer f.spill.close()
	group, ctx := errgroup.WithContext(ctx)
	for i := 0; i < len(f.parts) && len(f.parts) > 1; i++ {
		group.Go(func() error { return f.pump(ctx, f.parts[i]) })
	}
	group.Go(func() error { return f.watchLoads(ctx) })
	for _, l := range f.lanes {
		group.Go(func() error { return plan.Blame(l.run(ctx), false, l.shard) })
	}
	group.Go(func() error {
		for {
			batch, err := log.Next(ctx)
			if err == nil {
				f.seen.Store(max(f.seen.Load(), batch.Seen))
				err = f.deal(ctx, batch)
			}
			if err != nil {
				return plan.Blame(err, true, f.Feed.Stream)
			}
		}
	})
	return group.Wait()
}

// deal queues a batch on its lanes. No lane passes a change to a whole table
// until the state says to skip it.
func (f *Feed) deal(ctx context.Context, batch side.LogBatch) error {
	if err := f.handOverSkipped(ctx, batch.Changes); err != nil {
		return err
	}
	if err := f.accuseParents(ctx, batch.Parents); err != nil {
		return err
	}
	segments := make(parcel, len(f.lanes))
	for i := range segments {
		share := len(batch.Changes) / len(segments)
		segments[i] = segment{changes: make([]side.Change, 0, share+share/4), through: batch.Through, urgent: batch.Urgent}
	}
	for i := range batch.Changes {
		change := &batch.Changes[i]
		if f.State.Skips(f.State.Live, f.Feed.Stream, change) {
			continue
		}
		if fault := plan.TableFault(change, true, f.Feed.Stream); fault != nil {
			return cmp.Or(f.drain(ctx, batch.Changes[:i]), fault)
		}
		index := 0
		if len(segments) > 1 {
			index = f.LaneOf(change.Table, change.Key)
		}
		if index < 0 || index >= len(segments) {
			return fmt.Errorf("stream %d gave a key of table %q that is outside the slice", f.Feed.Stream, change.Table.Name)
		}
		segments[index].changes = append(segments[index].changes, *change)
		segments[index].bytes += change.Weight()
	}
	for i := 0; i < len(f.lanes) && batch.Urgent; i++ {
		f.lanes[i].follower.Hurry(batch.Through)
	}
	return f.hand(ctx, segments)
}

// accuseParents comes before any cursor passes the changes that may have left embedded rows without them.
func (f *Feed) accuseParents(ctx context.Context, parents []side.Rejection) error {
	if len(parents) == 0 {
		return nil
	}
	suspects := make([]plan.Suspect, len(parents))
	for i, parent := range parents {
		suspects[i] = plan.Suspect{Table: parent.Table.Name, Key: parent.Key}
	}
	return f.Accuse(ctx, suspects)
}

// handOverSkipped comes before any cursor passes the changes that the state says to skip.
func (f *Feed) handOverSkipped(ctx context.Context, changes []side.Change) error {
	if f.Direction.Standby.As.Noter == nil || len(f.State.Tables) == 0 {
		return nil
	}
	var skipped []side.Change
	for i := range changes {
		if c := &changes[i]; f.State.Skips(f.State.Live, f.Feed.Stream, c) {
			skipped = append(skipped, *c)
		}
	}
	if len(skipped) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	if err := HandOver(ctx, f.Direction, f.State, f.Feed.Stream, skipped); err != nil { // it is not the live side's, and must not be blamed on it
		return fmt.Errorf("note the skipped changes of %s: %s", tablesOf(skipped), err.Error())
	}
	return nil
}

// drain applies the changes that come before a fault. Without it, a table that
// is truncated faster than the leader answers would stall all the others.
func (f *Feed) drain(ctx context.Context, changes []side.Change) error {
	if len(changes) == 0 {
		return nil
	}
	through := changes[len(changes)-1].Position
	if err := f.deal(ctx, side.LogBatch{Changes: changes, Through: through, Urgent: true}); err != nil {
		return err
	}
	return f.await(ctx, through)
}

// await returns once every lane has applied the changes up to a position.
func (f *Feed) await(ctx context.Context, through side.Position) error {
	return retry.Until(ctx, func() (bool, error) {
		return !f.Passed().Before(through), nil
	})
}

func least(cursors []side.Cursor) side.Position {
	return slices.MinFunc(cursors, func(a, b side.Cursor) int { return a.Position.Compare(b.Position) }).Position
}

// Passed returns a position that all the lanes have committed.
func (f *Feed) Passed() side.Position { return least(f.Cursors()) }

// Cursors returns the lanes' cursors.
func (f *Feed) Cursors() []side.Cursor {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.cursors)
}

// BatchInterval is the least time between a lane's batches, unless they are
// full or urgent. It grows with the number of lanes, which bounds the batches a
// second that the whole migration makes.
func BatchInterval(d plan.Direction) time.Duration {
	const least, perLane = 10 * time.Millisecond, 100 * time.Microsecond
	return max(least, perLane*time.Duration(d.Live.Layout().Shards*d.Standby.Layout().Lanes))
}
