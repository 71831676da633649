package replay

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// An idle lane commits an empty batch every idleInterval, so that a shard
	// that has lost data shows.
	idleInterval = time.Second
	// hollowInterval spaces the batches that only move a cursor, where lanes are many
	// and each batch is a transaction of the standby's that a fence must wait for.
	hollowInterval = 100 * time.Millisecond
	// copyingInterval spaces all batches into a database while it takes a copy. Each costs it as much as some hundreds of rows do.
	copyingInterval = 2 * hollowInterval
	// applyTimeout is how long a lane tries one batch before its feed fails. By the time that the feed is named as stalled, it has a reason.
	applyTimeout = 25 * time.Second
)

// ErrContested ends a feed when another owner has moved one of its lanes.
var ErrContested = errors.New("another owner moved the lane")

type lane struct {
	feed     *Feed
	part     *part
	number   int // within the feed
	id       side.Lane
	shard    int
	queue    *queue
	follower Follower
	seen     coalescer
	owed     map[side.RowID]owed
	owesMore bool // than at its last meeting
	absent   absentRows
	interval time.Duration
	spacing  *spacing
	load     load
	// passing has the changes of the batch that is being committed, as the log gave them.
	passing []side.Change
	// mostRoots is how many the next batch may mark, and ahead the latest commit that a read of their embedded rows may have seen.
	mostRoots int
	ahead     uint64
	// rereadings has an entry for each table whose notes have been due.
	rereadings map[*record.Table]*rereading
	fetch      *fetch
	held       heldRows

	// cursor is the last that the standby is known to have stored, and read is
	// how far this owner has read. Until read reaches it, the lane only shows
	// its follower what an earlier owner applied.
	cursor    side.Cursor
	read      side.Position
	committed time.Time
	// unconfirmed has the last batches up to cursor, which a failover may yet take back.
	unconfirmed []side.Batch
	confirming  sync.WaitGroup
}

func newLane(feed *Feed, part *part, number int, id side.Lane) *lane {
	standby, lanes := feed.Direction.Standby.Layout(), len(feed.Checkpoints)
	return &lane{
		feed: feed, part: part, number: number, id: id, shard: standby.ShardOf(id.Index),
		queue: newQueue(newBatchSize(BatchBytes(lanes), mostBytes(standby, id.Index, lanes))), follower: feed.Followers[number], seen: coalescer{}, owed: map[side.RowID]owed{},
		absent: absentRows{}, mostRoots: firstRoots, interval: BatchInterval(feed.Direction), spacing: newSpacing(feed.Config),
		cursor: feed.Checkpoints[number].Cursor, read: feed.Start(),
	}
}

func (l *lane) run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	defer l.confirming.Wait()
	defer stop()
	stored, err := l.stored(ctx, l.cursor)
	if err != nil {
		return err
	}
	l.cursor = stored
	l.follower.Inherit(stored.Position)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		if m := l.part.meeting.Load(); m != nil {
			err = l.attend(ctx, m, segment{through: l.read})
		} else if l.due() <= 0 {
			err = l.step(ctx)
		}
		if err != nil {
			return err
		}
		var rewrite Rewrite
		if l.read == l.cursor.Position {
			rewrite = l.rewrite
		}
		if err := l.follower.Turn(ctx, rewrite); despiteRedo(err) != nil {
			return err
		}
		if more, err := l.reread(ctx); despiteRedo(err) != nil {
			return err
		} else if more {
			continue
		}
		timer.Reset(l.due())
		select {
		case <-timer.C:
		case <-l.queue.pushed:
		case <-l.follower.Wake():
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// due returns the time until the next batch.
func (l *lane) due() time.Duration {
	switch {
	case l.part.meeting.Load() != nil || l.cursor.Generation < l.feed.Orders.generation():
		return 0
	case l.queue.empty():
		return idleInterval - time.Since(l.committed)
	case l.queue.pressing() || l.read.Before(l.cursor.Position):
		return 0
	}
	gap := l.spacing.gap()
	switch standby := l.feed.Direction.Standby.Layout(); {
	case standby.Parts > 0 && l.queue.hollow():
		return l.untilTick(max(gap, hollowInterval))
	case standby.Nodes == 0 && l.feed.Copying != nil && l.feed.Copying.Load():
		return l.untilTick(max(gap, copyingInterval))
	case gap > l.interval:
		return l.untilTick(gap)
	}
	return l.interval - time.Since(l.committed)
}

// untilTick has all lanes go at once, so that the standby can join their batches, and a chunk waits for none of them longer than for the rest.
func (l *lane) untilTick(interval time.Duration) time.Duration {
	return min(interval-time.Since(l.committed), time.Until(l.committed.Truncate(interval).Add(interval)))
}

// stored reads the lane's cursor, and refuses one that this owner cannot go on from.
func (l *lane) stored(ctx context.Context, known side.Cursor) (side.Cursor, error) {
	var cursors side.Cursors
	err := l.feed.Outlast.Do(ctx, func(ctx context.Context) (err error) {
		ctx, cancel := context.WithTimeout(ctx, applyTimeout)
		defer cancel()
		standby := l.feed.Direction.Standby
		cursors, err = standby.PartCursors(ctx, standby.Layout().PartOf(l.id.Index))
		return err
	})
	if err != nil {
		return side.Cursor{}, err
	}
	stored, ok := cursors[l.id]
	switch {
	case stored.Generation > l.feed.Orders.generation():
		return stored, ErrContested
	case !ok:
		return stored, fmt.Errorf("%w: it no longer has the position of replay's lane %d", side.ErrLostData, l.id.Index)
	case stored.Behind(known):
		return stored, fmt.Errorf("%w: replay's lane %d went back from position %s to %s", side.ErrLostData, l.id.Index, known.Position, stored.Position)
	case stored.Wide != l.part.wide:
		return stored, l.feed.found(l.part, stored.Wide)
	}
	return stored, nil
}

// step applies the next batch, or an empty one if nothing has queued.
func (l *lane) step(ctx context.Context) error {
	behind := l.queue.pressing()
	batch, ok := l.queue.take()
	if !ok {
		batch.through = l.read
	}
	if batch = l.skipApplied(batch); ok && !l.cursor.Position.Before(batch.through) {
		return nil
	}
	batch, later := l.withinVersions(batch)
	if len(later.changes) > 0 {
		l.queue.putBack(later)
	}
	batch = l.withinRoots(batch)
	by, began := l.alone(), time.Now()
	by.behind, by.divisible = behind && len(batch.changes) > 0, batch.bytes > leastBytes && batch.divisible()
	err := l.replay(ctx, batch, true, func(ctx context.Context, writes []side.Change) ([]side.Rejection, error) {
		return l.commitAlone(ctx, by, writes, side.Later(batch.through, l.cursor.Position))
	})
	switch {
	case errors.Is(err, errCollided):
		return l.attend(ctx, l.part.call(), batch)
	case errors.Is(err, errWithdrawn):
		l.queue.size.shrink(batch.bytes / 4)
		l.queue.retry(batch)
		return nil
	case errors.Is(err, side.ErrTooLarge) && batch.divisible():
		l.queue.size.shrink(batch.bytes / 2)
		l.queue.retry(batch)
		return nil
	case err == nil:
		l.queue.size.committed(batch.bytes, time.Since(began))
	}
	l.part.contention.passed()
	return err
}

// skipApplied returns what an earlier owner has not applied of a batch. It shows
// the rest to the follower, which can then check it before it is replaced.
func (l *lane) skipApplied(batch segment) segment {
	if !l.read.Before(l.cursor.Position) {
		return batch
	}
	applied, rest := batch.cut(l.cursor.Position)
	// The feed began at its slowest lane, which may be far behind what this one has proven.
	_, applied = applied.cut(l.feed.Checkpoints[l.number].Proven)
	l.read = side.Later(l.read, side.Earlier(batch.through, l.cursor.Position))
	l.follower.Applied(applied.changes, nil, l.read)
	return rest
}

// replay has commit move the cursor past a batch. A row that the standby cannot
// hold is on durable record before the cursor passes it.
func (l *lane) replay(ctx context.Context, batch segment, cuttable bool, commit func(context.Context, []side.Change) ([]side.Rejection, error)) error {
	changes := batch.changes
	writes, unfit := l.seen.fold(changes)
	if read, err := l.readMarks(ctx, writes, batch.through, cuttable); err != nil {
		return err
	} else if read {
		changes = withFamilies(changes, writes)
		writes, unfit = l.seen.fold(changes)
	}
	if err := l.feed.Accuse.Rejections(ctx, unfit); err != nil {
		return err
	}
	if err := l.follower.Replacing(ctx, writes, l.rewrite); despiteRedo(err) != nil {
		return err
	}
	l.forgetOwed(batch.changes)
	l.absent.excuse(changes, writes)
	l.passing = batch.changes
	refused, err := commit(ctx, writes)
	l.passing = nil
	if err != nil {
		return err
	}
	l.absent.committed(writes, refused)
	l.held.pass(batch.changes)
	l.fetch.pass(batch.changes)
	l.spacing.note(writes)
	l.load.note(writes)
	l.feed.Counts.Changes.Add(int64(len(batch.changes)))
	l.feed.Counts.Writes.Add(int64(len(writes)))
	l.read = side.Later(l.read, batch.through)
	l.follower.Applied(changes, append(unfit, refused...), l.read)
	return nil
}

// commitAlone fails with errCollided, having changed nothing, where other lanes are, or are likely to be, in the way.
func (l *lane) commitAlone(ctx context.Context, by party, writes []side.Change, through side.Position) ([]side.Rejection, error) {
	if l.part.contention.holds(writes) {
		return nil, errCollided
	}
	by.yields = len(l.part.lanes) > 1
	refused, err := by.commitWithout(ctx, writes, through, func(rows []side.Rejection) error {
		if len(collisions(rows)) > 0 && by.yields {
			l.part.contention.collided(rows)
			return errCollided
		}
		return l.feed.giveUp(ctx, rows)
	})
	if by.yields && errors.Is(err, side.ErrBlocked) {
		err = errCollided
	}
	return refused, err
}

func (l *lane) rewrite(ctx context.Context, changes []side.Change) ([]side.Rejection, error) {
	for i := range changes {
		changes[i].Repair = true
	}
	by := l.alone()
	by.yields = len(l.part.lanes) > 1 && len(changes) > 0
	rejected, err := l.commitRepairs(ctx, by, changes)
	if by.yields && errors.Is(err, side.ErrBlocked) {
		rejected, err = l.commitRepairsInTurn(ctx, changes)
	}
	l.owe(changes, rejected)
	return rejected, err
}

// commitRepairsInTurn is for repairs that were kept waiting. Lanes whose rows hold each other's unique values would lock each other out again.
func (l *lane) commitRepairsInTurn(ctx context.Context, repairs []side.Change) ([]side.Rejection, error) {
	if err := l.part.repairing.Acquire(ctx); err != nil {
		return nil, err
	}
	defer l.part.repairing.Release()
	return l.commitRepairs(ctx, l.alone(), repairs)
}

// commitRepairs halves a batch that is too large. Each repair is of another key, so they need not commit together.
func (l *lane) commitRepairs(ctx context.Context, by party, repairs []side.Change) ([]side.Rejection, error) {
	by.repairs = true
	rejected, err := by.commitWithout(ctx, repairs, l.cursor.Position, func([]side.Rejection) error { return nil })
	if len(repairs) < 2 || !errors.Is(err, side.ErrTooLarge) {
		return rejected, err
	}
	if rejected, err = l.commitRepairs(ctx, by, repairs[:len(repairs)/2]); err != nil {
		return nil, err
	}
	more, err := l.commitRepairs(ctx, by, repairs[len(repairs)/2:])
	return append(rejected, more...), err
}
