package integrity

import (
	"context"
	"errors"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// The tables of a source that has gone back in time look like ones whose columns and indexes were dropped.
// Nothing else moves the bookmark of a source that stands by, so there it tells the two apart, paused or halted too.

// ErrSourceWentBack says that the source's tables may be older than the plan's.
var ErrSourceWentBack = errors.New("the source has gone back in time, so changes to its tables are not followed until `tidemark recopy`")

// InspectSource fails with ErrSourceWentBack, and acts on that loss, or with why it cannot tell. It is called after the tables have been read.
func (g *Guard) InspectSource(ctx context.Context, now schedule.Situation) (err error) {
	keeper, halt := now.Sides.Source.As.Bookmarker, now.State.Halt
	switch {
	case halt.Is(plan.SourceDataLost), halt.Is(plan.LiveDataLost) && halt.Side == side.Source:
		return ErrSourceWentBack
	case now.State.Live == side.Source:
		err = g.watchHistory(ctx, now)
	case keeper != nil && now.State.SchemaMark != 0:
		_, err = keeper.Bookmark(ctx, now.State.SchemaMark)
		err = g.actOn(ctx, now, plan.Blame(err, false, 0))
	}
	if _, lost := errors.AsType[*plan.Fault](err); lost {
		return ErrSourceWentBack
	}
	return err
}

// MarkSchema moves the bookmark of a source that stands by past the changes to its tables, and returns it.
// Only a new start takes a source that has gone back.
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
