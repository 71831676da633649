package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/side"
)

// RefuseSkip fails if a refused row may be a version that another lane has overtaken, unless the operator has accepted that.
// Only a migration that v0.4.0 or an earlier release began gives a table with every version many lanes.
func (d Direction) RefuseSkip(row side.Rejection) error {
	t := row.Table
	if !row.Collides || !t.EveryVersion || d.plan == nil || d.plan.Placement.OneLane(t, t.Collided()) || slices.Contains(d.plan.File.AcceptLost, t.Name+".lanes") {
		return nil
	}
	return &side.MigrationError{
		Table: t.Name,
		Cause: "a version of a row has a unique value that a later write has already taken, because the table's first such rule came when it had many lanes",
		WayOn: "drop that rule on the source until replay has caught up, or give up such versions with `" + human.Command("waive", t.Name+".lanes") + "`",
	}
}
