package shape

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// A table that has halted keeps its old definition on a live target. Its rows are tried on the columns that the source still has so.

// tryAltered is tryRows for a definition that no longer fits.
func (s *Shaper) tryAltered(ctx context.Context, conn *pgxpool.Conn, t *record.Table, trials []*side.Trial) error {
	r, places, err := s.remainsOf(ctx, conn, t)
	if err != nil {
		return err
	}
	defer s.generations.Delete(r.Table)
	reshaped := make([]*side.Trial, len(trials))
	for n, trial := range trials {
		values := make([]record.Value, len(r.Columns))
		for i, v := range trial.Row.Values(nil, len(t.Columns)) {
			if places[i] >= 0 {
				values[places[i]] = v
			}
		}
		reshaped[n] = &side.Trial{Table: r.Table, Row: record.NewRow(values...), Generate: trial.Generate}
	}
	if err := s.tryIn(ctx, conn, r, reshaped); err != nil {
		return err
	}
	for n, trial := range trials {
		values, stored := trial.Row.Values(nil, len(t.Columns)), reshaped[n].Row.Values(nil, len(r.Columns))
		trial.Err = reshaped[n].Err
		for i, at := range places {
			generates := trial.Generate && t.Computable(i)
			if at >= 0 && (!generates || r.Table.Computable(at)) {
				values[i] = stored[at]
			} else if generates || t.Doubts(&t.Columns[i], values[i], true) && !trial.Generate {
				trial.Err = fmt.Errorf("%w: column %q: %w", side.ErrUnavailable, t.Columns[i].Name, catalog.ErrChanged)
			}
		}
		trial.Row = record.NewRow(values...)
	}
	return nil
}

// remainsOf returns a table as it is now, with each column excluded that t cannot fill, and the place there of each of t's, or -1.
func (s *Shaper) remainsOf(ctx context.Context, conn *pgxpool.Conn, t *record.Table) (_ *catalog.Relation, places []int, _ error) {
	var schema, name string
	const named = "SELECT nspname, relname FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace WHERE c.oid = $1::text::oid"
	if err := conn.QueryRow(ctx, named, t.Identity).Scan(&schema, &name); err != nil {
		return nil, nil, err
	}
	relations, _, err := s.Load(ctx, []string{catalog.Name(schema, name)})
	if err != nil {
		return nil, nil, err
	} else if len(relations) == 0 {
		return nil, nil, catalog.ErrChanged
	}
	now := *relations[0].Table
	for _, was := range t.Columns {
		places = append(places, slices.IndexFunc(now.Columns, func(c record.Column) bool {
			return c.Number == was.Number && c.Type == was.Type && c.Native == was.Native && c.Generated == was.Generated && !was.Excluded
		}))
	}
	now.Columns = slices.Clone(now.Columns)
	for i := range now.Columns {
		now.Columns[i].Excluded = !slices.Contains(places, i)
	}
	return relations[0].As(&now), places, nil
}
