package store

import (
	"context"
	"regexp"

	"github.com/tidemark/tidemark/internal/core/side"
)

// InPublic finds the schema that the migration's names leave out, and that the server prints.
var InPublic = regexp.MustCompile(`(^| )public[.]`)

// Problems runs queries that each list problems of some tables.
func (s *Store) Problems(ctx context.Context, tables []uint32, queries ...string) (problems []side.Problem, err error) {
	for _, query := range queries {
		more, err := s.State.Problems(ctx, query, tables, s.Config)
		if err != nil {
			return nil, err
		}
		for _, p := range more {
			p.Text = InPublic.ReplaceAllString(p.Text, "$1")
			problems = append(problems, p)
		}
	}
	return problems, nil
}
