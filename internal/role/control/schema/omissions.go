package schema

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// markOmissions returns the plan's table with Omitted set where an earlier release has let the application leave out a
// field that is now required. Such a release noted no Version. It reports whether it has found any.
func markOmissions(now schedule.Situation, old, described *record.Table) (*record.Table, bool) {
	if now.State.Epoch == 0 || !now.Sides.Target.Layout().Direct || described.Columns[0].Version == "" {
		return old, false
	}
	omitted := func(c record.Column) bool { return c.Version == "" && mapping.BuildsOnDefault(c) }
	if !slices.ContainsFunc(old.Columns, omitted) {
		return old, false
	}
	old = copyOf(old)
	for i, c := range old.Columns {
		old.Columns[i].Omitted = omitted(c)
	}
	return old, true
}
