package schema

import (
	"context"
	"slices"

	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/role/control/migration"
	"github.com/tidemark/tidemark/internal/role/control/schedule"
)

// maxLostRenames bounds the renamed columns of a table whose fields are tried in every combination.
const maxLostRenames = 6

// regainFields is for a record that is behind, and so cannot tell whether a column was renamed before the cutover, with its field, or after.
// The documents can: a field that no column is mapped to makes one no row.
func (f *Follower) regainFields(ctx context.Context, now schedule.Situation, s catalog, r *migration.Revision) error {
	if !now.State.Halt.Is(plan.RecordBehind) || now.State.Live != side.Target || now.Sides.Target.As.Editor == nil {
		return nil
	}
	for name, kept := range r.Define {
		if kept == nil || s.tables[name] == nil {
			continue
		}
		for _, t := range fieldChoices(kept, s.tables[name]) {
			if reads, err := f.readsDocuments(ctx, now, t); err != nil {
				return err
			} else if reads {
				r.Define[name] = t
				break
			}
		}
	}
	return nil
}

// fieldChoices returns a table as it is, and then with some of its fields as described. It returns nil if none differs.
func fieldChoices(kept, described *record.Table) []*record.Table {
	choices := []*record.Table{kept}
	for i, c := range kept.Columns {
		place := placeOf(c, described)
		if place == gone || slices.Equal(c.Field, described.Columns[place].Field) || len(choices) == 1<<maxLostRenames {
			continue
		}
		for _, t := range choices {
			t = copyOf(t)
			t.Columns[i].Field = described.Columns[place].Field
			choices = append(choices, t)
		}
	}
	if len(choices) == 1 {
		return nil
	}
	return choices
}

func (f *Follower) readsDocuments(ctx context.Context, now schedule.Situation, t *record.Table) (bool, error) {
	config := now.Sides.Config(side.Target)
	config.Tables, config.PlanRevision = []*record.Table{t}, max(config.PlanRevision, now.State.MissedRevision())
	target, err := f.term.Open(ctx, config)
	if err != nil {
		return false, err
	}
	defer target.Close()
	entries, err := firstEntries(ctx, target, side.ScanRequest{Table: t, MaxBytes: comparedBytes, Sample: true})
	return !slices.ContainsFunc(entries, func(e side.Entry) bool { return e.Row == nil }), err
}
