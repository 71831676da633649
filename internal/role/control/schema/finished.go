package schema

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
	"github.com/tidemark/tidemark/internal/role/control/standing"
	"github.com/tidemark/tidemark/internal/role/control/warden"
)

// followPastFinish makes the plan again for a record that has lost the migration's finish and some revisions before it.
// It fails with ErrOvertaken once it has done so. The sides have those revisions and take no more work, so only the record changes.
func (f *Follower) followPastFinish(ctx context.Context, now schedule.Situation) error {
	if !now.State.Halt.Is(plan.RecordBehind) || now.State.Live != side.Target {
		return nil
	}
	// A side that cannot be read is left to the warden.
	target := warden.Standings(ctx, now.Sides.Target)
	if !standing.FinishHasRun(now.State.Migration, warden.Standings(ctx, now.Sides.Source), target) {
		return nil
	}
	// A target that has forgotten the migration has no revision, and then only the source's tables tell.
	latest := standing.PlanRevision(target)
	if err := standing.Silence(target); err != nil || latest != 0 && latest <= now.State.PlanRevision {
		return err
	}
	config := now.Sides.Config(side.Source)
	config.DescribeMoved = true
	source, err := f.term.Open(ctx, config)
	if err != nil {
		return err
	}
	defer source.Close()
	// The tables have halted as ones that a finished migration has moved.
	state, sides := *now.State, *now.Sides
	state.Tables, sides.Source = nil, source
	before := now
	before.State, before.Sides = &state, &sides
	s, err := readCatalog(ctx, before)
	if err != nil {
		return err
	}
	changes := s.diff(before)
	if err := s.regainByFinish(ctx, before, &changes); err != nil {
		return err
	}
	if err := f.regainFields(ctx, before, s, &changes); err != nil {
		return err
	}
	if latest == 0 && len(changes.Define) == 0 {
		return nil
	}
	revised := redefined(now.Sides.Plan, changes)
	revised.Revision = max(revised.Revision, latest) + 1
	r := migration.Revision{Define: changes.Define, Followed: changes.Followed}
	withLostRevisions(&r, now)
	if err := f.term.Decide(ctx, now, migration.Revised{Revision: r, Generation: now.State.Generation, Plan: revised}); err != nil {
		return err
	}
	return migration.ErrOvertaken
}
