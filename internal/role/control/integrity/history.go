package integrity

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// errStandby marks a failure for the standby's sake, which says nothing of the live side.
var errStandby = errors.New("the standby does not show what it holds")

// InspectHistory fails unless the live side shows that it still holds all that replay has applied, and no part of the target
// has gone back. It acts on a loss. It needs no worker, so it also serves a migration that is paused or halted.
func (g *Guard) InspectHistory(ctx context.Context, now schedule.Situation) error {
	// Until a switch or a reset has set them, the cursors may be of an earlier history.
	resetting := slices.ContainsFunc(now.State.Jobs, func(j plan.Job) bool { return j.Kind == plan.Reset })
	if now.State.Switch != nil || resetting || now.State.Halt.Is(plan.LiveDataLost) || now.State.Halt.Is(plan.RecordBehind) {
		return nil
	}
	target, live := now.Sides.Target.As.RollCaller, now.State.Live == side.Target
	// Neither witness waits for the other, which may be silent for as long as ctx lasts.
	var roll error
	var calling sync.WaitGroup
	if target != nil {
		calling.Go(func() { roll = g.actOn(ctx, now, plan.Blame(target.CallRoll(ctx), live, 0)) })
	}
	err := g.inspectBookmark(ctx, now)
	if calling.Wait(); roll != nil && live {
		return roll
	}
	if err != nil || roll == nil {
		return err
	}
	return fmt.Errorf("%w: %s", errStandby, roll.Error())
}

func (g *Guard) inspectBookmark(ctx context.Context, now schedule.Situation) error {
	live := now.Direction.Live.As.Bookmarker
	if live == nil {
		return nil
	}
	_, applied, err := bookmark.Farthest(ctx, now.Direction.Standby, 0, now.State.OldestCursors())
	if err != nil {
		return fmt.Errorf("%w: %s", errStandby, err.Error())
	}
	_, err = live.Bookmark(ctx, max(applied, g.leastBookmark(now)))
	return g.actOn(ctx, now, plan.Blame(err, true, 0))
}

// leastBookmark is what the control nodes' own record shows that the live side must have.
func (g *Guard) leastBookmark(now schedule.Situation) uint64 {
	if now.State.StartingOver() { // the checkpoints may be of a history that has been given up
		return now.State.Bookmark
	}
	return max(now.State.Bookmark, bookmark.Applied(g.term.Board.Checkpoints(now.State.Epoch)))
}

// BookmarkToRecopy returns the bookmark that the live side must go on showing once a recopy has replaced the cursors.
// Unless the side is taken as it is, it fails if that has gone back.
func (g *Guard) BookmarkToRecopy(ctx context.Context, now schedule.Situation, asItIs bool) (uint64, error) {
	live := now.Direction.Live
	if live.As.Bookmarker == nil {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, duty.LookTimeout)
	defer cancel()
	// A backup from before the start may have an earlier migration's bookmark, which the reset replaces.
	if _, err := live.Fence(ctx, 0); asItIs && errors.Is(err, side.ErrNotPrepared) {
		return 0, nil
	}
	var mark uint64
	err := duty.Outlast(ctx, func() (err error) {
		if mark, err = live.As.Bookmarker.Bookmark(ctx, 0); err != nil {
			return err
		}
		// One from another server's dump may be past the end of the log, until the reset brings it back.
		head, err := live.Head(ctx, 0)
		mark = min(mark, head.Commit)
		return err
	})
	if err == nil && !asItIs {
		// This comes last, so that the bookmark is of the history that the cursors belong to.
		err = cmp.Or(g.actOn(ctx, now, g.RequireBookmark(ctx, now)), g.watchHistory(ctx, now))
	}
	return mark, err
}

// RequireBookmark fails if the live side has gone back, as far as that shows without the standby's cursors.
func (g *Guard) RequireBookmark(ctx context.Context, now schedule.Situation) error {
	live, least := now.Direction.Live.As.Bookmarker, g.leastBookmark(now)
	if live == nil || least == 0 {
		return nil
	}
	mark, err := live.Bookmark(ctx, least)
	if err == nil && mark < least { // a promoted standby lacks the last move, and is about to forget its promotion
		_, err = live.MoveBookmark(ctx, 0, least)
	}
	return plan.Blame(err, true, 0)
}

func (g *Guard) actOn(ctx context.Context, now schedule.Situation, err error) error {
	if fault, ok := errors.AsType[*plan.Fault](err); ok {
		return errors.Join(fault, g.term.Blame(ctx, now, schedule.Fault{Fault: *fault, Generation: now.State.Generation}))
	}
	return err
}

// watchHistory leaves a standby that cannot be read to the check of its fences.
func (g *Guard) watchHistory(ctx context.Context, now schedule.Situation) error {
	if err := g.InspectHistory(ctx, now); !errors.Is(err, errStandby) {
		return err
	}
	return nil
}
