package integrity

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/bookmark"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// InspectHistory fails unless the live side shows that it still holds all that replay has applied, and
// halts the migration if it does not. It needs no worker, so it also serves a migration that is paused or halted.
func (g *Guard) InspectHistory(ctx context.Context, now schedule.Situation) error {
	live := now.Direction.Live.As.Bookmarker
	// Until a switch or a reset has set them, the cursors may be of an earlier history.
	resetting := slices.ContainsFunc(now.State.Jobs, func(j plan.Job) bool { return j.Kind == plan.Reset })
	if live == nil || now.State.Switch != nil || resetting || now.State.Halt.Is(plan.LiveDataLost) || now.State.Halt.Is(plan.RecordBehind) {
		return nil
	}
	_, applied, err := bookmark.Farthest(ctx, now.Direction.Standby, 0)
	if err != nil {
		return fmt.Errorf("%w: %s", ErrNoCursors, err.Error())
	}
	_, err = live.Bookmark(ctx, applied.Commit)
	if fault, ok := errors.AsType[*plan.Fault](plan.Blame(err, true, 0)); ok {
		return errors.Join(fault, g.term.Blame(ctx, now, schedule.Fault{Fault: *fault, Generation: now.State.Generation}))
	}
	return err
}

// ErrNoCursors says that InspectHistory failed for the standby's sake, and so has learnt nothing of the live side.
var ErrNoCursors = errors.New("the standby does not show how far replay has come")

// watchHistory leaves a standby that cannot be read to the check of its fences.
func (g *Guard) watchHistory(ctx context.Context, now schedule.Situation) error {
	if err := g.InspectHistory(ctx, now); !errors.Is(err, ErrNoCursors) {
		return err
	}
	return nil
}
