package schema

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// leavers returns the tables that the revision takes out of the plan.
func leavers(now schedule.Situation, r migration.Revision) []*record.Table {
	return slices.DeleteFunc(slices.Clone(now.Sides.Tables), func(old *record.Table) bool {
		t, redefined := r.Define[old.Name]
		return !redefined || t != nil
	})
}

// haltLeavers returns the revision that must come before r. Only a new copy ends
// a halt, so a halted table may be wiped whether or not it then leaves the plan.
func haltLeavers(now schedule.Situation, why func(table string) string, r migration.Revision) migration.Revision {
	first := migration.NewRevision()
	for _, t := range leavers(now, r) {
		if now.State.Live == side.Source && now.State.Halt == nil && now.State.Tables[t.Name].Halt == nil {
			first.Halt[t.Name] = &plan.Halt{Cause: plan.TableUnfit, Detail: why(t.Name)}
		}
	}
	return first
}

// wipeLeavers removes the documents that a standby has of tables that leave the plan. It
// takes the next job's number, so that it cannot harm any later copy.
func wipeLeavers(ctx context.Context, now schedule.Situation, r migration.Revision) error {
	tables := leavers(now, r)
	loader := now.Sides.Target.As.Loader
	if loader == nil || len(tables) == 0 || now.State.Live == side.Target || now.State.Halt.Is(plan.RecordBehind) {
		return nil
	}
	return side.EachShard(ctx, now.Sides.Target, func(ctx context.Context, shard int) error {
		gate := side.Gate{Generation: now.State.LastJob + 1, Step: side.GateWiped}
		if err := wipeDeclared(ctx, loader, shard, tables, gate); err != nil {
			return fmt.Errorf("remove the documents of a table that is gone: %w", err)
		}
		return nil
	})
}

// wipeDeclared passes over the tables that a shard does not know, as one
// from before they joined does not. It has none of their documents.
func wipeDeclared(ctx context.Context, loader side.Loader, shard int, tables []*record.Table, gate side.Gate) error {
	if err := loader.MoveGates(ctx, shard, tables, gate); !errors.Is(err, side.ErrInvalid) {
		return err
	}
	for one := range slices.Chunk(tables, 1) {
		if err := loader.MoveGates(ctx, shard, one, gate); err != nil && !errors.Is(err, side.ErrInvalid) {
			return err
		}
	}
	return nil
}

// yieldAgain is a duty. A target that is put back to before a leave has that table's old documents, and would serve them.
func (f *Follower) yieldAgain(ctx context.Context, now schedule.Situation) error {
	inUse := slices.Concat(collectionsOf(now.Sides.Tables), now.State.Left)
	collections := slices.DeleteFunc(collectionsOf(now.Sides.LeftTables()), func(name string) bool { return slices.Contains(inUse, name) })
	target := now.Sides.Target.As.Yielder
	if target == nil || len(collections) == 0 || now.State.Halt.Is(plan.RecordBehind) {
		return nil
	}
	return f.whilePlanStands(ctx, now, func(ctx context.Context) error { return target.YieldAgain(ctx, collections) })
}
