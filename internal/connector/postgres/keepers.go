package postgres

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/state"
	"github.com/tidemark/tidemark/internal/core/side"
)

// keeperRisks refuses a fence without event triggers. Where only an administrator's DDL could open a table, the migration may start, and its cutover is refused.
func (s *Side) keeperRisks(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	return s.risked.get(ctx, s.state, "keepers", func() ([]side.Problem, error) {
		gap, err := s.state.KeeperGap(ctx, slices.Collect(maps.Keys(tables)))
		if gap == (state.KeeperGap{}) {
			return nil, err
		}
		return []side.Problem{{
			Text: "the migration's user may make no event triggers, so these users could open a closed table to reads and writes for a second, by a GRANT or by making it again: " + cmp.Or(gap.Openers, "the administrators"),
			Fix:  gap.Fix, Lost: "event_triggers", Warning: gap.Openers == "",
		}}, nil
	})
}
