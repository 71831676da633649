// Package bookmark shows that a live side's log is still the history that replay has read.
//
// Before replay is given a part of the log, the live side stores how far that part goes. The
// standby's cursors are therefore never past the bookmark, unless the live side has gone back
// in time. Only a reader that has checked this moves the bookmark, so no later write hides a loss.
package bookmark

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
)

// idleGap is the least time between moves for batches with no changes. Each move is in the log, and makes another such batch.
// In a lull they are held back until one is wanted.
const idleGap = 100 * time.Millisecond

// So many batches may gather during one move, and the next then covers them all. A move for each would tie replay's rate to the time of a commit.
const batchesAhead = 3

var errWentBack = errors.New("the bookmark is not where this reader left it, so the log is opened and checked again")

// Farthest returns the latest position that any lane of a stream has stored, and the latest commit that a bookmark must cover.
// It leaves out the cursors of generations before since, which a restore of the standby has brought back.
func Farthest(ctx context.Context, standby side.Side, stream int, since uint64) (stored side.Position, applied uint64, err error) {
	for shard := 0; shard < standby.Layout().Shards && err == nil; shard++ {
		var cursors side.Cursors
		cursors, err = standby.Cursors(ctx, shard)
		for lane, cursor := range cursors {
			if lane.Stream != stream || cursor.Generation < since {
				continue
			}
			stored, applied = side.Later(stored, cursor.Position), max(applied, appliedAt(cursor))
		}
	}
	return stored, applied, err
}

// Applied returns the latest commit that a bookmark must cover by some lanes' checkpoints, which outlast a restore of the standby.
func Applied(lanes []plan.Checkpoint) (applied uint64) {
	for _, lane := range lanes {
		applied = max(applied, appliedAt(lane.Cursor))
	}
	return applied
}

func appliedAt(cursor side.Cursor) uint64 {
	if cursor.Batches&side.Bookmarked == 0 {
		return 0
	}
	return max(cursor.Position.Commit, cursor.Seen)
}

// Open opens a live side's log for replay, given the farthest position that is stored. It fails with
// side.ErrLostData if the side lacks some of what has been applied, up to a commit.
func Open(ctx context.Context, live side.Side, request side.LogRequest, stored side.Position, applied uint64) (side.Log, error) {
	keeper := live.As.Bookmarker
	mark, err := keeper.Bookmark(ctx, applied)
	if err == nil && mark < applied { // It has lost only its last moves. Once the log is open, it may no longer be able to tell.
		mark, err = applied, Move(ctx, keeper, mark, applied)
	}
	if err != nil {
		return nil, err
	}
	inner, err := live.OpenLog(ctx, request)
	if err != nil {
		return nil, err
	}
	l := &log{Log: inner, keeper: keeper, mark: mark, lull: request.Lull, ahead: make(chan side.LogBatch, batchesAhead)}
	// An idle lane commits where it stands, which at first is a place that no reader gave it.
	if err := l.cover(ctx, stored.Commit); err != nil {
		inner.Close()
		return nil, err
	}
	ctx, l.stop = context.WithCancel(ctx)
	l.reading.Go(func() { l.readAhead(ctx) })
	return l, nil
}

// log gives each batch once the bookmark covers it.
type log struct {
	side.Log
	keeper side.Bookmarker
	mark   uint64
	moved  time.Time
	lull   *side.Lull

	ahead chan side.LogBatch
	// read is the commit that covers every batch which has been read.
	read atomic.Uint64
	// failure is set before ahead is closed.
	failure error
	stop    context.CancelFunc
	reading sync.WaitGroup
}

func (l *log) readAhead(ctx context.Context) {
	defer close(l.ahead)
	for {
		var batch side.LogBatch
		if batch, l.failure = l.Log.Next(ctx); l.failure != nil {
			return
		}
		l.read.Store(max(l.read.Load(), reachOf(batch)))
		select {
		case l.ahead <- batch:
		case <-ctx.Done():
			l.failure = ctx.Err()
			return
		}
	}
}

// take returns the next batch that is worth a move. One with no changes gives way to the next.
func (l *log) take(ctx context.Context) (batch side.LogBatch, _ error) {
	var due <-chan time.Time
	var wanted <-chan struct{}
	for {
		select {
		case next, open := <-l.ahead:
			if !open {
				return side.LogBatch{}, l.failure
			}
			if batch = next; len(next.Changes) > 0 || next.Urgent {
				return batch, nil
			}
		case <-due:
		case <-wanted:
		case <-ctx.Done():
			return side.LogBatch{}, ctx.Err()
		}
		if early := idleGap - time.Since(l.moved); early > 0 {
			due, wanted = time.After(early), nil
		} else if due, wanted = nil, l.lull.Withholds(batch.Through); wanted == nil {
			return batch, nil
		}
	}
}

func (l *log) Next(ctx context.Context) (side.LogBatch, error) {
	batch, err := l.take(ctx)
	if err != nil {
		return side.LogBatch{}, err
	}
	if reachOf(batch) > l.mark {
		if err := l.cover(ctx, l.read.Load()); err != nil {
			return side.LogBatch{}, err
		}
	}
	return batch, nil
}

// reachOf returns the commit that covers a batch.
func reachOf(batch side.LogBatch) uint64 {
	end := batch.Through
	if len(batch.Changes) > 0 {
		end = side.Later(end, batch.Changes[len(batch.Changes)-1].Position)
	}
	return max(end.Commit, batch.Seen)
}

func (l *log) cover(ctx context.Context, commit uint64) error {
	if commit <= l.mark {
		return nil
	}
	err := Move(ctx, l.keeper, l.mark, commit)
	if err == nil {
		l.mark, l.moved = commit, time.Now()
	}
	return err
}

// Move raises a bookmark that is known to have reached from. It leaves it to the next
// Open to judge one that has gone back, since what was lost may not have been applied.
func Move(ctx context.Context, keeper side.Bookmarker, from, to uint64) error {
	moved, err := keeper.MoveBookmark(ctx, from, to)
	if err != nil {
		return fmt.Errorf("move the live side's bookmark: %w", err)
	} else if !moved {
		return errWentBack
	}
	return nil
}

func (l *log) Close() {
	l.stop()
	l.reading.Wait()
	l.Log.Close()
}
