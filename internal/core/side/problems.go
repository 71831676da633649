package side

import (
	"context"

	"github.com/tidemark/tidemark/internal/core/record"
)

// AsTakeover returns the problem as accept_lost knows it.
func (p Problem) AsTakeover() record.Takeover {
	return record.Takeover{Name: p.Lost, Kind: p.Takeover, Table: p.Table}
}

// FindProblems gathers what some checks find, and fails if one of them does.
func FindProblems(ctx context.Context, finders ...func(context.Context) ([]Problem, error)) (problems []Problem, err error) {
	for _, find := range finders {
		more, err := find(ctx)
		if err != nil {
			return nil, err
		}
		problems = append(problems, more...)
	}
	return problems, nil
}
