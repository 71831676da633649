package schema

import (
	"context"
	"time"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// publicTime is how long a standby's collections keep their public names after a switch was last in sight.
const publicTime = 20 * time.Second

// hideCopy is a duty. Readers need the public names, and so does a target that the application cannot reach.
func (f *Follower) hideCopy(ctx context.Context, now schedule.Situation) error {
	if now.State.Live == side.Target || now.State.Switch != nil {
		f.shown.Store(time.Now().UnixNano())
	}
	if now.Sides.Private || time.Since(time.Unix(0, f.shown.Load())) < publicTime || now.State.Halt != nil || now.State.Rescue != nil ||
		!now.Sides.Target.Layout().Direct || len(now.Sides.File.Target.Readers) > 0 {
		return nil
	}
	return f.rename(ctx, now, true)
}

// ShowCopy comes before a cutover.
func (f *Follower) ShowCopy(ctx context.Context) error {
	f.shown.Store(time.Now().UnixNano())
	now, err := f.term.Running(ctx)
	if err != nil || !now.Sides.Private {
		return err
	}
	return f.rename(ctx, now, false)
}

// rename only revises the plan. The target's keeper then trades the names.
func (f *Follower) rename(ctx context.Context, now schedule.Situation, private bool) error {
	return f.whilePlanStands(ctx, now, func(ctx context.Context) error {
		revised := *now.Sides.Plan
		revised.Private, revised.Revision = private, revised.Revision+1
		return f.term.Decide(ctx, now, migration.Revised{Generation: now.State.Generation, Plan: &revised, SchemaMark: now.State.SchemaMark, Moves: now.State.FieldMoves})
	})
}
