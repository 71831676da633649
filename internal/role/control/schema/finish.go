package schema

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/base/retry"
	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// RefuseFinish follows what has changed on the source, and returns ErrOvertaken if anything has. It returns an
// api.Refusal if a table or a rule would stay behind there. Any other error means that it could not tell.
func (f *Follower) RefuseFinish(ctx context.Context) error {
	now, err := f.term.Running(ctx)
	if err == nil {
		err = f.warden.ConfirmPlan(ctx, now)
	}
	if err != nil {
		return err
	}
	var s catalog
	err = retry.Quick.Times(ctx, readTries, func() (err error) {
		s, err = readCatalog(ctx, now)
		return err
	})
	if err != nil {
		return err
	}
	changes := s.diff(now)
	if err := s.regainByTarget(ctx, now, &changes); err != nil {
		return err
	}
	if names := changes.Names(); len(names) > 0 {
		if err := f.Inspect(ctx, now); err != nil {
			return fmt.Errorf("follow the change to table %q: %w", names[0], err)
		}
		return migration.ErrOvertaken
	}
	if changed, err := f.followRights(ctx); changed || err != nil {
		return cmp.Or(err, migration.ErrOvertaken)
	}
	reasons, err := f.refuseBothSides(ctx, now)
	if err != nil {
		return err
	}
	l, err := f.followLate(ctx)
	for _, name := range slices.Sorted(maps.Keys(l.tables)) {
		reasons = append(reasons, fmt.Sprintf("table %q was made after the cutover and would stay on the source: %s; "+
			"roll back and cut over again, or leave it with `%s`", name, l.tables[name], leaveCommand(name)))
	}
	if len(reasons) > 0 {
		return &api.Refusal{Message: "cannot finish while a table has not moved", Reasons: reasons}
	} else if proposed := s.proposed(); len(proposed) > 0 {
		return &api.Refusal{Message: "cannot finish while a table is being altered", Reasons: proposed}
	} else if unkept := s.unkept(now); len(unkept) > 0 {
		return refuseOverRules(append(migration.Unindexed(now.State), unkept...))
	}
	return err
}

// RefuseFinishOverIndexes fails unless the target has every planned index and field. It does not need the source.
func (f *Follower) RefuseFinishOverIndexes(ctx context.Context, now schedule.Situation) error {
	if reasons := migration.Unindexed(now.State); len(reasons) > 0 {
		return refuseOverRules(append(reasons, migration.Stops(now.State)...))
	}
	if indexer := now.Sides.Target.As.Indexer; indexer != nil {
		if err := indexer.RestoreRules(ctx); err != nil {
			return refuseOverRules([]string{err.Error()})
		}
	}
	return nil
}

func refuseOverRules(reasons []string) error {
	return &api.Refusal{Message: "cannot finish while the target lacks a rule of the source", Reasons: reasons}
}
