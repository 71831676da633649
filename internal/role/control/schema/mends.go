package schema

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
)

// withPendingMends adds to a limit what a table's unfinished jobs may mend. The change can keep them from it: a
// row may then differ in the columns of both, and an edit keeps their sweeps from the table.
func withPendingMends(only plan.Columns, state *plan.State, table string) plan.Columns {
	for _, job := range state.Jobs {
		if (job.Repair && job.Damage == nil || job.Kind == plan.Edit) && state.Covers(job, table) {
			only = only.Or(job.Only[table])
		}
	}
	return only
}

// spoilsCopy reports whether a copy that is under way may have skipped much of the table, or
// would end by building a unique index over documents that are only mended after it.
func (s succession) spoilsCopy(state *plan.State) bool {
	if !slices.ContainsFunc(state.Jobs, func(job plan.Job) bool { return job.Kind == plan.Copy && state.Covers(job, s.t.Name) }) {
		return false
	}
	if s.old.KeyOrder.Collations != "" && s.reordered() {
		return true
	}
	mending := s.widened() || slices.ContainsFunc(state.Jobs, func(job plan.Job) bool { return job.Repair && state.Covers(job, s.t.Name) })
	retyped := func(place int) bool {
		was := slices.Index(s.places, place)
		return was >= 0 && s.old.Columns[was].Type != s.t.Columns[place].Type
	}
	return slices.ContainsFunc(s.t.Indexes, func(index record.Index) bool {
		planned := slices.ContainsFunc(s.old.Indexes, func(was record.Index) bool { return was.Unique && was.Name == index.Name })
		return index.Unique && (mending && !planned || slices.ContainsFunc(index.Columns, retyped))
	})
}

// explains returns the columns in which the change may have left a document behind its row.
// It sets no limit if rows may have got other keys.
func (s succession) explains() plan.Columns {
	var names []string
	// A widening rewrites the table, which hides what was done to its other columns.
	rewritten, rekeyed := s.widened(), false
	s.pairs(func(was, now *record.Column) {
		if rewritten || !alike(was, now) {
			names = append(names, now.Name)
		}
		rekeyed = rekeyed || (was.Type != now.Type || was.Revision != now.Revision || was.Touched != now.Touched) && slices.Contains(s.t.Key, s.t.ColumnIndex(now.Name))
	})
	if rekeyed {
		return ""
	}
	for _, i := range s.added() {
		names = append(names, s.t.Columns[i].Name)
	}
	return plan.ColumnsOf(names...)
}
