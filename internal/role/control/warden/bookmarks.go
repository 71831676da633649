package warden

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/duty"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
)

// leastBookmark is what the control nodes' own record shows that the live side must have.
func (w *Warden) leastBookmark(now schedule.Situation) uint64 {
	if now.State.StartingOver() { // the checkpoints may be of a history that has been given up
		return now.State.Bookmark
	}
	return max(now.State.Bookmark, bookmark.Applied(w.term.Board.Checkpoints(now.State.Epoch)))
}

// BookmarkToRecopy returns the bookmark that the live side must go on showing once a recopy has replaced the cursors.
// Unless the side is taken as it is, it fails if that has gone back.
func (w *Warden) BookmarkToRecopy(ctx context.Context, now schedule.Situation, asItIs bool) (uint64, error) {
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
		role := now.State.Live
		probes := []standing.Probe{{Detector: standing.Checkpoints, Role: role}, {Detector: standing.Bookmark, Role: role}, targetRoll}
		err = w.ask(ctx, now, role, standing.Question{Also: probes[:1]})
		if err == nil { // not at once, since the first may move the bookmark
			err = w.ask(ctx, now, role, standing.Question{Also: probes[1:]})
		}
	}
	return mark, err
}

// RequireBookmark fails if the live side has gone back, as far as that shows without the standby's cursors.
func (w *Warden) RequireBookmark(ctx context.Context, now schedule.Situation) error {
	return plan.Blame(w.requireBookmark(ctx, now), true, 0)
}

func (w *Warden) requireBookmark(ctx context.Context, now schedule.Situation) error {
	live, least := now.Direction.Live.As.Bookmarker, w.leastBookmark(now)
	if live == nil || least == 0 {
		return nil
	}
	mark, err := live.Bookmark(ctx, least)
	if err == nil && mark < least { // a promoted standby lacks the last move, and is about to forget its promotion
		_, err = live.MoveBookmark(ctx, 0, least)
	}
	return err
}

// MarkSchema moves the bookmark of a source that stands by past the changes to its tables, and returns it.
// Nothing else moves it meanwhile, so it tells a restore from a change to the tables. Only a new start takes a source that has gone back.
func MarkSchema(ctx context.Context, now schedule.Situation, anew bool) (uint64, error) {
	source := now.Sides.Source
	if now.State.Live == side.Source || source.As.Bookmarker == nil {
		return 0, nil
	}
	least := now.State.SchemaMark
	if anew {
		least = 0
	}
	mark, err := source.As.Bookmarker.Bookmark(ctx, least)
	if anew && errors.Is(err, side.ErrNotPrepared) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	head, err := source.Head(ctx, 0)
	if err != nil {
		return 0, err
	}
	if moved, err := source.As.Bookmarker.MoveBookmark(ctx, mark, head.Commit); err != nil {
		return 0, err
	} else if !moved {
		return 0, ErrSourceWentBack
	}
	return head.Commit, nil
}
