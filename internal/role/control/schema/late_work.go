package schema

import (
	"context"

	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// undoLateWork is a duty. It keeps out of a revision, whose validators are ahead of the plan.
func (f *Follower) undoLateWork(ctx context.Context, now schedule.Situation) error {
	indexer := now.Sides.Target.As.Indexer
	if indexer == nil || now.State.Halt != nil {
		return nil
	}
	return f.whilePlanStands(ctx, now, indexer.UndoLateWork)
}

// whilePlanStands holds off revisions while do runs. It does nothing during a switch, or if the plan is no longer now's.
func (f *Follower) whilePlanStands(ctx context.Context, now schedule.Situation, do func(context.Context) error) error {
	if f.revising.Acquire(ctx) != nil {
		return nil
	}
	defer f.revising.Release()
	if state := f.term.Latest(); state.PlanRevision != now.State.PlanRevision || state.Switch != nil {
		return nil
	}
	return do(ctx)
}
