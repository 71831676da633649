package leader

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/control/schedule"
	"github.com/tidemark/tidemark/internal/record"
	"github.com/tidemark/tidemark/internal/side"
)

// leavers returns the tables that the revision takes out of the plan.
func (r revision) leavers(now schedule.Situation) []*record.Table {
	return slices.DeleteFunc(slices.Clone(now.Sides.Tables), func(old *record.Table) bool {
		t, redefined := r.define[old.Name]
		return !redefined || t != nil
	})
}

// haltLeavers returns the revision that must come before r. Only a new copy ends
// a halt, so a halted table may be wiped whether or not it then leaves the plan.
func haltLeavers(now schedule.Situation, s schema, r revision) revision {
	first := newRevision()
	for _, t := range r.leavers(now) {
		if now.State.Halt == "" && now.State.Tables[t.Name].Halt == "" {
			first.halt[t.Name] = s.why(t.Name)
		}
	}
	return first
}

// wipeLeavers removes the documents of tables that are gone from the source. It
// uses the generation of the next job, so that it cannot harm any later copy.
func wipeLeavers(ctx context.Context, now schedule.Situation, r revision) error {
	tables := r.leavers(now)
	loader, ok := now.Sides.Target.(side.Loader)
	if !ok || len(tables) == 0 {
		return nil
	}
	return side.EachShard(ctx, now.Sides.Target, func(ctx context.Context, shard int) error {
		gate := side.Gate{Generation: now.State.LastJob + 1, Step: side.GateWiped}
		if err := loader.MoveGates(ctx, shard, tables, gate); err != nil {
			return fmt.Errorf("remove the documents of a table that is gone: %w", err)
		}
		return nil
	})
}
