package postgres

import (
	"context"
	"github.com/tidemark/tidemark/internal/base/knob"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Risks implements side.Lifecycle.
func (s *Side) Risks(ctx context.Context) ([]side.Problem, error) {
	defer knob.Span("postgres/postgres.Risks")()
	return side.FindProblems(ctx, // One finder a line.
		s.FreshStandbysOutOfReach,
		s.ofTables(s.sequenceRisks),
		s.ofTables(s.versionRisks),
		s.ofTables(s.SubscriberRisks),
		s.AllTablesRisks,
		s.ofTables(s.ReachingTriggers),
		s.ofTables(s.ColumnRightRisks),
		s.ofTables(s.GrantRisks),
		s.largeObjectRisks,
		s.ofTables(s.LockRisks),
		s.indexRisks,
		s.ofTables(s.ClientRisks),
	)
}

// ofTables gives a finder the migration's tables that fit their plan, by their OIDs.
func (s *Side) ofTables(find func(context.Context, map[uint32]*catalog.Relation) ([]side.Problem, error)) func(context.Context) ([]side.Problem, error) {
	return func(ctx context.Context) ([]side.Problem, error) {
		relations, _, err := s.DescribeConfigured(ctx)
		if err != nil {
			return nil, err
		}
		tables := map[uint32]*catalog.Relation{}
		for _, r := range relations {
			tables[r.OID] = r
		}
		return find(ctx, tables)
	}
}
