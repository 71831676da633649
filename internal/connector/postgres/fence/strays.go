package fence

import (
	"context"

	"github.com/tidemark/tidemark/internal/connector/postgres/catalog"
	"github.com/tidemark/tidemark/internal/connector/postgres/store"
)

// Strays implements side.Releaser.
func (s *Keeper) Strays(ctx context.Context) ([]string, error) {
	strays, err := s.State.Strays(ctx, s.Planned())
	names := make([]string, len(strays.Names))
	for i, name := range strays.Names {
		names[i] = catalog.Name(strays.Schemas[i], name)
	}
	return names, err
}

// CanRelease implements side.Releaser.
func (s *Keeper) CanRelease(ctx context.Context, names []string) error {
	return s.State.RequireUnused(ctx, store.InParts(names))
}
