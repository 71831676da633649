package mongo

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/mongo/access"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Risks implements side.Lifecycle.
func (s *Side) Risks(ctx context.Context) ([]side.Problem, error) {
	return side.FindProblems(ctx, // One finder a line.
		s.UnlistedShards,
		s.movingDocuments,
		s.reusedKeys,
		s.piecemealVersions,
		s.UnkeptChecks,
		s.FenceRisks,
		s.roleRisks,
		s.BypassRisks,
	)
}

// roleRisks counts only before the start. Later the stand-ins fence those users, who may be the application of an earlier release's migration.
func (s *Side) roleRisks(ctx context.Context) ([]side.Problem, error) {
	if s.Config.Migration != "" {
		return nil, nil
	}
	if login, err := access.ReadLogin(ctx, s.Admin); err != nil || len(login.Users) == 0 {
		return nil, err
	}
	return s.Access(&store.State{}).Ungated(ctx)
}
