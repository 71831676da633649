package postgres

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
)

// Strays implements side.Releaser.
func (s *Side) Strays(ctx context.Context) ([]string, error) {
	strays, err := s.state.Strays(ctx, s.planned())
	names := make([]string, len(strays.Names))
	for i, name := range strays.Names {
		names[i] = catalog.Name(strays.Schemas[i], name)
	}
	return names, err
}

// CanRelease implements side.Releaser.
func (s *Side) CanRelease(ctx context.Context, names []string) error {
	return s.state.RequireUnused(ctx, inParts(names))
}
