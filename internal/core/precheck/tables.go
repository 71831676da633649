package precheck

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// Tables returns the source's tables as the file maps them, and the problems
// of those that it leaves out. Planned are the tables of a migration that is under way.
func Tables(ctx context.Context, source side.Side, file spec.File, planned ...*record.Table) ([]*record.Table, []side.Problem, error) {
	catalog := source.As.Catalog
	if catalog == nil {
		return nil, nil, errors.New("that kind of database cannot be a source, which is postgres:// or rowstore://; are the source and the target swapped?")
	}
	described, problems, err := describeSelected(ctx, catalog, file)
	if err != nil {
		return nil, nil, fmt.Errorf("describe the source's tables: %w", err)
	}
	planned = record.WithEmbedded(planned)
	roots, unmappable := file.Mapping.Map(planned, described)
	// A table that was renamed is not missing.
	problems = slices.DeleteFunc(problems, func(p side.Problem) bool {
		return p.Missing && len(planned) > 0 && ProblemOf(unmappable, p.Table) != nil
	})
	tables, problems := record.WithEmbedded(roots), append(problems, unmappable...)
	if len(planned) == 0 {
		Waive(tables, file.AcceptLost)
	}
	keepWaivers(tables, planned)
	mapping.MarkAdded(tables, planned)
	for _, t := range tables {
		t.DrawnKey = t.Excludes() && slices.ContainsFunc(t.Key, func(i int) bool { return t.Columns[i].Volatile })
	}
	if file.Target.BuiltIn() {
		for _, t := range tables {
			t.GiveUpChecks() // it has no validators
		}
	}
	settleTakeovers(tables)
	keepWithheld(tables, planned)
	answerForChildren(roots)
	return slices.DeleteFunc(roots, func(t *record.Table) bool { return ProblemOf(problems, t.Name) != nil }), problems, nil
}

// ProblemOf returns the first problem that keeps a table out, if any.
func ProblemOf(problems []side.Problem, table string) *side.Problem {
	if i := slices.IndexFunc(problems, func(p side.Problem) bool { return p.Table == table && !p.Warning }); i >= 0 {
		return &problems[i]
	}
	return nil
}

// Describe is Tables for a source that has yet to be opened. It needs no target.
func Describe(ctx context.Context, open side.Opener, file spec.File, planned ...*record.Table) ([]*record.Table, []side.Problem, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	source, err := open(ctx, (&plan.Plan{File: file}).Config(side.Source))
	if err != nil {
		return nil, nil, fmt.Errorf("open the source: %w", err)
	}
	defer source.Close()
	return Tables(ctx, source, file, planned...)
}
