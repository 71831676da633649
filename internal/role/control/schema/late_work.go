package schema

import (
	"context"

	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// undoLateWork is a duty. It keeps out of a revision, whose validators are ahead of the plan.
func (f *Follower) undoLateWork(ctx context.Context, now schedule.Situation) error {
	indexer := now.Sides.Target.As.Indexer
	if indexer == nil || now.State.Halt != nil || f.revising.Acquire(ctx) != nil {
		return nil
	}
	defer f.revising.Release()
	if state := f.term.Latest(); state.PlanRevision != now.State.PlanRevision || state.Switch != nil {
		return nil
	}
	return indexer.UndoLateWork(ctx)
}
