package schema

import (
	"context"
	"errors"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// regainByTarget is for a lost revision that was never deposited. It has r take in and take out tables, until the plan has those that the target lists.
func (s catalog) regainByTarget(ctx context.Context, now schedule.Situation, r *migration.Revision) error {
	source, target := now.Sides.Source.As.TableFencer, now.Sides.Target.As.Yielder
	if !now.State.Halt.Is(plan.RecordBehind) || source == nil {
		return nil
	}
	strays, err := source.Strays(ctx)
	var collections []string
	if err == nil && target != nil {
		collections, err = target.Planned(ctx)
	}
	if _, ended := errors.AsType[*side.FencedError](err); ended || errors.Is(err, side.ErrNotPrepared) {
		return nil
	} else if err != nil {
		return err
	}
	moved := func(t *record.Table) bool {
		fenced := now.Sides.Table(t.Name) != nil || slices.Contains(strays, t.Name)
		// No table joins any other target while it is live, and no cutover is made beside one that has failed to.
		return fenced && (target == nil || slices.Contains(collections, t.Collection))
	}
	for _, old := range now.Sides.Tables {
		if !moved(old) {
			exclude(r, old.Name, "which had left in the lost revisions")
		}
	}
	for _, t := range s.newcomers(now) {
		if moved(t) {
			r.Define[t.Name], r.Followed[t.Name] = t, "the lost revisions"
		}
	}
	return nil
}

// confirmTables fails unless the target bears out that no table outside the plan is served there.
func confirmTables(ctx context.Context, now schedule.Situation) error {
	target := now.Sides.Target.As
	shards := warden.Standings(ctx, now.Sides.Target)
	if err := standing.Silence(shards); err != nil {
		return err
	} else if standing.PlanRevision(shards) > now.State.PlanRevision {
		return migration.ErrOvertaken
	}
	if target.Yielder == nil {
		return nil
	}
	// This also stores the plan there, so that no record from before it can take a table back unnoticed.
	collections, err := target.Yielder.Planned(ctx)
	for _, name := range collections {
		if now.State.Halt.Is(plan.RecordBehind) && !slices.Contains(collectionsOf(now.Sides.Tables), name) {
			return migration.ErrOvertaken
		}
	}
	return err
}
