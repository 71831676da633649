package postgres

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/side"
)

const noKeepers = "the migration's user may make no event triggers, so "

// keeperRisks refuses a fence without event triggers, where a fenced user's DDL could open a table.
func (s *Side) keeperRisks(ctx context.Context, tables map[uint32]*catalog.Relation) ([]side.Problem, error) {
	return s.risked.get(ctx, s.state, "keepers", func() ([]side.Problem, error) {
		gap, err := s.state.KeeperGap(ctx, slices.Collect(maps.Keys(tables)))
		if gap.Openers == "" {
			return nil, err
		}
		return []side.Problem{{
			Text: noKeepers + "these users could open a closed table to reads and writes for a second, by a GRANT or by making it again: " + gap.Openers,
			Fix:  gap.Fix, Lost: "event_triggers",
		}}, nil
	})
}

// checkKeepers warns of such a fence where only a superuser's DDL could, which no fence binds.
func (s *Side) checkKeepers(ctx context.Context, tables []uint32) ([]side.Problem, error) {
	gap, err := s.state.KeeperGap(ctx, tables)
	if gap.Fix == "" || gap.Openers != "" {
		return nil, err
	}
	return []side.Problem{{
		Text: noKeepers + "a closed table that an administrator grants or makes again is open for a second, and a rollback undoes a REVOKE of its columns",
		Fix:  gap.Fix, Warning: true,
	}}, err
}
