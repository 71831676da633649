package replay

import (
	"context"
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// giveUp puts rows that the standby has refused on record, so that their lanes may pass them. A repair brings only a row's
// latest version. So it fails if a table that keeps every version may have been refused by a rule that the source has since lost, or for the order of its lanes.
func (f *Feed) giveUp(ctx context.Context, rows []side.Rejection) error {
	asked := map[*record.Table]bool{}
	for _, row := range rows {
		if t := row.Table; t.EveryVersion && t.HasUniqueIndex() && !asked[t] {
			if err := f.requireRules(ctx, t); err != nil {
				return err
			}
			asked[t] = true
		}
		if err := f.Direction.RefuseSkip(row); err != nil {
			return err
		}
	}
	return f.Accuse.Rejections(ctx, rows)
}

// requireRules fails unless a live source has had a table's unique indexes throughout. No log shows their change, which the leader soon follows.
func (f *Feed) requireRules(ctx context.Context, t *record.Table) error {
	catalog := f.Direction.Live.As.Catalog
	if catalog == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	described, _, err := catalog.Describe(ctx, []string{t.Name})
	if err != nil { // it is not the standby's, and must not be blamed on it
		return fmt.Errorf("describe table %q: %s", t.Name, err.Error())
	}
	for _, planned := range t.Indexes {
		if planned.Unique && !planned.Declared && (len(described) == 0 || !slices.ContainsFunc(described[0].Indexes, planned.Equal) || described[0].MadeSince(t)(planned)) {
			return fmt.Errorf("the unique index %q of table %q has changed on the source, which is yet to be followed", planned.Name, t.Name)
		}
	}
	return nil
}
